package depot.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import depot.client.ClusterConnection;
import depot.client.LoadClient;
import depot.client.PartitionClient;
import depot.client.RowHasher;
import depot.cluster.TestCluster;
import depot.geometry.Drops;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.load.LoadManifest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

@Execution(ExecutionMode.CONCURRENT)
class NightlyIT {
  @TempDir private Path directory;

  /// The cluster starts empty and after the time, so the question is refused until it has drops.
  @Test
  void oneNightlyPlanIsPublishedThoughItIsRefusedAndItsPlannerIsKilled() throws IOException {
    LocalDateTime due = LocalDateTime.now(ZoneId.of("Asia/Tokyo")).minusMinutes(1);
    String request = "nightly-" + due.toLocalDate();
    Path config =
        Files.writeString(
            directory.resolve("depot.conf"),
            """
            nightly-at = %tR Asia/Tokyo
            nightly-question = {"k": 200, "seconds": 4, "threads": 1, "name": "nightly"}
            """
                .formatted(due));
    try (var cluster =
            TestCluster.up(
                directory.resolve("cluster"), 3, 1, "--", "--config", config.toString());
        ClusterConnection connection = cluster.connect()) {
      awaitLog(cluster, "node-02", 0, "Unanswerable");
      long refused = attempts(cluster);
      double[] drops = new SplittableRandom(1).doubles(40_000, -60, 60).toArray();
      new PartitionClient(connection).save(0, "day", Points.of(Space.GEO, drops));
      // An attempt that began before the drops were saved may get them, and so be the last.
      await()
          .atMost(TestCluster.TIMEOUT)
          .until(() ->
              attempts(cluster) > refused
                  || cluster
                      .send("node-02", "GET", "/v1/requests/" + request, "")
                      .body()
                      .contains("\"radius\""));
      cluster.kill("node-01");

      awaitLog(cluster, "node-02", 0, request + " is plan 1");
      int seen = log(cluster, "node-01").length();
      cluster.start("node-01");
      awaitLog(cluster, "node-01", seen, request + " is plan 1");

      assertThat(connection.getJson("/v1/plans").findValues("id")).hasSize(1);
      assertThat(connection.getJson("/v1/requests/" + request).path("plan").asInt()).isEqualTo(1);
      assertThat(connection.getJson("/v1/plans/latest?name=nightly").path("drops").asInt())
          .isEqualTo(20_000);
      assertThat(cluster.send("node-02", "GET", "/metrics", "").body())
          .contains("depot_nightly_overdue_seconds 0");
    }
  }

  @Test
  void itWaitsForTheRestOfALoad() throws IOException {
    Path config =
        Files.writeString(
            directory.resolve("depot.conf"),
            """
            nightly-at = %tR UTC
            nightly-question = {"k": 1, "seconds": 0, "name": "nightly"}
            """
                .formatted(LocalDateTime.now(ZoneId.of("UTC")).minusMinutes(1)));
    String[] options = {"--single-copy", "--", "--config", config.toString()};
    try (var cluster = TestCluster.up(directory.resolve("cluster"), 1, 1, options);
        ClusterConnection connection = cluster.connect()) {
      String node = cluster.nodes().getFirst();
      Drops half = Drops.of(Points.of(Space.GEO, 1, 1));
      var hasher = new RowHasher();
      hasher.add(half);
      hasher.add(half);
      var loads = new LoadClient(connection);
      loads.open(0, new LoadManifest("monday", 2, 1, hasher.finish(), false));
      awaitLog(cluster, node, 0, "waits for loads");

      loads.save(0, "monday", 0, half);
      awaitLog(cluster, node, log(cluster, node).length(), "waits for loads");
      loads.save(0, "monday", 1, half);

      awaitLog(cluster, node, 0, " is plan 1");
      assertThat(connection.getJson("/v1/plans/1").path("drops").asInt()).isEqualTo(2);
    }
  }

  private static long attempts(TestCluster cluster) throws IOException {
    String logs = log(cluster, "node-01") + log(cluster, "node-02");
    return logs.lines().filter(line -> line.contains("Asking for nightly")).count();
  }

  private static void awaitLog(TestCluster cluster, String node, int from, String phrase) {
    await()
        .atMost(TestCluster.TIMEOUT)
        .untilAsserted(() -> assertThat(log(cluster, node).substring(from)).contains(phrase));
  }

  private static String log(TestCluster cluster, String node) throws IOException {
    return Files.readString(Path.of(cluster.node(node).log()));
  }
}
