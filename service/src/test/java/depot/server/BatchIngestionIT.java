package depot.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import depot.client.ApiRequest;
import depot.client.BatchAcknowledgment;
import depot.client.ClusterConnection;
import depot.client.PartitionClient;
import depot.cluster.TestCluster;
import depot.formats.DropCsv;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.index.Segment;
import depot.workload.Workload;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// Batches over HTTP into four real nodes, so that one always has to forward. Each test has
/// partitions of its own.
@SuppressWarnings("NullAway.Init")
class BatchIngestionIT {
  @TempDir static Path root;
  private static TestCluster cluster;
  private static ClusterConnection connection;
  private static PartitionClient client;

  @BeforeAll
  static void up() throws IOException {
    cluster = TestCluster.up(root.resolve("cluster"), 4, 7, "--space", "geo");
    connection = cluster.connect();
    client = new PartitionClient(connection);
  }

  @BeforeEach
  void healthy() {
    cluster.awaitHealthy();
  }

  @AfterAll
  static void down() throws IOException {
    connection.close();
    cluster.close();
  }

  @Test
  void everyNodeGivesABatchTheSameAnswerInEveryFormAndRefusalsChangeNothing() throws IOException {
    String saved = "{\"partition\":0,\"version\":1,\"drops\":3}";
    for (String node : cluster.nodes()) {
      assertThat(put(node, "0/batches/a", "lon,lat\n2,1.5\n4,3\n4,3\n").body()).isEqualTo(saved);
      assertThat(put(node, "0/batches/a", "[[1.5,2],[3,4],[3,4]]").body()).isEqualTo(saved);
      assertThat(put(node, "0/batches/a", "[[1.5,2]]").statusCode()).isEqualTo(409);
    }
    assertThat(client.save(0, "a", Points.of(Space.GEO, 1.5, 2, 3, 4, 3, 4)))
        .isEqualTo(new BatchAcknowledgment(0, 1, 3));

    String node = cluster.nodes().getFirst();
    HttpResponse<String> badRow = put(node, "0/batches/b", "lat,lon\n1,2\n95,2\n");
    assertThat(badRow.statusCode()).isEqualTo(400);
    assertThat(badRow.headers().firstValue("Content-Type")).contains("application/problem+json");
    assertThat(badRow.body()).contains("row 2", "95");
    assertThat(put(node, "7/batches/b", "[[1,2]]").statusCode()).isEqualTo(404);
    assertThat(put(node, "0/batches/b", " ".repeat(33 << 20)).statusCode()).isEqualTo(413);
    assertThat(get(node, "0/drops?version=2").statusCode()).isEqualTo(404);
    // More than may be in flight at once: each must give its place back.
    for (int page = 0; page < 20; page++) {
      assertThat(get(node, "0/drops?after=north").statusCode()).isEqualTo(400);
      assertThat(get(node, "0/drops?version=1").statusCode()).isEqualTo(200);
    }
    assertThat(get(node, "0/drops").body()).isEqualTo("lat,lon,drops\n1.5,2.0,1\n3.0,4.0,2\n");

    String oddId = "2027/01 é%;+..";
    assertThat(client.save(0, oddId, Points.of(Space.GEO, 1, 2)))
        .isEqualTo(new BatchAcknowledgment(0, 2, 1));
    assertThat(put(node, "0/batches/a;2", "[[1,2]]").body()).contains("\"version\":3");
  }

  @Test
  void aGzippedBodyIsTheSameBatchAndIsLimitedOnceInflated() throws Exception {
    byte[] gzip = gzip("lat;lon\n1,5;2\n");
    assertThat(putEncoded("gzip", gzip).body()).contains("\"drops\":1");
    assertThat(put(cluster.nodes().getLast(), "6/batches/gzip", "[[1.5,2]]").statusCode())
        .isEqualTo(200);
    assertThat(putEncoded("gzip", Arrays.copyOf(gzip, gzip.length - 1)).statusCode())
        .isEqualTo(400);
    assertThat(putEncoded("gzip", gzip(" ".repeat(33 << 20))).statusCode()).isEqualTo(413);
    assertThat(putEncoded("br", gzip).statusCode()).isEqualTo(415);
  }

  private static byte[] gzip(String text) throws IOException {
    var bytes = new ByteArrayOutputStream();
    try (var gzip = new GZIPOutputStream(bytes)) {
      gzip.write(text.getBytes(UTF_8));
    }
    return bytes.toByteArray();
  }

  private static HttpResponse<String> putEncoded(String encoding, byte[] body) throws Exception {
    try (var http = HttpClient.newHttpClient()) {
      return http.send(
          HttpRequest.newBuilder(cluster.url().resolve("/v1/partitions/6/batches/gzip"))
              .header("Content-Encoding", encoding)
              .PUT(HttpRequest.BodyPublishers.ofByteArray(body))
              .build(),
          HttpResponse.BodyHandlers.ofString());
    }
  }

