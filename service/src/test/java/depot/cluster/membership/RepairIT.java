package depot.cluster.membership;

import static depot.cluster.TestCluster.depot;
import static depot.cluster.TestCluster.succeed;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import depot.client.ApiRequest;
import depot.client.ClusterConnection;
import depot.cluster.TestCluster;
import depot.cluster.membership.ClusterStatus.Copy;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/// The cluster's membership changes, automatically and by an operator's commands, and loses
/// nothing.
@Execution(ExecutionMode.CONCURRENT)
class RepairIT {
  private static final String WAITING_BATCH = "/v1/partitions/0/batches/last";
  private static final int PARTITIONS = 5;

  @TempDir Path directory;

  @Test
  void aDeadNodeIsReplacedDeletesItsReplicasOnItsReturnAndCanBeRemoved() throws IOException {
    try (var cluster = TestCluster.up(directory, 5, PARTITIONS, "--", "--repair-after", "5")) {
      var deliveries = new AcknowledgedBatches(cluster, PARTITIONS);
      deliveries.saveRound();
      deliveries.assertNothingIsLost();

      // It is a seed, and holds the catalog, which no other machine can take from it.
      cluster.kill("node-00");
      deliveries.saveRound();
      cluster.awaitStatus(status -> assertThreeCopiesWithout("node-00", 4, status));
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
      cluster.awaitStatus(
          status -> assertThat(status.catalog().replicas()).hasSize(5).allMatch(Copy::caughtUp));

      succeed("admin", "remove", "node-01", "--url", cluster.url().toString());
      cluster.awaitStatus(status -> assertThreeCopiesWithout("node-01", 4, status));
      await()
          .atMost(TestCluster.TIMEOUT)
          .until(() -> cluster.send("node-01", "GET", "/readyz", "").body().contains("removed"));
      cluster.kill("node-01");
      deliveries.saveRound();
      deliveries.assertNothingIsLost();
    }
  }

  @Test
  void aRestartWaitsForADeadPeerUntilItIsDeclaredLostAndANewNodeTakesItsPlace() throws IOException {
    try (var cluster = TestCluster.up(directory, 3, PARTITIONS)) {
      var deliveries = new AcknowledgedBatches(cluster, PARTITIONS);
      deliveries.saveRound();
      String url = cluster.url().toString();
      assertThat(depot("admin", "lost", "node-02", "--accept-risk", "--url", url).err())
          .contains("is answering");

      TestCluster.Run noRoom = depot("admin", "drain", "node-02", "--url", url);
      assertThat(noRoom.exitCode()).isEqualTo(1);
      assertThat(noRoom.err()).contains("add a node first");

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
      cluster.awaitStatus(status -> assertThreeCopiesWithout("node-02", 3, status));
      deliveries.assertNothingIsLost();
    }
  }

  @Test
  void nodesRestartBesideADeadOneAndTheCatalogGrowsBack() throws IOException {
    try (var cluster = TestCluster.up(directory, 5, PARTITIONS, "--", "--repair-after", "3600")) {
      var deliveries = new AcknowledgedBatches(cluster, PARTITIONS);
      deliveries.saveRound();
      List<String> replicas = cluster.replicas(0);
      cluster.kill(replicas.get(0));
      awaitDropFromCatalog(cluster, replicas.get(0));
      deliveries.saveRound();

      cluster.kill(replicas.get(1));
      cluster.wipe(replicas.get(1));
      cluster.start(replicas.get(1));
      deliveries.saveRound();
      deliveries.assertNothingIsLost();

      assertIngestionWaitsForTheCatalog(cluster, replicas);

      cluster.upAgain();
      cluster.awaitHealthy();
      assertTheWaitingBatchCountsOnce(cluster);
      assertThat(cluster.status().catalog().replicas()).hasSize(5).allMatch(Copy::caughtUp);
      deliveries.assertNothingIsLost();
    }
  }

  @Test
  void aPartitionIsRebuiltAfterTwoDeathsInTurn() throws IOException {
    try (var cluster = TestCluster.up(directory, 5, 1, "--", "--repair-after", "15")) {
      var deliveries = new AcknowledgedBatches(cluster, 1);
      deliveries.saveRound();
      List<String> replicas = cluster.replicas(0);
      cluster.kill(replicas.get(2));
      awaitDropFromCatalog(cluster, replicas.get(2));
      deliveries.saveRound();
      cluster.kill(replicas.get(0));

      cluster.awaitStatus(status ->
          assertThat(status.partitions().getFirst())
              .returns("healthy", ClusterStatus.Group::state)
              .satisfies(group ->
                  assertThat(group.replicas())
                      .map(Copy::node)
                      .doesNotContain(replicas.get(0), replicas.get(2))));
      deliveries.saveRound();
      deliveries.assertNothingIsLost();

      cluster.start(replicas.get(0), replicas.get(2));
      cluster.awaitHealthy();
      deliveries.saveRound();
      deliveries.assertNothingIsLost();
    }
  }

