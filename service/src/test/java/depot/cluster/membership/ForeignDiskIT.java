package depot.cluster.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import depot.cluster.TestCluster;
import depot.store.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/// A cluster is emptied and founded again with the same commands, and then meets the disks of the
/// former one. Those have longer logs and higher terms, so Raft alone would prefer them.
@Execution(ExecutionMode.CONCURRENT)
class ForeignDiskIT {
  private static final int PARTITIONS = 2;
  private static final String A = "node-00";
  private static final String B = "node-01";
  private static final String C = "node-02";

  @TempDir Path directory;
  @TempDir Path former;
  @TempDir Path kept;

  @Test
  void aForeignDiskNeverReplacesTheClustersData() throws IOException {
    try (var cluster = TestCluster.up(directory, 3, PARTITIONS)) {
      liveAndBeEmptied(cluster);
      var deliveries = new AcknowledgedBatches(cluster, PARTITIONS);
      cluster.start(A, B, C);
      cluster.init();
      restartAndCheck(cluster, deliveries);

      // One foreign disk is set aside, untouched.
      cluster.kill(A);
      cluster.wipe(A);
      copy(former.resolve(A), directory.resolve(A));
      restartAndCheck(cluster, deliveries, A);
      assertSetAside(A, "");
      assertThat(Files.readString(Path.of(cluster.node(A).log()))).contains("is a foreign disk");

      // An emptied node does not follow a foreign one while the third is silent.
      cluster.killAll();
      Files.move(directory.resolve(A), kept.resolve(A));
      Files.move(directory.resolve(B), kept.resolve(B));
      copy(former.resolve(B), directory.resolve(B));
      cluster.start(A);
      cluster.start(B);
      awaitNotReady(cluster, A, "only [node-01] vouch");
      assertThat(directory.resolve(A).resolve("identity")).doesNotExist();

      // Two foreign disks do not displace the third.
      cluster.kill(A);
      cluster.wipe(A);
      copy(former.resolve(A), directory.resolve(A));
      cluster.start(A, C);
      awaitNotReady(cluster, C, "foreign: [node-00, node-01] of cluster");
      assertThat(directory.resolve(C).resolve("foreign")).doesNotExist();

      // The true disks are back, one of them with a foreign replica and foreign plans.
      cluster.kill(A, B);
      for (String node : List.of(A, B)) {
        cluster.wipe(node);
        Files.move(kept.resolve(node), directory.resolve(node));
      }
      DurableFiles.deleteTree(directory.resolve(B).resolve("groups/partition-1"));
      for (String part : List.of("groups/partition-1", "plans")) {
        copy(former.resolve(B).resolve(part), directory.resolve(B).resolve(part));
      }
      restartAndCheck(cluster, deliveries, A, B);
      assertSetAside(B, "groups/partition-1");
      assertThat(cluster.send(B, "GET", "/v1/plans/1", "").body())
          .containsPattern("\"drops\" ?: ?4\\b");
    }
  }

  private void liveAndBeEmptied(TestCluster cluster) throws IOException {
    var deliveries = new AcknowledgedBatches(cluster, PARTITIONS);
    for (int round = 0; round < 20; round++) {
      deliveries.saveRound();
    }
    deliveries.assertNothingIsLost();
    cluster.killAll();
    cluster.start(A, B, C);
    cluster.awaitHealthy();
    cluster.killAll();
    for (String node : cluster.nodes()) {
      Files.move(directory.resolve(node), former.resolve(node));
    }
  }

  private static void restartAndCheck(
      TestCluster cluster, AcknowledgedBatches deliveries, String... nodes) throws IOException {
    cluster.start(nodes);
    cluster.awaitHealthy();
    deliveries.saveRound();
    deliveries.assertNothingIsLost();
  }

  private static void awaitNotReady(TestCluster cluster, String node, String reason) {
    await()
        .atMost(TestCluster.TIMEOUT)
        .ignoreExceptions()
        .untilAsserted(
            () -> assertThat(cluster.send(node, "GET", "/readyz", "").body()).contains(reason));
  }

  private void assertSetAside(String node, String part) throws IOException {
    Path original = former.resolve(node);
    for (Path file : walk(original.resolve(part))) {
      if (Files.isRegularFile(file) && !file.equals(original.resolve("lock"))) {
        assertThat(directory.resolve(node).resolve("foreign/1").resolve(original.relativize(file)))
            .hasSameBinaryContentAs(file);
      }
    }
  }

  private static void copy(Path from, Path to) throws IOException {
    for (Path path : walk(from)) {
      Path target = to.resolve(from.relativize(path));
      if (Files.isDirectory(path)) {
        Files.createDirectories(target);
      } else {
        Files.copy(path, target, StandardCopyOption.REPLACE_EXISTING);
      }
    }
  }

  private static List<Path> walk(Path root) throws IOException {
    try (var paths = Files.walk(root)) {
      return paths.toList();
    }
  }
}
