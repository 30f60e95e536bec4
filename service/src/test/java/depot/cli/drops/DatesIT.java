package depot.cli.drops;

import static org.assertj.core.api.Assertions.assertThat;

import depot.cli.CommandRun;
import depot.client.ClusterConnection;
import depot.client.PartitionClient;
import depot.client.RemovalClient;
import depot.cluster.TestCluster;
import depot.formats.PlanFiles;
import depot.geometry.Days;
import depot.geometry.Drops;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.plan.Plan;
import depot.plan.SiteLabel;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

@Execution(ExecutionMode.CONCURRENT)
class DatesIT {
  private static final String DAY = "--date-column=day";
  private static final LocalDate START = LocalDate.of(2024, 1, 1);
  private static final String SOUTH =
      "{\"type\": \"Polygon\", \"coordinates\": [[[0, -90], [180, -90], [180, -60], [0, -60], [0, -90]]]}";

  @TempDir private Path directory;

  @Test
  void datesSurviveRemovalsABackupAndARestoreAndNothingCountsTwice() throws IOException {
    Path plain = write("0.csv", "lat,lon,day\n10,10,2024-01-01\n20,20,2024-01-01\n");
    Path first =
        write(
            "first.csv",
            "lat,lon,day\n10,10,2024-01-05\n10,10,2024-02-06\n-80,40,2024-02-07\n30,30,\n");
    Path second = write("second.csv", "lat,lon\n10,10\n");
    Path backup = directory.resolve("backup");
    try (var old = TestCluster.up(directory.resolve("old"), 3, 2)) {
      run(old, "ingest", plain);
      assertThat(refusal(old, "ingest", plain, DAY)).contains("dates", "retract");
      run(old, "ingest", first, "--load=first", "--partition=1", DAY);
      run(old, "ingest", second, "--load=second", "--partition=1", "--date=2024-02-20");
      assertThat(run(old, "ingest", first, "--load=first", "--partition=1", DAY))
          .contains("0 new rows");
      assertThat(refusal(old, "retract", first, "--load=first", "--partition=1")).contains("dates");
      assertThat(refusal(old, "plan", "-k=1", "--months=2", "--out", out()))
          .contains("3 drops have no date");
      assertThat(verified(old, "--months=2", "--undated=exclude").coverage().drops()).isEqualTo(3);

      Path south = write("south.json", SOUTH);
      assertThat(verified(old, "--since=2024-02-07", "--within", south).coverage().drops()).isOne();
      run(old, "erase", "--within", south);
      assertThat(send(old, "GET", "1/drops", "", "").body())
          .isEqualTo(
              "lat,lon,drops,date\n10.0,10.0,1,2024-01-05\n10.0,10.0,1,2024-02-06\n10.0,10.0,1,2024-02-20\n30.0,30.0,1,\n");
      run(old, "backup", "--out", backup);
      assertThat(verified(old, "--since=2024-02-07", "--undated=include").coverage().drops())
          .isEqualTo(4);
    }
    CommandRun.depot(
            "verify", out(), backup.resolve("0.csv"), backup.resolve("1.csv"), "--date-column=date")
        .exits(0);

    try (var fresh = TestCluster.up(directory.resolve("new"), 1, 2, "--single-copy")) {
      run(fresh, "restore", backup);
      assertThat(run(fresh, "ingest", first, "--load=first", "--partition=1", DAY))
          .contains("0 new rows");
      assertThat(verified(fresh, "--until=2024-02-06", "--undated=exclude").coverage().drops())
          .isEqualTo(2);
      assertThat(run(fresh, "retract", first, "--load=first", "--partition=1", DAY))
          .contains("Retracted 3 drops");
      assertThat(send(fresh, "GET", "1/drops", "", "").body())
          .isEqualTo("lat,lon,drops,date\n10.0,10.0,1,2024-02-20\n");
    }
  }