  @Test
  void aCatalogShrinksToFourOnlyAndAnOperatorRevivesItAfterTwoMoreLosses() throws IOException {
    try (var cluster = TestCluster.up(directory, 5, 1, "--", "--repair-after", "3600")) {
      var deliveries = new AcknowledgedBatches(cluster, 1);
      deliveries.saveRound();
      cluster.awaitHealthy();
      List<String> rest = cluster.replicas(0).stream().sorted().toList();
      String[] dropped =
          cluster.nodes().stream().filter(node -> !rest.contains(node)).toArray(String[]::new);
      cluster.kill(dropped[0]);
      awaitDropFromCatalog(cluster, dropped[0]);
      // Only a committed list is sure to outlive its leader, and a plan is a later entry.
      deliveries.assertNothingIsLost();
      cluster.kill(dropped[1]);
      deliveries.saveRound();
      deliveries.assertNothingIsLost();
      cluster.awaitStatus(
          status -> assertThat(status.partitions().getFirst().replicas()).allMatch(Copy::caughtUp));
      cluster.kill(rest.get(1), rest.get(2));
      cluster.start(dropped);
      List<String> four = Stream.concat(rest.stream(), Stream.of(dropped[1])).sorted().toList();
      cluster.awaitStatus(status ->
          assertThat(status.problems())
              .anyMatch(it -> it.startsWith("the catalog") && it.contains("needs 3 of " + four)));

      // Both groups commit on three disks, so neither awaits the dead node.
      cluster.wipe(rest.get(2));
      cluster.start(rest.get(2));
      cluster.awaitStatus(status ->
          assertThat(status.catalog().replicas())
              .filteredOn(Copy::caughtUp)
              .map(Copy::node)
              .contains(rest.get(0), rest.get(2), dropped[1]));
      cluster.awaitStatus(status ->
          assertThat(status.partitions().getFirst().replicas())
              .filteredOn(copy -> copy.node().equals(rest.get(2)))
              .anyMatch(Copy::caughtUp));
      // The last plan may be only on the dead node, and its series then waits for that.
      deliveries.assertNothingIsLostByANewSeries();
      succeed("admin", "lost", rest.get(1), "--accept-risk", "--url", cluster.url().toString());

      cluster.awaitStatus(
          status -> assertThat(status.catalog().replicas()).filteredOn(Copy::caughtUp).hasSize(4));
      deliveries.saveRound();
      deliveries.assertNothingIsLost();
    }
  }

  /// Nothing that brings the catalog back may wait for a mark.
  @Test
  void writesThatWaitForTheCatalogGoOnThoughNoDeadDiskReturns() throws IOException {
    try (var cluster = TestCluster.up(directory, 5, 1, "--", "--repair-after", "3600")) {
      var deliveries = new AcknowledgedBatches(cluster, 1);
      deliveries.saveRound();
      List<String> replicas = cluster.replicas(0);
      cluster.kill(replicas.get(0));
      awaitDropFromCatalog(cluster, replicas.get(0));
      deliveries.saveRound();
      assertIngestionWaitsForTheCatalog(cluster, replicas);

      List<String> others = cluster.nodes().stream().filter(it -> !replicas.contains(it)).toList();
      cluster.wipe(others.get(0));
      cluster.start(others.get(0));
      String dead = replicas.get(0) + "," + others.get(1);
      String url = cluster.url(replicas.get(1)).toString();
      // It is to be given again until the catalog can record it.
      await()
          .atMost(TestCluster.TIMEOUT)
          .until(() -> depot("admin", "lost", dead, "--accept-risk", "--url", url).exitCode() == 0);

      assertTheWaitingBatchCountsOnce(cluster);
      deliveries.assertNothingIsLostByANewSeries();
    }
  }

  private static void awaitDropFromCatalog(TestCluster cluster, String node) {
    cluster.awaitStatus(status ->
        assertThat(status.catalog().replicas())
            .filteredOn(copy -> copy.node().equals(node))
            .allMatch(copy -> copy.detail().orElse("").contains("dropped")));
  }

  /// Two replicas of a partition are a majority of it, but not of a catalog of four. The first is
  /// dead.
  private static void assertIngestionWaitsForTheCatalog(TestCluster cluster, List<String> replicas)
      throws IOException {
    List<String> kept = replicas.subList(1, 3);
    cluster.kill(
        cluster.nodes().stream().filter(node -> !kept.contains(node)).toArray(String[]::new));
    cluster.awaitStatus(status -> assertThat(status.catalog().state()).isEqualTo("unavailable"));

    assertThat(cluster.send(kept.getFirst(), "PUT", WAITING_BATCH, "[[1, 2]]").statusCode())
        .isEqualTo(503);
    cluster.awaitStatus(status ->
        assertThat(status.partitions().getFirst().replicas())
            .anyMatch(copy -> copy.detail().orElse("").contains("wait for the catalog")));
  }

  /// It is then retracted, so that a later count of all drops finds any second copy.
  private static void assertTheWaitingBatchCountsOnce(TestCluster cluster) throws IOException {
    try (ClusterConnection connection = cluster.connect()) {
      byte[] drops = "[[1, 2]]".getBytes(UTF_8);
      for (ApiRequest request :
          List.of(
              ApiRequest.of("PUT", WAITING_BATCH, "application/json", drops),
              ApiRequest.of("POST", WAITING_BATCH + "/retract", "application/json", drops))) {
        assertThat(connection.send(request).statusCode()).isEqualTo(200);
      }
    }
  }

  private static void assertThreeCopiesWithout(
      String node, int catalogMembers, ClusterStatus status) {
    assertThat(status.partitions()).allSatisfy(group -> assertThat(group.replicas()).hasSize(3));
    assertThat(status.catalog().replicas()).hasSize(catalogMembers);
    assertThat(Stream.concat(Stream.of(status.catalog()), status.partitions().stream()))
        .allSatisfy(group -> {
          assertThat(group.state()).isEqualTo("healthy");
          assertThat(group.replicas()).extracting(Copy::node).doesNotContain(node);
        });
  }
}
