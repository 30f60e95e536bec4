package depot.cluster.membership;

import static depot.cluster.TestCluster.depot;
import static depot.cluster.TestCluster.succeed;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import depot.cluster.TestCluster;
import depot.cluster.membership.ClusterStatus.Copy;
import depot.cluster.membership.ClusterStatus.Group;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/// The cluster changes shape, by itself and at an operator's word, and loses nothing.
@Execution(ExecutionMode.CONCURRENT)
class RepairIT {
  private static final int PARTITIONS = 4;

  @TempDir Path directory;

  @Test
  void aDeadNodeIsReplacedStandsDownOnItsReturnAndCanBeRemoved() throws IOException {
    try (var cluster = TestCluster.up(directory, 4, PARTITIONS, "--", "--repair-after", "8")) {
      var deliveries = new Deliveries(cluster, PARTITIONS);
      deliveries.saveRound();
      deliveries.assertNothingIsLost();

      // It is a seed, and holds the catalog.
      cluster.kill("node-00");
      deliveries.saveRound();
      cluster.awaitStatus(status -> assertThreeCopiesWithout("node-00", status));
      deliveries.saveRound();
      deliveries.assertNothingIsLost();

      // Drained, so that it is given nothing anew, and whatever it keeps is stale.
      succeed("admin", "drain", "node-00", "--url", cluster.url().toString());
      cluster.start("node-00");
      cluster.awaitStatus(status ->
          assertThat(status.nodes().getFirst())
              .returns("ready", ClusterStatus.Node::state)
              .returns(0L, ClusterStatus.Node::replicas));

      succeed("admin", "activate", "node-00", "--url", cluster.url().toString());
      cluster.awaitStatus(
          status -> assertThat(status.nodes()).allMatch(node -> node.replicas() == 3));

      succeed("admin", "remove", "node-01", "--url", cluster.url().toString());
      cluster.awaitStatus(status -> assertThreeCopiesWithout("node-01", status));
      await()
          .atMost(TestCluster.PATIENCE)
          .until(() -> cluster.send("node-01", "GET", "/readyz", "").body().contains("removed"));
      cluster.kill("node-01");
      deliveries.saveRound();
      deliveries.assertNothingIsLost();

      TestCluster.Run noRoom =
          depot("admin", "drain", "node-02", "--url", cluster.url().toString());
      assertThat(noRoom.exitCode()).isEqualTo(1);
      assertThat(noRoom.err()).contains("add a node first");
    }
  }

  @Test
  void aRestartWaitsForADeadPeerUntilItIsDeclaredLostAndANewNodeTakesItsPlace() throws IOException {
    try (var cluster = TestCluster.up(directory, 3, PARTITIONS)) {
      var deliveries = new Deliveries(cluster, PARTITIONS);
      deliveries.saveRound();
      String url = cluster.url().toString();
      assertThat(depot("admin", "lost", "node-02", "--accept-risk", "--url", url).err())
          .contains("is answering");

      cluster.kill("node-01", "node-02");
      cluster.start("node-01");
      cluster.awaitStatus(status ->
          assertThat(status.catalog().replicas().get(1).detail().orElse("")).contains("node-02"));
      assertThat(cluster.send("node-01", "GET", "/readyz", "").statusCode()).isEqualTo(503);
      TestCluster.Run unconfirmed = depot("admin", "lost", "node-02", "--url", url);
      assertThat(unconfirmed.exitCode()).isEqualTo(1);
      assertThat(unconfirmed.err()).contains("lost without notice");
      assertThat(cluster.send("node-00", "POST", "/v1/admin/nodes/node-02/lost", "").statusCode())
          .isEqualTo(400);

      succeed("admin", "lost", "node-02", "--accept-risk", "--url", url);
      deliveries.saveRound();

      cluster.upAgain("--nodes", "4");
      cluster.awaitStatus(status -> assertThreeCopiesWithout("node-02", status));
      deliveries.assertNothingIsLost();
    }
  }

  private static void assertThreeCopiesWithout(String node, ClusterStatus status) {
    List<Group> groups =
        Stream.concat(Stream.of(status.catalog()), status.partitions().stream()).toList();
    for (Group group : groups) {
      assertThat(group.state()).as("%s", group).isEqualTo("healthy");
      assertThat(group.replicas()).extracting(Copy::node).hasSize(3).doesNotContain(node);
    }
  }
}