  @Test
  void aBatchIsTheSameInEveryFormAndHasDatesOnlyIfTheyAreNamed() throws IOException {
    String csv = "lat,lon,kg,day\n1,2,2.5,03/01/2024\n3,4,,\n";
    String named = "?weightColumn=kg&dateColumn=day";
    Drops drops =
        Drops.weighted(Points.of(Space.GEO, 1, 2, 3, 4), 2.5, 1).dated(START.plusDays(2), null);
    try (var cluster = TestCluster.up(directory.resolve("cluster"), 1, 1, "--single-copy");
        ClusterConnection connection = cluster.connect()) {
      var client = new PartitionClient(connection);
      client.save(0, "a", drops);
      assertThat(
              List.of(
                  send(
                      cluster, "PUT", "0/batches/a" + named + "&dateFormat=dd/MM/yyyy", "csv", csv),
                  send(
                      cluster,
                      "PUT",
                      "0/batches/a" + named,
                      "json",
                      "[[1,2,2.5,\"2024-01-03\"],[3,4]]"),
                  send(
                      cluster,
                      "PUT",
                      "0/batches/a" + named,
                      "json",
                      "[{\"lat\":1,\"lon\":2,\"kg\":2.5,\"day\":20240103},{\"lat\":3,\"lon\":4,\"day\":null}]")))
          .allSatisfy(reply ->
              assertThat(reply.headers().firstValue("Idempotent-Replayed"))
                  .as(reply.body())
                  .contains("true"));
      for (String time : List.of("2024-01-04T00:30:00Z", "1704328200")) {
        String path =
            "0/batches/a" + named + (time.contains("Z") ? "" : "&dateFormat=epoch-seconds");
        String json = "[[1,2,2.5,\"%s\"],[3,4]]".formatted(time);
        assertThat(
                send(cluster, "PUT", path + "&timeZone=America/Chicago", "json", json).statusCode())
            .isEqualTo(200);
        assertThat(send(cluster, "PUT", path, "json", json).statusCode())
            .as("another day, or none")
            .isEqualTo(time.contains("Z") ? 409 : 400);
      }
      assertThat(send(cluster, "PUT", "0/batches/b" + named, "csv", csv).body())
          .contains("ambiguous", "dateFormat");
      assertThat(send(cluster, "PUT", "0/batches/b?datecolumn=day", "csv", csv).body())
          .contains("dateColumn");
      assertThat(send(cluster, "PUT", "0/batches/b?dateColumn=day", "json", "[[1,2]]").body())
          .contains("no drop has");
      assertThat(send(cluster, "PUT", "0/batches/b?date=2024-01-01", "", csv).statusCode())
          .isBetween(400, 415);
      assertThat(send(cluster, "PUT", "0/batches/b", "", csv).statusCode()).isEqualTo(200);
      assertThat(send(cluster, "PUT", "0/batches/b?date=2024-01-01", "csv", csv).body())
          .contains("409", "retract");

      // Several log entries, and several pages of an export.
      var random = new Random(1);
      var large =
          new Drops(
              new Points(Space.GEO, random.doubles(280_000, 1, 50).toArray()),
              null,
              null,
              random.ints(140_000, Days.of(START), Days.of(START) + 100).toArray());
      client.save(0, "large", large);
      assertThat(
              verified(cluster, "--since=2024-01-15", "--until=2024-03-10", "--undated=exclude")
                  .coverage()
                  .drops())
          .isBetween(77_000L, 80_000L);
      assertThat(new RemovalClient(connection, false).retract(0, "large", large).removed())
          .isEqualTo(140_000);
      assertThat(verified(cluster, "--last=1200mo", "--undated=exclude").coverage().drops())
          .isOne();
    }
  }

