package depot.cli.plans;

import static depot.cli.CommandRun.depot;
import static org.assertj.core.api.Assertions.assertThat;

import depot.cli.CommandRun;
import depot.cluster.TestCluster;
import depot.formats.PlanFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CoverIT {
  private static final String KG = "--weight-column=kg";
  private static final String NULL_ISLAND =
      "{\"type\": \"Polygon\", \"coordinates\": [[[-1, -1], [1, -1], [1, 1], [-1, 1], [-1, -1]]]}";

  @TempDir private Path directory;

  @Test
  void everyGoalIsAnsweredAndVerifiedOnACluster() throws IOException {
    Path drops = drops();
    Path out = directory.resolve("plan");
    Path depots = Files.writeString(directory.resolve("depots.csv"), "lat,lon\n40.5,-100\n");
    try (var cluster = TestCluster.up(directory.resolve("cluster"), 3, 2)) {
      String url = "--url=" + cluster.url();
      depot("ingest", drops, KG, url).exits(0);
      CommandRun.ask("plan", "-k=4", "--seconds=0", "--out", out, url).exits(0);

      assertThat(
              CommandRun.ask("plan", "-k=4", "--cover=99%", "--seconds=1", "--out", out, url)
                  .exits(0)
                  .out())
          .contains("99% of the weight", "beyond it", "nearest to site")
          .doesNotContain("to the drop at");
      assertThat(PlanFiles.read(out).radius()).isLessThan(100_000);
      assertThat(depot("verify", out, "--cover=0.99", url).exits(0).out())
          .contains("Verified: except for ");
      depot("verify", out, "--cover=98%", url).exits(1);
      assertThat(cluster.ask(cluster.nodes().getFirst(), "GET", "/v1/plans/latest", "").body())
          .contains("\"radius\"")
          .doesNotContain("\"cover\"");

      depot(
              "erase",
              "--within",
              Files.writeString(directory.resolve("area.json"), NULL_ISLAND),
              url)
          .exits(0);
      CommandRun.ask("plan", "-k=4", "--cover=99%", "--seconds=0", "--out", out, url).exits(0);
      assertThat(PlanFiles.read(out).movement()).isNotNull();
      depot("verify", out, url).exits(0);

      CommandRun.ask("plan", "--radius=40km", "--leave-out=2.5", "--seconds=0.5", "--out", out, url)
          .exits(0);
      depot("verify", out, url).exits(0);
      CommandRun.ask("score", depots, "--leave-out=2.5", "--out", out, url).exits(0);
      depot("verify", out, url).exits(0);
      CommandRun.ask(
              "plan",
              "-k=2,3",
              "--cover=90%",
              "--seconds=0",
              "--out",
              directory.resolve("curve"),
              url)
          .exits(0);
      depot("verify", directory.resolve("curve/2"), url).exits(0);
    }
  }

  @Test
  void whatIsSaidOfTheDropsBeyondTheRadiusIsTrue() throws IOException {
    Path drops = Files.writeString(directory.resolve("0.csv"), "lat,lon\n0,1\n0,2\n");
    Path atSea = Files.writeString(directory.resolve("depots.csv"), "lat,lon\n0,0\n");
    Path out = directory.resolve("plan");

    assertThat(depot("score", atSea, drops, "--leave-out=1", "--out", out).exits(0).out())
        .containsPattern("1 drop nearest to site 0, which is 57\\d\\.\\d+ km from ");
    var assigned = depot("assign", out, drops, "--out", directory.resolve("rows.csv")).exits(0);
    assertThat(assigned.out() + assigned.err())
        .contains("beyond the plan's radius")
        .doesNotContain("not made for them");
  }

  @Test
  void aBadShareOrWeightIsNamed() throws IOException {
    Path drops = drops();
    Path out = directory.resolve("plan");

    depot("plan", drops, "-k=1", "--cover=99", "--out", out).complains("such as 99.9%");
    depot("plan", drops, "-k=1", "--cover=0%", "--out", out).complains("above 0%");
    depot("plan", drops, "-k=1", "--leave-out=-1", "--out", out).complains("leaveOut");
    depot("plan", drops, "-k=1", "--cover=9%", "--leave-out=1", "--out", out).complains("only one");
  }

  private Path drops() throws IOException {
    var rows = new StringBuilder("lat,lon,kg\n0,0,1.25\n40,100,0.5\n");
    var random = new SplittableRandom(1);
    for (int drop = 0; drop < 1_000; drop++) {
      rows.append(
          "%s,%s,%s\n"
              .formatted(random.nextDouble(40, 41), random.nextDouble(-101, -99), 1 + drop % 3));
    }
    return Files.writeString(directory.resolve("0.csv"), rows);
  }
}
