package depot.cli.plans;

import static depot.cli.CommandRun.depot;
import static org.assertj.core.api.Assertions.assertThat;

import depot.cli.CommandRun;
import depot.cluster.TestCluster;
import depot.formats.PlanFiles;
import depot.plan.Capacity;
import depot.plan.PartialCover;
import depot.plan.Plan;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CapacityIT {
  private static final String KG = "--weight-column=kg";
  private static final String AROUND_HOME =
      "{\"type\": \"Polygon\", \"coordinates\": [[[-99, 41], [-98, 41], [-98, 42], [-99, 42], [-99, 41]]]}";

  @TempDir private Path directory;

  /// The cluster stores them as two drops of weight 2.
  @Test
  void aPlanStatesWeightsWhoseMeanIsOneAtEveryPlace() throws IOException {
    Path out = directory.resolve("plan");
    Path assigned = directory.resolve("assigned.csv");
    Path depots = write("depots.csv", "lat,lon\n40,-100\n40.3,-100\n");
    Path plain = write("0.csv", "lat,lon\n40.1,-100\n40.1,-100\n");
    Path weighted = write("1.csv", "lat,lon,kg\n40.1,-100,0.5\n40.1,-100,1.5\n");
    try (var cluster = TestCluster.up(directory.resolve("cluster"), 3, 2)) {
      String url = "--url=" + cluster.url();
      depot("ingest", plain, url).exits(0);
      depot("ingest", weighted, KG, url).exits(0);

      CommandRun.ask("score", depots, "--capacity=1.25", "--only=0", "--out", out, url).exits(0);
      assertThat(PlanFiles.read(out).weighted()).contains(false);
      depot("assign", out, plain, "--out", assigned).exits(0);

      CommandRun.ask("score", depots, "--capacity=1.25", "--only=1", "--out", out, url).exits(0);
      assertThat(PlanFiles.read(out).weighted()).contains(true);
      depot("verify", out, url).exits(0);
      depot("assign", out, weighted, "--out", assigned).complains("--weight-column");
      depot("assign", out, weighted, KG, "--out", assigned).exits(0);
    }
  }

  @Test
  void everyGoalIsAnsweredVerifiedAndPurgedOnACluster() throws IOException {
    Path out = directory.resolve("plan");
    Path depots = write("depots.csv", "lat,lon,capacity\n40.5,-100.5,500\n40.5,-99.5,\n");
    try (var cluster = TestCluster.up(directory.resolve("cluster"), 3, 2)) {
      String url = "--url=" + cluster.url();
      depot("ingest", drops(), KG, "--date-column=day", url).exits(0);

      assertThat(
              CommandRun.ask(
                      "plan",
                      "-k=5",
                      "--capacity=10/day",
                      "--cover=99%",
                      "--since=2025-12-01",
                      "--until=2025-12-31",
                      "--seconds=0.5",
                      "--out",
                      out,
                      url)
                  .exits(0)
                  .out())
          .contains("310 (10/day) for each depot", "unserved");
      depot("verify", out, "--capacity=10/day", "--cover=99%", url).exits(0);
      depot("verify", out, "--capacity=9/day", "--cover=99%", url).exits(1);
      CommandRun.ask(
              "plan",
              "--radius=60km",
              "--capacity=300",
              "--fixed",
              depots,
              "--seconds=0",
              "--out",
              out,
              url)
          .exits(0);
      depot("verify", out, url).exits(0);
      depot("score", depots, "--capacity=100", "--out", out, url).exits(1);
      CommandRun.ask("score", depots, "--capacity=2x", "--out", out, url).exits(0);
      depot("verify", out, url).exits(0);
      Plan score = PlanFiles.read(out);
      assertThat(score.weight(0)).contains(BigDecimal.valueOf(500));

      var node = cluster.nodes().getFirst();
      String assignment = "/v1/plans/%s/assignment.csv".formatted(score.id());
      assertThat(cluster.ask(node, "POST", "/v1/plans", "{\"k\": 2, \"capacity\": 5}").statusCode())
          .isEqualTo(422);
      assertThat(cluster.ask(node, "GET", assignment, "").body()).contains("41.125");
      depot("erase", "--within", write("area.json", AROUND_HOME), url).exits(0);
      depot("purge", url).exits(0);
      assertThat(cluster.ask(node, "GET", assignment, "").statusCode()).isEqualTo(410);
    }
  }

  @Test
  void aClusterOpensACandidateOnlyAsOftenAsItMay() throws IOException {
    Path out = directory.resolve("plan");
    String plots = "--sites=" + write("plots.csv", "lat,lon\n40,-100\n41,-100\n");
    try (var cluster = TestCluster.up(directory.resolve("cluster"), 3, 1)) {
      String url = "--url=" + cluster.url();
      depot("ingest", write("0.csv", "lat,lon\n" + "40,-100\n".repeat(3)), url).exits(0);
      String question =
          "{\"k\": 3, \"seconds\": 0, \"capacity\": 1, \"sites\": [[40, -100], [41, -100]]%s}";
      var node = cluster.nodes().getFirst();

      assertThat(cluster.ask(node, "POST", "/v1/plans", question.formatted("")).statusCode())
          .isEqualTo(422);
      assertThat(
              cluster
                  .ask(node, "POST", "/v1/plans", question.formatted(", \"perCandidate\": 2"))
                  .statusCode())
          .isEqualTo(201);
      assertThat(cluster.ask(node, "POST", "/v1/plans", "{\"k\": 3, \"perCandidate\": 2}").body())
          .contains("needs a capacity");
      depot("plan", "-k=3", "--capacity=1", plots, "--out", out, url).exits(1);
      assertThat(
              CommandRun.ask(
                      "plan",
                      "-k=3",
                      "--capacity=1",
                      plots,
                      "--per-candidate=2",
                      "--seconds=0.5",
                      "--out",
                      out,
                      url)
                  .exits(0)
                  .out())
          .contains("up to 2 depots at a candidate");
      depot("verify", out, "--capacity=1", "--per-candidate=2", url).exits(0);
      depot("verify", out, "--per-candidate=1", url).exits(1);
    }
  }

  @Test
  void assignedRowsGiveEachSiteExactlyItsWeight() throws IOException {
    Path out = directory.resolve("plan");
    Path rows = directory.resolve("rows.csv");
    depot(
            "plan",
            drops(),
            KG,
            "-k=7",
            "--capacity=1.01x",
            "--leave-out=20",
            "--seconds=0",
            "--out",
            out)
        .exits(0);
    depot("assign", out, drops(), "--out", rows).exits(0);

    depot(
            "assign",
            out,
            write("other.csv", Files.readString(drops()).replace(",kg,", ",mass,")),
            "--out",
            rows)
        .complains("--weight-column");
    Plan plan = PlanFiles.read(out);
    List<String> lines = Files.readAllLines(rows);
    assertThat(lines.getFirst()).isEqualTo("lat,lon,kg,day,site,distance,leftOut,siteWeight");
    var bySite = new HashMap<String, BigDecimal>();
    for (String line : lines.subList(1, lines.size())) {
      String[] fields = line.split(",", -1);
      bySite.merge(fields[4], new BigDecimal(fields[7]), BigDecimal::add);
      assertThat(fields[5].isEmpty() ? 0 : Double.parseDouble(fields[5]))
          .isLessThanOrEqualTo(plan.radius());
    }
    for (int site = 0; site < plan.sites().size(); site++) {
      assertThat(bySite.get(Long.toString(plan.labels().get(site).id())))
          .isEqualByComparingTo(plan.weight(site).orElseThrow());
    }
    assertThat(bySite.get(""))
        .isEqualByComparingTo(
            plan.details(PartialCover.Outcome.class).orElseThrow().beyond().weight());
  }

  @Test
  void aCountIsSplitAndRowsBeyondThePlanAreNamed() throws IOException {
    Path out = directory.resolve("plan");
    Path rows = directory.resolve("rows.csv");
    Path drops = write("0.csv", "x,y,n\n5,5,0\n1,0,3\n9,0,1\n");
    depot(
            "score",
            write("depots.csv", "x,y\n0,0\n10,0\n"),
            drops,
            "--count-column=n",
            "--capacity=2",
            "--out",
            out)
        .exits(0);
    write("0.csv", Files.readString(drops) + "8,0,1\n");

    assertThat(depot("assign", out, drops, "--out", rows).exits(0).out())
        .contains("no room for 1,");
    assertThat(Files.readAllLines(rows))
        .containsExactly(
            "x,y,n,site,distance,siteWeight",
            "1,0,3,0,1.0,2",
            "1,0,3,1,9.0,1",
            "9,0,1,1,1.0,1",
            "8,0,1,1,2.0,1");
  }

  @Test
  void aUsersOwnAssignmentFileIsNeverLost() throws IOException {
    Path out = directory.resolve("plan");
    Path own = out.resolve("assignment.csv");

    depot("plan", drops(), "-k=2", "--seconds=0", "--out", out).exits(0);
    depot("assign", out, drops(), "--out", own).exits(0);
    String assigned = Files.readString(own);
    depot("plan", drops(), "-k=2", "--seconds=0", "--out", out).exits(0);
    depot("plan", drops(), "-k=2", "--capacity=2x", "--seconds=0", "--out", out)
        .complains("assignment.csv");

    assertThat(own).hasContent(assigned);
  }

  @Test
  void verifyHoldsTheCapacitiesAgainstTheUsersOwnFile() throws IOException {
    Path out = directory.resolve("plan");
    Path depots = write("depots.csv", "lat,lon,capacity\n40.5,-100.5,600\n40.5,-99.5,700\n");
    depot("score", depots, drops(), "--capacity=column", "--out", out).exits(0);

    write("depots.csv", "lat,lon,capacity\n40.5,-99.5,700\n40.5,-100.5,600\n");
    depot("verify", out, drops(), "--capacity=column", "--fixed", depots).exits(0);
    write("depots.csv", "lat,lon,capacity\n40.5,-100.5,700\n40.5,-99.5,600\n");
    depot("verify", out, drops(), "--capacity=column", "--fixed", depots).exits(1);
  }

  @Test
  void capacitiesAreReadAsTheirFileWritesNumbers() throws IOException {
    Path out = directory.resolve("plan");
    Path depots = directory.resolve("depots.csv");
    Path drops = drops();
    for (String text :
        List.of(
            "lat;lon;capacity\n40,5;-100,5;1.200\n", "lat,lon,capacity\n40.5,-100.5,\"1,200\"\n")) {
      write("depots.csv", text);
      depot("score", depots, drops, "--capacity=column", "--out", out).exits(0);
      assertThat(PlanFiles.read(out).question().rules().find(Capacity.class).orElseThrow().fixed())
          .containsExactly(1_200_000L);
    }
    depot("verify", out, drops, "--capacity=column", "--fixed", depots).exits(0);

    write("depots.csv", "lat;lon;capacity\n40.5;-100.5;1.200\n");
    depot("score", depots, drops, "--capacity=5000").complains("thousands separator");
    write("depots.csv", "lat,lon,Capacity (kg)\n40.5,-100.5,7\n");
    depot("score", depots, drops, "--capacity=5000").complains("Capacity (kg)");
  }

  private Path drops() throws IOException {
    var rows = new StringBuilder("lat,lon,kg,day\n41.125,-98.875,1.25,2025-12-24\n");
    var random = new SplittableRandom(1);
    for (int drop = 0; drop < 1_000; drop++) {
      rows.append(
          "%s,%s,%s,2025-%s-15\n"
              .formatted(
                  random.nextDouble(40, 41),
                  random.nextDouble(-101, -99),
                  1 + drop % 3,
                  11 + drop % 2));
    }
    return write("0.csv", rows.toString());
  }

  private Path write(String name, String text) throws IOException {
    return Files.writeString(directory.resolve(name), text);
  }
}
