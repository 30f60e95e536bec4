package depot.cli.drops;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import depot.cli.CommandRun;
import depot.cli.common.ParallelTasks;
import depot.client.ApiRequest;
import depot.client.ClusterConnection;
import depot.client.LoadClient;
import depot.client.PartitionClient;
import depot.client.RemovalClient;
import depot.cluster.TestCluster;
import depot.geometry.Points;
import depot.geometry.Polygon;
import depot.geometry.Space;
import depot.load.LoadManifest;
import depot.store.LoadQuery;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// Backs a node up through a proxy, which acts between two requests or leaves headers out.
class BackupThroughProxyIT {
  private static final Points EARLY = Points.of(Space.GEO, 1, 1, 11, 11, 21, 21);
  private static final Points LATE = Points.of(Space.GEO, 1, 1);
  private static final String[] ALL_HEADERS = {"Content-Type", "Link", "Depot-Version"};

  private interface Step {
    void before(String path) throws IOException;
  }

  private final AtomicInteger ids = new AtomicInteger();
  @TempDir private Path directory;

  @Test
  void aBatchCanBeRetractedFromABackupThatAnErasureOvertook() throws IOException {
    try (var old = TestCluster.up(directory.resolve("old"), 1, 1, "--single-copy");
        ClusterConnection connection = old.connect()) {
      var removals = new RemovalClient(connection, false);
      new PartitionClient(connection).save(0, "early", EARLY);
      removals.erase(0, "first", around(1));
      new PartitionClient(connection).save(0, "late", LATE);
      var overtaken = new AtomicBoolean();
      Step eraseOnce =
          path -> {
            if (path.endsWith("/receipts") && !overtaken.getAndSet(true)) {
              eraseTwice(connection);
            }
          };

      backUp(connection, eraseOnce, ALL_HEADERS).exits(0);

      assertThat(overtaken).isTrue();
    }
    try (var fresh = TestCluster.up(directory.resolve("new"), 1, 1, "--single-copy");
        ClusterConnection connection = fresh.connect()) {
      CommandRun.depot("restore", directory.resolve("backup"), "--url", fresh.url()).exits(0);
      var removals = new RemovalClient(connection, false);

      assertThat(removals.retract(0, "early", EARLY).removed()).isEqualTo(1);
      assertThat(removals.retract(0, "late", LATE).removed()).isEqualTo(1);
    }
  }

  @Test
  void aPageWithoutItsHeadersEndsNoBackup() throws IOException {
    var twoPages =
        Points.of(Space.GEO, new SplittableRandom(1).doubles(140_000, -90, 90).toArray());
    try (var cluster = TestCluster.up(directory.resolve("old"), 1, 1, "--single-copy");
        ClusterConnection connection = cluster.connect()) {
      new PartitionClient(connection).save(0, "many", twoPages);

      for (String passed : List.of("Depot-Version", "Link")) {
        assertThat(backUp(connection, _ -> {}, "Content-Type", passed).exits(1).err())
            .contains("Link and Depot-Version");
      }
    }
    assertThat(directory.resolve("backup")).isEmptyDirectory();
  }

  @Test
  void aBackupIsWholeThoughErasuresOvertakeEveryCopy() throws IOException {
    try (var old = TestCluster.up(directory.resolve("old"), 1, 1, "--single-copy");
        ClusterConnection connection = old.connect()) {
      new PartitionClient(connection).save(0, "early", EARLY);
      new RemovalClient(connection, false).erase(0, "first", around(1));
      Step erase =
          path -> {
            if (path.endsWith("/receipts")) {
              saveAndErase(connection, 30 + ids.get());
            }
          };

      assertThat(backUp(connection, erase, ALL_HEADERS).exits(0).err()).doesNotContain("lacks");
    }
    try (var fresh = TestCluster.up(directory.resolve("new"), 1, 1, "--single-copy");
        ClusterConnection connection = fresh.connect()) {
      CommandRun.depot("restore", directory.resolve("backup"), "--url", fresh.url()).exits(0);

      assertThat(new RemovalClient(connection, false).retract(0, "early", EARLY).removed())
          .isEqualTo(2);
    }
  }