  @Test
  void filesCountOnceHoweverOftenTheyAreIngestedAndABadOneNotAtAll() throws IOException {
    Points large = drops(400_000, 1);
    Points small = drops(100, 2);
    Path files = Files.createDirectory(root.resolve("files"));
    Files.write(files.resolve("1.csv"), DropCsv.write(large));
    Files.writeString(files.resolve("2.csv"), "lat,lon\n1,2\noops,3\n");
    String[] ingest = {
      "ingest", files.toString(), "--load=monday", "--url", cluster.url().toString()
    };

    TestCluster.Run refused = TestCluster.depot(ingest);
    assertThat(refused.exitCode()).isEqualTo(2);
    assertThat(refused.err()).contains("2.csv:3", "oops");
    assertThat(version(1)).isZero();

    Files.write(files.resolve("2.csv"), DropCsv.write(small));
    TestCluster.succeed(ingest);
    TestCluster.succeed(ingest);
    Files.write(files.resolve("2.csv"), DropCsv.write(small.concat(drops(3, 7))));
    assertThat(TestCluster.depot(ingest).err()).contains("2.csv has other rows than load 'monday'");
    assertHolds(1, version(1), large);
    assertHolds(2, version(2), small);
  }

  @Test
  void idsAndPinnedVersionsOutliveADeadLeaderAnEmptiedDiskAndARestart() throws IOException {
    Points first = drops(7, 3);
    client.save(3, "first", first);
    assertThat(version(3)).isEqualTo(1);
    client.save(3, "second", drops(5, 4));
    List<String> replicas = cluster.replicas(3);
    String leader = cluster.leader(3);
    cluster.kill(leader);
    // Enough for a checkpoint, which is then the only way to refill the emptied disk.
    Points large = drops(1_000_000, 5);
    for (int batch = 0; batch < 3; batch++) {
      assertThat(client.save(3, "large" + batch, large))
          .isEqualTo(new BatchAcknowledgment(3, 3 + batch, 1_000_000));
    }
    cluster.wipe(leader);
    cluster.start(leader);
    cluster.awaitHealthy();
    cluster.killAll();
    cluster.upAgain();
    cluster.awaitHealthy();

    assertThat(client.save(3, "first", first)).isEqualTo(new BatchAcknowledgment(3, 1, 7));
    assertThat(version(3)).isEqualTo(5);
    cluster.kill(replicas.stream().filter(node -> !node.equals(leader)).toArray(String[]::new));
    assertHolds(3, 1, first);
    cluster.upAgain();
  }

  @Test
  void theScrubFindsAFlippedBitAndAPeerRepairsIt() throws IOException {
    Points drops = drops(50_000, 6);
    client.save(4, "a", drops);
    String victim = cluster.replicas(4).getFirst();
    Path working = Path.of(cluster.node(victim).dir(), "partitions");
    Path run =
        await()
            .atMost(TestCluster.TIMEOUT)
            .until(() -> runs(working), found -> !found.isEmpty())
            .getFirst();
    byte[] sound = Files.readAllBytes(run);
    try (var file = new RandomAccessFile(run.toFile(), "rw")) {
      file.seek(5000);
      file.write(sound[5000] ^ 1);
    }
    await()
        .atMost(TestCluster.TIMEOUT)
        .ignoreExceptions()
        .untilAsserted(() -> assertThat(runs(working).getFirst()).hasBinaryContent(sound));
    cluster.awaitHealthy();
    assertHolds(4, 1, drops);
  }

  private static List<Path> runs(Path working) throws IOException {
    try (var files = Files.walk(working)) {
      return files
          .filter(file -> working.relativize(file).toString().matches("4-.*flushed"))
          .toList();
    }
  }

  private static void assertHolds(int partition, long version, Points drops) throws IOException {
    var pages = new ArrayList<Segment>();
    client.export(partition, version, pages::add);
    assertThat(Segment.of(Space.GEO, pages).bytes().mismatch(Segment.of(drops).bytes()))
        .isEqualTo(-1);
  }

  /// Also pins it.
  private static long version(int partition) throws IOException {
    var page = connection.send(ApiRequest.get("/v1/partitions/" + partition + "/drops"));
    return page.headers().firstValueAsLong("Depot-Version").orElseThrow();
  }

  private static Points drops(int count, long seed) {
    return Workload.named("courier-mixed", count, 1, seed).partition(0);
  }

  private static HttpResponse<String> put(String node, String path, String body)
      throws IOException {
    return cluster.ask(node, "PUT", "/v1/partitions/" + path, body);
  }

  private static HttpResponse<String> get(String node, String path) throws IOException {
    return cluster.ask(node, "GET", "/v1/partitions/" + path, "");
  }
}
