package depot.cli.plans;

import static depot.cli.CommandRun.depot;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import depot.cluster.TestCluster;
import depot.formats.PlanFiles;
import depot.plan.Objective;
import depot.plan.Plan;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CostIT {
  private static final String KG = "--weight-column=kg";
  private static final String AROUND_HOME =
      "{\"type\": \"Polygon\", \"coordinates\": [[[-99, 41], [-98, 41], [-98, 42], [-99, 42], [-99, 41]]]}";

  @TempDir private Path directory;

  /// The dear one of two candidates at a place stays shut, and so does one that saves too little.
  @Test
  void candidatesWithTheirOwnCostsShowWhichToClose() throws IOException {
    Path drops = write("0.csv", "x,y\n" + "0,0\n".repeat(10) + "100,0\n".repeat(10) + "0,30\n");
    String today =
        "--sites="
            + write(
                "today.csv",
                "x;y;name;Cost\n0;0;dear;90\n0;0;west;50,5\n100;0;east;0\n0;30;north;61\n");
    Path out = directory.resolve("plan");

    assertThat(
            depot("plan", drops, today, "--depot-cost=column", "--km-cost=2", "--out", out)
                .exits(0)
                .out())
        .contains("cost         110.51", "no plan among the candidates has a lower cost");

    Plan plan = PlanFiles.read(out);
    assertThat(plan.labels().stream().map(it -> it.columns().get("name")))
        .containsExactly("west", "east");
    assertThat(plan.objective().orElseThrow().lowerBound()).isCloseTo(110.5, within(0.1));
    assertThat(Files.readAllLines(out.resolve("sites.csv")).getFirst())
        .contains("meanDistance,cost");
    depot("verify", out, drops, today, "--depot-cost=column", "--km-cost=2").exits(0);
    depot("verify", out, drops, "--depot-cost=column", "--km-cost=3").exits(1);
    depot("verify", out, drops, "--minimise=mean").exits(1);
    write("today.csv", "x,y,cost\n0,0,90\n0,0,50.5\n100,0,0\n0,30,1\n");
    depot("verify", out, drops, today, "--depot-cost=column", "--km-cost=2").exits(1);

    Path all = directory.resolve("all");
    Path compared = directory.resolve("compared");
    depot("plan", drops, today, "-k=3", "--seconds=0", "--out", all).exits(0);
    assertThat(depot("compare", all, out, drops, "--out", compared).exits(0).out())
        .containsPattern("Cost +111.5 +110.5 ");

    Path prices = out.resolve(PlanFiles.PRICES);
    byte[] whole = Files.readAllBytes(prices);
    Files.write(prices, Arrays.copyOf(whole, whole.length - 1));
    assertThat(depot("verify", out, drops).exits(1).out()).contains("prices.bin");
    depot("plan", drops, "-k=2", "--seconds=0", "--out", out).exits(0);
    assertThat(prices).doesNotExist();
  }

  @Test
  void optionsThatMakeNoGoalAreRefused() throws IOException {
    String drops = write("0.csv", "x,y\n0,0\n").toString();
    String out = "--out=" + directory.resolve("plan");
    depot("plan", drops, out, "--minimise=mean").complains("needs k");
    depot("plan", drops, out, "--minimise=max", "-k=1").complains("minimise must be 'mean'");
    depot("plan", drops, out, "--depot-cost=5").complains("both depotCost and kmCost");
    depot("plan", drops, out, "--depot-cost=0", "--km-cost=1").complains("depotCost must be");
    depot("plan", drops, out, "--depot-cost=1,5", "--km-cost=1").complains("separator");
    depot("plan", drops, out, "--depot-cost=column", "--km-cost=1").complains("named cost");
    depot("plan", drops, out, "--minimise=mean", "-k=1", "--capacity=2x").complains("capacity");
  }

  @Test
  void aClusterAnswersVerifiesAndPurges() throws IOException {
    Path out = directory.resolve("plan");
    String area = write("area.json", AROUND_HOME).toString();
    try (var cluster = TestCluster.up(directory.resolve("cluster"), 3, 2)) {
      String url = "--url=" + cluster.url();
      var node = cluster.nodes().getFirst();
      depot("ingest", drops(0), drops(1), KG, "--date-column=day", url).exits(0);
      depot("plan", "-k=5", "--seconds=0", "--out", out, url).exits(0);
      long plain = PlanFiles.read(out).id();

      depot("plan", "-k=5", "--minimise=mean", "--name=mean", "--seconds=1", "--out", out, url)
          .exits(0);
      depot("verify", out, "--minimise=mean", url).exits(0);
      Plan mean = PlanFiles.read(out);
      assertThat(cluster.send(node, "GET", "/v1/plans/latest", "").body())
          .contains("\"id\": " + plain + ",");
      assertThat(cluster.send(node, "GET", "/v1/plans/latest?name=mean", "").body())
          .contains("\"objective\"");

      // Its bound on the radius is for the sites that it has, and no plain plan inherits it.
      depot("plan", "-k=5", "--name=mean", "--seconds=0", "--out", out, url).exits(0);
      assertThat(PlanFiles.read(out).movement())
          .matches(moved -> moved == null || moved.fromPlan() != mean.id());

      depot(
              "plan",
              "--depot-cost=5000",
              "--km-cost=1",
              "--cover=95%",
              "--since=2025-12-10",
              "--exclude",
              area,
              "--fixed",
              write("depots.csv", "lat,lon\n40.5,-100.5\n"),
              "--seconds=1",
              "--out",
              out,
              url)
          .exits(0);
      depot("verify", out, "--depot-cost=5000", "--km-cost=1", url).exits(0);
      Plan cost = PlanFiles.read(out);
      assertThat(cost.objective().map(Objective::factor).orElseThrow()).isLessThan(1.2);

      Path curve = directory.resolve("curve");
      depot(
              "plan",
              "-k=3,6",
              "--minimise=mean",
              "--radius=400km",
              "--seconds=1",
              "--out",
              curve,
              url)
          .exits(0);
      depot("verify", curve.resolve("3"), url).exits(0);
      depot("verify", curve.resolve("6"), url).exits(0);
      assertThat(Files.readAllLines(curve.resolve("curve.csv")))
          .hasSize(3)
          .first()
          .asString()
          .contains(",mean,cost,");
      assertThat(
              depot(
                      "plan",
                      "-k=2",
                      "--minimise=mean",
                      "--radius=50km",
                      "--seconds=0",
                      "--out",
                      out,
                      url)
                  .exits(1)
                  .err())
          .contains("no 2 sites were found that keep every trip within 50000 m");

      depot("erase", "--within", area, url).exits(0);
      depot("purge", url).exits(0);
      assertThat(
              cluster.send(node, "GET", "/v1/plans/" + mean.id() + "/prices.bin", "").statusCode())
          .isEqualTo(410);
      depot("plan", "-k=5", "--minimise=mean", "--seconds=0", "--out", out, url).exits(0);
      depot("verify", out, url).exits(0);
    }
  }

  /// A town, and a home beside it that is nobody's farthest drop.
  private Path drops(int partition) throws IOException {
    var random = new SplittableRandom(partition);
    var rows = new StringBuilder("lat,lon,kg,day\n41.125,-98.875,1,2025-12-20\n");
    for (int drop = 0; drop < 1_000; drop++) {
      rows.append(
          "%s,%s,%s,2025-12-%02d\n"
              .formatted(
                  random.nextDouble(38, 40.9),
                  random.nextDouble(-102, -97),
                  1 + random.nextInt(4),
                  1 + random.nextInt(28)));
    }
    return write(partition + ".csv", rows.toString());
  }

  private Path write(String name, String text) throws IOException {
    return Files.writeString(directory.resolve(name), text);
  }
}