  @Test
  void aBackupThatLacksItsErasuresIsKeptButPartial() throws IOException {
    try (var cluster = TestCluster.up(directory.resolve("old"), 1, 1, "--single-copy");
        ClusterConnection connection = cluster.connect()) {
      new PartitionClient(connection).save(0, "early", EARLY);
      eraseTwice(connection);
      Step erase =
          path -> {
            if (path.endsWith("/receipts")) {
              eraseTwice(connection);
            }
          };

      assertThat(backUp(connection, erase, ALL_HEADERS).exits(1).err()).contains("partition 0");
    }
    assertThat(BackupManifest.read(directory.resolve("backup")).drops()).isEqualTo(2);
  }

  @Test
  void aListOfLoadsIsWholeWithoutItsLinks() throws IOException {
    int loads = LoadQuery.MAX_LOADS_PER_PAGE + 1;
    try (var cluster = TestCluster.up(directory.resolve("old"), 1, 1, "--single-copy");
        ClusterConnection connection = cluster.connect()) {
      var client = new LoadClient(connection);
      ParallelTasks.forEach(
          IntStream.range(0, loads).boxed().toList(),
          16,
          load -> client.open(0, new LoadManifest("a+b:" + load, 1, 1, "0".repeat(64), false)));

      backUp(connection, _ -> {}, "Content-Type", "Depot-Version").exits(0);
    }
    assertThat(Files.readAllLines(BackupManifest.loadsOf(directory.resolve("backup"), 0)))
        .hasSize(loads)
        .doesNotHaveDuplicates();
  }

  /// A node then no longer knows when that polygon was erased before.
  private void eraseTwice(ClusterConnection connection) throws IOException {
    saveAndErase(connection, 11);
    saveAndErase(connection, 11);
  }

  private void saveAndErase(ClusterConnection connection, double at) throws IOException {
    int id = ids.incrementAndGet();
    new PartitionClient(connection).save(0, "batch-" + id, Points.of(Space.GEO, at, at));
    new RemovalClient(connection, false).erase(0, "erasure-" + id, around(at));
  }

  private CommandRun backUp(ClusterConnection node, Step step, String... passedHeaders)
      throws IOException {
    var proxy = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    proxy.createContext("/", exchange -> forward(exchange, node, step, passedHeaders));
    proxy.start();
    try {
      String url = "http://127.0.0.1:" + proxy.getAddress().getPort();
      return CommandRun.depot("backup", "--url", url, "--out", directory.resolve("backup"));
    } finally {
      proxy.stop(0);
    }
  }

  private static void forward(
      HttpExchange exchange, ClusterConnection node, Step step, String... passedHeaders)
      throws IOException {
    try (exchange) {
      step.before(exchange.getRequestURI().getPath());
      ApiRequest request = ApiRequest.get(exchange.getRequestURI().toString());
      String accepted = exchange.getRequestHeaders().getFirst("Accept");
      HttpResponse<byte[]> reply =
          node.send(accepted == null ? request : request.withHeader("Accept", accepted));
      exchange
          .getResponseHeaders()
          .put("Depot-Identity", reply.headers().allValues("Depot-Identity"));
      for (String name : passedHeaders) {
        reply
            .headers()
            .firstValue(name)
            .ifPresent(it -> exchange.getResponseHeaders().set(name, it));
      }
      exchange.sendResponseHeaders(200, 0);
      exchange.getResponseBody().write(reply.body());
    }
  }

  private static List<Polygon> around(double at) {
    double[] ring = {at - 1, at - 1, at + 2, at - 1, at - 1, at + 2, at - 1, at - 1};
    return List.of(new Polygon(List.of(Points.of(Space.EUCLIDEAN_2, ring))));
  }
}