  /// Each day has a far stray, which a certificate is sure to name.
  @Test
  void aSlidingWindowKeepsItsSitesButNoLostRow() throws IOException {
    var random = new Random(2);
    try (var cluster = TestCluster.up(directory.resolve("cluster"), 1, 1, "--single-copy");
        ClusterConnection connection = cluster.connect()) {
      for (int day = 0; day < 8; day++) {
        var places = new Points.Builder(Space.GEO, 0);
        for (int drop = 0; drop < 200; drop++) {
          places.add(new double[] {drop % 10 * 5 + random.nextDouble(), random.nextDouble()}, 0);
        }
        places.add(new double[] {-50, 20 * day}, 0);
        new PartitionClient(connection)
            .save(0, "day " + day, Drops.of(places.build()).on(START.plusDays(27 + day)));
      }
      List<SiteLabel> before = List.of();
      for (int night = 2; night < 8; night++) {
        run(
            cluster,
            "plan",
            "-k=13",
            "--seconds=0.2",
            "--name=sliding",
            "--last=3d",
            "--until=" + START.plusDays(27 + night),
            "--max-moved=" + (before.isEmpty() ? 13 : 1),
            "--out",
            out());
        run(cluster, "verify", out());
        Plan plan = PlanFiles.read(out());
        assertThat(plan.coverage().drops()).isEqualTo(603);
        assertThat(plan.labels().stream().filter(before::contains).count())
            .isGreaterThanOrEqualTo(before.size() - 1L);
        before = plan.labels();
      }
    }
  }

  @Test
  void aPeriodJoinsThePartsOfAnExportAndKeepsOtherExportsOfItsDaysOut() throws IOException {
    Path a = write("a.csv", "lat,lon,region,day\n1,1,0,2024-01-01\n2,2,1,2024-01-02\n");
    Path b = write("b.csv", "lat,lon,region,day\n3,3,1,2024-01-31\n");
    Path late = write("late.csv", "lat,lon,region,day\n4,4,1,2024-01-31\n");
    String region = "--partition-column=region";
    String january = "--period=2024-01-01..2024-01-31";
    try (var cluster = TestCluster.up(directory.resolve("cluster"), 1, 2, "--single-copy")) {
      assertThat(
              depot(cluster, "ingest", a, b, region, DAY, "--period=2024-01-01..2024-01-30")
                  .exits(2)
                  .err())
          .contains("b.csv:2", "outside the period");
      assertThat(run(cluster, "ingest", a, b, region, DAY, january)).contains("3 new rows");
      assertThat(refusal(cluster, "ingest", b, a, region, DAY, january)).contains("saved already");
      assertThat(refusal(cluster, "ingest", a, b, region, DAY)).contains("a.csv", "saved already");
      assertThat(refusal(cluster, "ingest", b, region)).contains("has other rows");
      assertThat(
              refusal(
                  cluster,
                  "ingest",
                  late,
                  "--load=late",
                  region,
                  DAY,
                  "--period=2024-01-31..2024-02-29"))
          .contains("overlaps 2024-01-01..2024-01-31");
      assertThat(run(cluster, "ingest", late, "--load=late", "--late", region, DAY))
          .contains("1 new row");

      String manifest =
          "{\"rows\": 1, \"sha256\": \"" + "0".repeat(64) + "\", \"period\": \"%s..2024-02-29\"}";
      assertThat(send(cluster, "PUT", "0/loads/x", "", manifest.formatted("2024-01-31")).body())
          .contains("409", "overlaps");
      assertThat(send(cluster, "PUT", "0/loads/x", "", manifest.formatted("2024-02-01")).body())
          .contains("\"period\":\"2024-02-01..");
      assertThat(
              send(cluster, "PUT", "0/loads/x/batches/0?date=2024-03-01", "json", "[[1,1]]").body())
          .contains("409", "outside");

      assertThat(run(cluster, "retract", a, b, region, DAY, january)).contains("Retracted 3 drops");
      assertThat(refusal(cluster, "ingest", a, late, region, DAY, january))
          .contains("was retracted");
      assertThat(run(cluster, "ingest", a, b, region, DAY, january, "--load=again"))
          .contains("3 new rows");
      assertThat(verified(cluster).coverage().drops()).isEqualTo(4);
      run(cluster, "backup", "--out", directory.resolve("backup"));
    }
    try (var fresh = TestCluster.up(directory.resolve("new"), 1, 2, "--single-copy")) {
      run(fresh, "restore", directory.resolve("backup"));
      assertThat(refusal(fresh, "ingest", a, "--load=part", region, DAY))
          .contains("overlaps", "'again'");
    }
  }

