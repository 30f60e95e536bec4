package depot.cli;

import static org.assertj.core.api.Assertions.assertThat;

import depot.client.ClusterConnection;
import depot.client.PartitionClient;
import depot.cluster.TestCluster;
import depot.cluster.membership.ClusterStatus;
import depot.cluster.membership.MissingPartitions;
import depot.geometry.Points;
import depot.geometry.Space;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/// Beyond the fault model batches are lost, but what is published afterwards is still true.
@Execution(ExecutionMode.CONCURRENT)
class LostBatchesIT {
  @TempDir private Path root;

  /// The first replica that dies must not be replaced, however long the plan takes.
  @Test
  void aPartitionThatLostAPlannedBatchIsMissingUntilThatIsAccepted() throws IOException {
    try (var cluster =
        TestCluster.up(root.resolve("cluster"), 5, 1, "--", "--repair-after", "3600")) {
      List<String> replicas = loseTheSecondBatchOfAPlan(cluster);

      assertThat(save(cluster, "other", 1)).isEqualTo(2);
      // The repair of the copies does not hide it.
      cluster.awaitStatus(status -> {
        assertThat(status.problems())
            .singleElement()
            .asString()
            .contains("version 2 of partition 0 has been used again");
        assertThat(status.state()).isEqualTo("degraded");
      });
      HttpResponse<String> refusal =
          cluster.send(
              replicas.get(0),
              "POST",
              "/v1/plans",
              "{\"k\": 4, \"seconds\": 0}",
              "Content-Type",
              "application/json");
      assertThat(refusal.statusCode()).isEqualTo(503);
      assertThat(refusal.body()).contains("\"missing\":[0]", "has been used again");
      assertThat(
              CommandRun.depot("backup", "--url", cluster.url(), "--out", root.resolve("backup"))
                  .exits(1)
                  .err())
          .contains("accept-loss");
      assertThat(
              CommandRun.depot("verify", root.resolve("plan"), "--url", cluster.url())
                  .exits(1)
                  .out())
          .contains("version 2 of partition 0 has the digest");
      assertThat(CommandRun.depot("admin", "accept-loss", "--url", cluster.url()).exits(1).err())
          .contains("Partitions [0]", "Nothing was done");
      assertThat(cluster.status().missingFor(MissingPartitions.Cause.LOSS)).containsExactly(0);

      CommandRun.depot("admin", "accept-loss", "--accept-risk", "--url", cluster.url()).exits(0);
      CommandRun.depot("verify", plan(cluster), "--url", cluster.url()).exits(0);
      cluster.awaitHealthy();
    }
  }

  /// The erasure gets version 2, which the plan has too, so the plan seems to have come after it.
  @Test
  void aPurgeWithdrawsAPlanWhoseVersionWasReusedByTheErasure() throws IOException {
    try (var cluster =
        TestCluster.up(root.resolve("purged"), 5, 1, "--", "--repair-after", "3600")) {
      loseTheSecondBatchOfAPlan(cluster);
      Path kept =
          Files.writeString(
              root.resolve("kept.geojson"),
              "{\"type\": \"Polygon\", \"coordinates\": [[[-1,-1],[2,-1],[2,2],[-1,2],[-1,-1]]]}");
      CommandRun.depot("erase", "--within", kept, "--url", cluster.url()).exits(0);

      assertThat(CommandRun.depot("purge", "--url", cluster.url()).exits(0).out())
          .contains("Withdrew the plans [1]");
    }
  }

  /// Nothing then shows whether a batch was lost, and yet the drops must be rescued.
  @Test
  void aBackupWithoutTheCatalogIsKeptButIsNoSuccess() throws IOException {
    try (var cluster =
        TestCluster.up(root.resolve("rescued"), 5, 1, "--", "--repair-after", "3600")) {
      save(cluster, "kept", 0);
      cluster.awaitHealthy();
      List<String> left = cluster.replicas(0).subList(0, 2);
      cluster.kill(
          cluster.nodes().stream().filter(it -> !left.contains(it)).toArray(String[]::new));

      Path backup = root.resolve("rescue");
      CommandRun run =
          CommandRun.depot("backup", "--url", cluster.url(left.getFirst()), "--out", backup);

      assertThat(run.exits(1).err()).contains("the catalog did not answer");
      assertThat(backup.resolve("backup.json")).exists();
      assertThat(Files.readAllLines(backup.resolve("0.csv"))).hasSize(1 + 100);
    }
  }

  /// Returns the partition's first replicas, of which the last is lost.
  private List<String> loseTheSecondBatchOfAPlan(TestCluster cluster) throws IOException {
    List<String> replicas = cluster.replicas(0);
    save(cluster, "kept", 0);
    cluster.awaitHealthy();
    cluster.kill(replicas.get(0));
    save(cluster, "lost", 40);
    plan(cluster);

    cluster.kill(replicas.get(1), replicas.get(2));
    cluster.wipe(replicas.get(1));
    cluster.start(replicas.get(0), replicas.get(1));
    cluster.awaitStatus(status ->
        assertThat(status.partitions().getFirst().replicas())
            .filteredOn(copy -> waitsFor(replicas.get(2), copy, status))
            .hasSize(2));
    CommandRun.depot("admin", "lost", replicas.get(2), "--accept-risk", "--url", cluster.url())
        .exits(0);

    cluster.awaitStatus(status ->
        assertThat(status.problems())
            .anyMatch(it -> it.contains("version 2 of partition 0 is gone")));
    return replicas;
  }

  /// If a peer was fenced for being slow just before the first death, the replicas wait for the
  /// catalog, which must then name the node.
  private static boolean waitsFor(String node, ClusterStatus.Copy copy, ClusterStatus status) {
    String detail = copy.detail().orElse("");
    return detail.contains(node)
        || (detail.startsWith("waiting for the catalog")
            && status.catalog().replicas().stream()
                .flatMap(member -> member.detail().stream())
                .anyMatch(it -> it.startsWith("waiting for") && it.contains(node)));
  }

  private static long save(TestCluster cluster, String id, int corner) throws IOException {
    double[] degrees = new SplittableRandom(corner).doubles(200, corner, corner + 1).toArray();
    try (ClusterConnection connection = cluster.connect()) {
      return new PartitionClient(connection).save(0, id, new Points(Space.GEO, degrees)).version();
    }
  }

  private Path plan(TestCluster cluster) {
    Path out = root.resolve("plan");
    CommandRun.depot(
            "plan",
            "-k",
            4,
            "--seconds",
            0,
            "--sites",
            "drops",
            "--out",
            out,
            "--url",
            cluster.url())
        .exits(0);
    return out;
  }
}
