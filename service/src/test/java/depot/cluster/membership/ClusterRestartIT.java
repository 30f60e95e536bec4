package depot.cluster.membership;

import static org.assertj.core.api.Assertions.assertThat;

import depot.cli.local.ClusterFile;
import depot.cli.local.NodeProcesses;
import depot.cluster.TestCluster;
import depot.store.DurableFiles;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/// Every node dies at once, and the cluster returns with no operator, whatever became of one disk.
/// Each of the three nodes is a seed, and holds the catalog and every partition.
@Execution(ExecutionMode.CONCURRENT)
class ClusterRestartIT {
  private static final int PARTITIONS = 2;

  @TempDir Path directory;
  @TempDir Path backups;

  @Test
  void withOneDiskEmptiedRolledBackOrCorrupt() throws IOException {
    try (var cluster = TestCluster.up(directory, 3, PARTITIONS)) {
      var deliveries = new AcknowledgedBatches(cluster, PARTITIONS);
      deliveries.saveRound();
      deliveries.assertNothingIsLost();

      cluster.killAll();
      copy(directory.resolve("node-01"), backups.resolve("old"));
      cluster.wipe("node-00");
      restartAndCheck(cluster, deliveries);

      cluster.killAll();
      cluster.wipe("node-01");
      copy(backups.resolve("old"), directory.resolve("node-01"));
      restartAndCheck(cluster, deliveries);

      cluster.killAll();
      flipABitInEveryFile(directory.resolve("node-02"));
      restartAndCheck(cluster, deliveries);

      // These were started by hand, so cluster.json has none of their pids.
      TestCluster.succeed("down", "--dir", directory.toString());
      assertThat(NodeProcesses.running(ClusterFile.read(directory))).isEmpty();

      // Another program has taken a port meanwhile, so every node gets a new address.
      URI before = cluster.url("node-00");
      try (var _ = new ServerSocket(before.getPort(), 1, InetAddress.getLoopbackAddress())) {
        cluster.upAgain();
      }
      assertThat(cluster.url("node-00")).isNotEqualTo(before);
      deliveries.assertNothingIsLost();
      cluster.killAll();

      // A partition that has lost every disk must stay missing, and not begin again as empty.
      for (String node : cluster.nodes()) {
        DurableFiles.deleteTree(directory.resolve(node).resolve("groups/partition-1"));
      }
      cluster.start("node-00", "node-01", "node-02");
      cluster.awaitStatus(
          status -> assertThat(status.partitions().getFirst().state()).isEqualTo("healthy"));
      assertThat(cluster.status().partitions().get(1).replicas())
          .allMatch(copy -> copy.phase().equals("waiting"));
    }
  }

  @Test
  void aPartitionWhoseOnlyCopyIsDeletedDoesNotBeginAgainAsEmpty() throws IOException {
    try (var cluster = TestCluster.up(directory, 1, PARTITIONS, "--single-copy")) {
      new AcknowledgedBatches(cluster, PARTITIONS).saveRound();
      cluster.awaitHealthy();
      cluster.killAll();
      DurableFiles.deleteTree(directory.resolve("node-00/groups/partition-1"));
      cluster.start("node-00");

      cluster.awaitStatus(status -> {
        assertThat(status.partitions().getFirst().state()).isEqualTo("healthy");
        assertThat(status.partitions().get(1).replicas())
            .singleElement()
            .matches(copy -> !copy.phase().equals("waiting"));
      });
      assertThat(cluster.status().partitions().get(1).replicas())
          .allMatch(copy -> copy.phase().equals("failed"), "failed");
    }
  }

  private static void restartAndCheck(TestCluster cluster, AcknowledgedBatches deliveries)
      throws IOException {
    cluster.start("node-00", "node-01", "node-02");
    cluster.awaitHealthy();
    deliveries.saveRound();
    deliveries.assertNothingIsLost();
  }

  static void copy(Path from, Path to) throws IOException {
    for (Path path : walk(from)) {
      Files.copy(path, to.resolve(from.relativize(path)));
    }
  }

  private static void flipABitInEveryFile(Path root) throws IOException {
    for (Path path : walk(root)) {
      if (Files.isRegularFile(path) && Files.size(path) > 0) {
        byte[] bytes = Files.readAllBytes(path);
        bytes[Math.min(bytes.length / 2, 100)] ^= 1;
        Files.write(path, bytes);
      }
    }
  }

  private static List<Path> walk(Path root) throws IOException {
    try (var paths = Files.walk(root)) {
      return paths.toList();
    }
  }
}
