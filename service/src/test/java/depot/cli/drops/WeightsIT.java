package depot.cli.drops;

import static org.assertj.core.api.Assertions.assertThat;

import depot.cli.CommandRun;
import depot.client.ClusterConnection;
import depot.client.PartitionClient;
import depot.client.RemovalClient;
import depot.cluster.TestCluster;
import depot.formats.PlanFiles;
import depot.geometry.Drops;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.geometry.Weights;
import java.io.IOException;
import java.math.BigDecimal;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Stream;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WeightsIT {
  private static final String KG = "--weight-column=kg";
  private static final String SOUTH =
      "{\"type\": \"Polygon\", \"coordinates\": [[[0, -90], [180, -90], [180, -60], [0, -60], [0, -90]]]}";

  @TempDir private Path directory;

  @Test
  void weightsSurviveRemovalsABackupAndARestoreAndNothingCountsTwice() throws IOException {
    Path plain = write("0.csv", "lat,lon,kg\n10,10,7\n20,20,7\n");
    Path first = write("first.csv", "lat,lon,n,kg\n10,10,3,1\n-80,40,1,50\n30,30,70000,140000.5\n");
    Path second = write("second.csv", "lat,lon,kg\n10,10,2.25\n");
    Path backup = directory.resolve("backup");
    try (var old = TestCluster.up(directory.resolve("old"), 3, 2)) {
      run(old, "ingest", plain);
      assertThat(refusal(old, "ingest", plain, KG)).contains("other weights", "retract");
      Path heavy = write("heavy.csv", "lat,lon,kg\n" + "5,5,5e6\n".repeat(90_000));
      assertThat(depot(old, "ingest", heavy, "--partition=1", KG).exits(2).err())
          .contains("400,000,000,000", "nothing was sent");
      run(old, "ingest", first, "--partition=1", "--count-column=n", KG);
      run(old, "ingest", second, "--load=second", "--partition=1", KG);
      assertThat(run(old, "ingest", second, "--load=second", "--partition=1", KG))
          .contains("0 new rows");
      assertThat(refusal(old, "ingest", second, "--load=second", "--partition=1"))
          .contains("other weights");
      assertThat(refusal(old, "retract", second, "--load=second", "--partition=1"))
          .contains("other weights");
      assertThat(verifiedWeight(old)).contains(new BigDecimal("140055.75"));
      Path south = write("south.json", SOUTH);
      assertThat(verifiedWeight(old, "--within", south)).contains(new BigDecimal("50"));

      run(old, "erase", "--within", south);
      assertThat(send(old, "GET", "1/drops", "").body())
          .isEqualTo("lat,lon,drops,weight\n10.0,10.0,4,3.25\n30.0,30.0,70000,140000.5\n");
      run(old, "backup", "--out", backup);
      assertThat(verifiedWeight(old)).contains(new BigDecimal("140005.75"));
    }
    assertThat(backup.resolve("0.csv")).hasContent("lat,lon,weight\n10.0,10.0,1\n20.0,20.0,1\n");
    CommandRun.depot(
            "verify",
            directory.resolve("plan"),
            backup.resolve("0.csv"),
            backup.resolve("1.csv"),
            "--weight-column=weight")
        .exits(0);
    try (var fresh = TestCluster.up(directory.resolve("new"), 1, 2, "--single-copy")) {
      run(fresh, "restore", backup);
      assertThat(run(fresh, "ingest", second, "--load=second", "--partition=1", KG))
          .contains("0 new rows");
      assertThat(verifiedWeight(fresh)).contains(new BigDecimal("140005.75"));
      run(fresh, "retract", first, "--partition=1", "--count-column=n", KG);
      assertThat(verifiedWeight(fresh)).contains(new BigDecimal("4.25"));
      run(fresh, "retract", second, "--load=second", "--partition=1", KG);
      assertThat(verifiedWeight(fresh)).isEmpty();
    }
  }

  /// AN1 and AN2: every row, and every place on its day, weighs exactly 1.
  @Test
  void weightsOfOneAreNeverTakenForCounts() throws IOException {
    Path halves = write("halves.csv", "lat,lon,kg\n10,10,0.5\n10,10,0.5\n20,20,1\n");
    Path stops = write("stops.csv", "lat,lon,n,kg\n30,30,4,1\n40,40,1,1\n");
    Path backup = directory.resolve("backup");
    Path overFiles = directory.resolve("over-files");
    String dated = "--date=2026-03-04";
    String[] options = {
      "--single-copy",
      "--",
      "--backup-store",
      Files.createDirectory(directory.resolve("store")).toString()
    };
    String rest = "30.0,30.0,4,1,2026-03-04\n40.0,40.0,1,1,2026-03-04\n";
    String all = "10.0,10.0,2,1,2026-03-04\n20.0,20.0,1,1,2026-03-04\n" + rest;
    String header = "lat,lon,drops,weight,date\n";

    CommandRun.depot(
            "plan", stops, "--count-column=n", KG, "-k=1", "--seconds=0", "--out", overFiles)
        .exits(0);
    assertThat(PlanFiles.read(overFiles).weight()).contains(new BigDecimal("2"));
    try (var old = TestCluster.up(directory.resolve("old"), 1, 1, options)) {
      run(old, "ingest", halves, "--partition=0", KG, dated);
      run(
          old,
          "ingest",
          stops,
          "--load=stops",
          "--late",
          "--partition=0",
          "--count-column=n",
          KG,
          dated);
      assertThat(send(old, "GET", "0/drops", "").body()).isEqualTo(header + all);
      assertThat(verifiedWeight(old)).contains(new BigDecimal("4"));
      run(old, "backup", "--out", backup);
      run(old, "backups", "take");
    }
    for (List<?> restore :
        List.of(List.of("restore", backup), List.of("backups", "restore", "--take-over"))) {
      String[] own = restore.contains(backup) ? new String[] {"--single-copy"} : options;
      try (var fresh =
          TestCluster.up(directory.resolve("after-" + restore.getFirst()), 1, 1, own)) {
        run(fresh, restore.toArray());
        assertThat(send(fresh, "GET", "0/drops", "").body()).isEqualTo(header + all);
        run(fresh, "retract", halves, "--partition=0", KG, dated);
        assertThat(send(fresh, "GET", "0/drops", "").body()).isEqualTo(header + rest);
      }
    }
  }

  @Test
  void aBatchIsTheSameInEveryFormAndHasWeightsOnlyIfTheyAreNamed() throws IOException {
    String csv = "lat,lon,count\n1,2,2.5\n3,4,\n";
    String named = "?weightColumn=count";
    Drops drops = Drops.weighted(Points.of(Space.GEO, 1, 2, 3, 4), 2.5, 1);
    try (var cluster = TestCluster.up(directory.resolve("cluster"), 1, 1, "--single-copy");
        ClusterConnection connection = cluster.connect()) {
      var client = new PartitionClient(connection);
      assertThat(client.save(0, "a", drops).version()).isOne();
      for (String body :
          List.of(
              csv,
              "[[1,2,2.5],[3,4]]",
              "[{\"lat\":1,\"lon\":2,\"count\":2.5},{\"lat\":3,\"lon\":4,\"count\":null}]")) {
        assertThat(
                send(cluster, "PUT", "0/batches/a" + named, body)
                    .headers()
                    .firstValue("Idempotent-Replayed"))
            .contains("true");
      }
      assertThat(send(cluster, "PUT", "0/batches/a", "[[1,2],[3,4]]").statusCode()).isEqualTo(409);

      String kilos = csv.replace("count", "kg");
      assertThat(send(cluster, "PUT", "0/batches/b", kilos).statusCode()).isEqualTo(200);
      assertThat(send(cluster, "PUT", "0/batches/b?weightColumn=kg", kilos).statusCode())
          .isEqualTo(409);
      assertThat(
              send(cluster, "PUT", "0/batches/b?weightColumn=kg", "[[1,2,1],[3,4,1]]").statusCode())
          .isEqualTo(200);
      assertThat(send(cluster, "PUT", "0/batches/c?weightColumn=kg", kilos, "text/csv").body())
          .contains("415", "application/vnd.depot.drops+csv");
      assertThat(send(cluster, "PUT", "0/batches/c?weight=kg", kilos).body())
          .contains("weightColumn");
      assertThat(send(cluster, "PUT", "0/batches/c" + named, kilos).body())
          .contains("no column 'count'");
      assertThat(send(cluster, "PUT", "0/batches/c" + named, "[{\"lat\":1,\"lon\":2}]").body())
          .contains("no drop has");
      assertThat(send(cluster, "PUT", "0/batches/c" + named, "[[1,2,0]]").body())
          .contains("weight '0'");
      assertThat(verifiedWeight(cluster)).contains(new BigDecimal("5.5"));
      assertThat(send(cluster, "POST", "0/batches/a/retract" + named, csv).body())
          .contains("\"removed\":2");

      // With their weights, these blocks of doubles are too large for one log entry each.
      var random = new Random(1);
      var large =
          new Drops(
              new Points(Space.GEO, random.doubles(280_000, 1, 50).toArray()),
              null,
              random.longs(140_000, 1, 1L << 32).toArray());
      client.save(0, "large", large);
      assertThat(verifiedWeight(cluster)).contains(Weights.decimal(large.weight() + 2_000));
      assertThat(new RemovalClient(connection, false).retract(0, "large", large).removed())
          .isEqualTo(140_000);
      assertThat(send(cluster, "GET", "0/drops", "").body())
          .isEqualTo("lat,lon,drops\n1.0,2.0,1\n3.0,4.0,1\n");
    }
  }

  private Optional<BigDecimal> verifiedWeight(TestCluster cluster, Object... options)
      throws IOException {
    Path out = directory.resolve("plan");
    Stream<Object> plan =
        Stream.of("plan", "-k=2", "--seconds=0", "--out", out, "--url", cluster.url());
    CommandRun.ask(Stream.concat(plan, Stream.of(options)).toArray()).exits(0);
    run(cluster, "verify", out);
    return PlanFiles.read(out).weight();
  }

  private static HttpResponse<String> send(
      TestCluster cluster, String method, String path, String body) {
    String type = "application/vnd.depot.drops+" + (body.startsWith("[") ? "json" : "csv");
    return send(cluster, method, path, body, type);
  }

  private static HttpResponse<String> send(
      TestCluster cluster, String method, String path, String body, String type) {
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
}