  @Test
  void expiredDropsStayGoneAndARetentionPeriodTakesMore() throws IOException {
    LocalDate today = LocalDate.now(ZoneOffset.UTC);
    Path file =
        write(
            "0.csv",
            "lat,lon,day\n1,1,2020-01-31\n2,2,2020-02-01\n3,3,\n4,4,%s\n".formatted(today));
    Path backup = directory.resolve("backup");
    try (var old = TestCluster.up(directory.resolve("old"), 1, 2, "--single-copy")) {
      run(old, "ingest", file, "--load=all", DAY);
      assertThat(verified(old).coverage().drops()).isEqualTo(4);
      assertThat(send(old, "PUT", "0/expiries/2099-01", "", "").body())
          .contains("400", "months that have ended");
      assertThat(run(old, "expire", "--before=2020-03", "--dry-run"))
          .contains("Would expire 2 drops");
      assertThat(run(old, "expire", "--before=2020-02")).contains("Expired 1 drop");
      assertThat(run(old, "ingest", file, "--load=all", DAY)).contains("0 new rows");
      assertThat(verified(old).coverage().drops()).isEqualTo(3);
      send(
          old, "PUT", "0/loads/stale", "", "{\"rows\": 1, \"sha256\": \"" + "0".repeat(64) + "\"}");
      assertThat(run(old, "loads")).contains("stale");
      assertThat(
              send(old, "PUT", "0/loads/stale/batches/0?date=2020-01-01", "json", "[[1,1]]").body())
          .contains("have expired");
      assertThat(run(old, "loads")).doesNotContain("stale");
      run(old, "backup", "--out", backup);
    }
    try (var fresh =
        TestCluster.up(
            directory.resolve("new"), 1, 2, "--single-copy", "--", "--drop-retention-months=12")) {
      run(fresh, "restore", backup);
      assertThat(refusal(fresh, "ingest", file, "--load=all", DAY, "--partition=1"))
          .contains("have expired");
      assertThat(
              send(fresh, "PUT", "0/batches/new?date=2020-01-01", "json", "[[1,1]]").statusCode())
          .isEqualTo(409);
      Awaitility.await()
          .atMost(TestCluster.TIMEOUT)
          .until(() -> !send(fresh, "GET", "0/drops", "", "").body().contains("2020"));
      assertThat(run(fresh, "retract", file, "--load=all", DAY)).contains("Retracted 2 drops");
    }
  }

  private Plan verified(TestCluster cluster, Object... options) throws IOException {
    Stream<Object> plan =
        Stream.of("plan", "-k=2", "--seconds=0", "--out", out(), "--url", cluster.url());
    CommandRun.ask(Stream.concat(plan, Stream.of(options)).toArray()).exits(0);
    run(cluster, "verify", out());
    return PlanFiles.read(out());
  }

  /// @param form `csv` or `json` for a body with named columns, and otherwise empty
  private static HttpResponse<String> send(
      TestCluster cluster, String method, String path, String form, String body) {
    String type = form.isEmpty() ? "text/csv" : "application/vnd.depot.drops+" + form;
    return Awaitility.await()
        .atMost(TestCluster.TIMEOUT)
        .until(
            () ->
                cluster.send(
                    cluster.nodes().getFirst(),
                    method,
                    "/v1/partitions/" + path,
                    body,
                    "Content-Type",
                    type),
            reply -> reply.statusCode() != 429 && reply.statusCode() != 503);
  }

  private static String run(TestCluster cluster, Object... arguments) {
    return depot(cluster, arguments).exits(0).out();
  }

  private static String refusal(TestCluster cluster, Object... arguments) {
    return depot(cluster, arguments).exits(1).err();
  }

  private static CommandRun depot(TestCluster cluster, Object... arguments) {
    return CommandRun.depot(
        Stream.concat(Stream.of(arguments), Stream.of("--url", cluster.url())).toArray());
  }

  private Path write(String name, String text) throws IOException {
    return Files.writeString(directory.resolve(name), text);
  }

  private Path out() {
    return directory.resolve("plan");
  }
}
