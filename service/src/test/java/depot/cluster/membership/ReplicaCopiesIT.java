package depot.cluster.membership;

import static depot.cluster.TestCluster.depot;
import static depot.cluster.TestCluster.succeed;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import depot.cli.local.ClusterFile;
import depot.cli.local.NodeProcesses;
import depot.cluster.TestCluster;
import depot.cluster.membership.ClusterStatus.Copy;
import depot.cluster.rpc.JsonCodec;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Locale;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/// No operator's command, and no cached map, leaves data with fewer copies than the status claims.
@Execution(ExecutionMode.CONCURRENT)
class ReplicaCopiesIT {
  /// Long enough for a replica to start and for an election, had they been allowed.
  private static final Duration SEVERAL_ELECTIONS = Duration.ofSeconds(5);

  @TempDir Path directory;
  @TempDir Path backups;

  @Test
  void aLossThatWasUndoneDoesNotComeBackWithAnOldDisk() throws IOException {
    try (var cluster = TestCluster.up(directory, 3, 1)) {
      var deliveries = new AcknowledgedBatches(cluster, 1);
      deliveries.saveRound();
      String url = cluster.url("node-01").toString();
      cluster.kill("node-00");
      succeed("admin", "lost", "node-00", "--accept-risk", "--url", url);
      Path map = directory.resolve("node-01/map");
      await().atMost(TestCluster.TIMEOUT).until(() -> savedMapShowsALoss(map));
      cluster.signal("node-01", "STOP");
      ClusterRestartIT.copy(directory.resolve("node-01"), backups.resolve("old"));
      cluster.signal("node-01", "CONT");
      cluster.start("node-00");
      succeed("admin", "activate", "node-00", "--url", url);
      cluster.awaitHealthy();

      // Only node-00 and node-01 get the batch. Then one stops, and the other's disk goes back.
      cluster.kill("node-02");
      deliveries.saveRound();
      cluster.kill("node-00", "node-01");
      cluster.wipe("node-01");
      ClusterRestartIT.copy(backups.resolve("old"), directory.resolve("node-01"));
      // The other cache is as old, so that gossip cannot correct the first.
      Files.write(directory.resolve("node-02/map"), Files.readAllBytes(map));
      cluster.start("node-01", "node-02");
      cluster.awaitStatus(status ->
          assertThat(status.partitions().getFirst().replicas().stream().map(Copy::phase))
              .containsExactlyInAnyOrder("unreachable", "waiting", "waiting"));
      await()
          .during(SEVERAL_ELECTIONS)
          .atMost(SEVERAL_ELECTIONS.multipliedBy(6))
          .until(() -> cluster.status().partitions().getFirst().leader().isEmpty());
      assertThat(depot("admin", "lost", "node-00", "--url", url).err())
          .contains("waiting or down: the catalog, partition 0");

      cluster.start("node-00");
      cluster.awaitHealthy();
      deliveries.assertNothingIsLost();
    }
  }

  @Test
  void aLostNodeStaysOutUntilItIsActivatedThoughTheCatalogNeedsIt() throws IOException {
    try (var cluster = TestCluster.up(directory, 3, 1)) {
      var deliveries = new AcknowledgedBatches(cluster, 1);
      deliveries.saveRound();
      String url = cluster.url("node-01").toString();
      cluster.kill("node-00");
      succeed("admin", "lost", "node-00", "--accept-risk", "--url", url);
      cluster.start("node-00");
      // Its replicas pass the restart gate, and would vote.
      await()
          .atMost(TestCluster.TIMEOUT)
          .ignoreExceptions()
          .untilAsserted(() ->
              assertThat(cluster.send("node-00", "GET", "/metrics", "").body())
                  .contains("depot_replicas{phase=\"following\"} 2"));

      cluster.kill("node-02");
      cluster.awaitStatus(
          status -> assertThat(status.groups()).allMatch(group -> group.leader().isEmpty()));
      await()
          .during(SEVERAL_ELECTIONS)
          .atMost(SEVERAL_ELECTIONS.multipliedBy(6))
          .until(() -> cluster.status().groups().allMatch(group -> group.leader().isEmpty()));

      succeed("admin", "activate", "node-00", "--url", url);
      deliveries.saveRound();
      deliveries.assertNothingIsLost();
    }
  }

  @Test
  void aNodeThatMovesOntoItsPeersMachineIsNoCopyUntilItMovesOn() throws IOException {
    try (var cluster = TestCluster.up(directory, 3, 1)) {
      var deliveries = new AcknowledgedBatches(cluster, 1);
      deliveries.saveRound();
      cluster.kill("node-02");
      cluster.wipe("node-02");

      start(cluster.node("node-02"), Map.of("--machine", "node-00"));
      cluster.awaitStatus(status ->
          assertThat(status.state() + status.nodes().getLast().problem().orElse(""))
              .containsAnyOf("healthy", "has moved from machine"));
      await()
          .during(SEVERAL_ELECTIONS)
          .atMost(SEVERAL_ELECTIONS.multipliedBy(6))
          .until(() ->
              cluster.status().partitions().stream()
                  .flatMap(group -> group.replicas().stream())
                  .filter(copy -> copy.node().equals("node-02"))
                  .allMatch(copy -> copy.phase().equals("absent")));
      cluster.awaitStatus(status -> {
        assertThat(status.catalog().missingCopies()).hasValue(1L);
        assertThat(status.state()).isEqualTo("degraded");
        assertThat(status.partitions().getFirst().missingCopies()).hasValue(1L);
      });

      // The catalog cannot accept these moves before its own members run.
      cluster.killAll();
      cluster
          .nodes()
          .forEach(node -> start(cluster.node(node), Map.of("--machine", "new-" + node)));
      cluster.awaitHealthy();
      deliveries.assertNothingIsLost();
    }
  }

  /// If it cannot reach its successor, its peers tell it.
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aPausedProcessEndsOnceItWakesAndFindsItsNameTaken(boolean successorAnswers)
      throws IOException {
    try (var cluster = TestCluster.up(directory, 4, 1)) {
      var deliveries = new AcknowledgedBatches(cluster, 1);
      deliveries.saveRound();
      // The ports and the directory of node-03 serve for a second node-02.
      succeed("admin", "remove", "node-03", "--url", cluster.url().toString());
      cluster.kill("node-03");
      cluster.wipe("node-03");
      cluster.signal("node-02", "STOP");
      start(cluster.node("node-03"), Map.of("--id", "node-02", "--machine", "node-02"));
      String newUrl = cluster.node("node-03").url();
      cluster.awaitStatus(status -> {
        assertThat(status.state()).isEqualTo("healthy");
        assertThat(status.nodes().getLast().url()).isEqualTo(newUrl);
      });

      if (!successorAnswers) {
        cluster.signal("node-03", "STOP");
      }
      cluster.signal("node-02", "CONT");

      await()
          .atMost(TestCluster.TIMEOUT)
          .until(() -> !NodeProcesses.running(ClusterFile.read(directory)).containsKey("node-02"));
      assertThat(Path.of(cluster.node("node-02").log())).content().contains("so this one stops");
      cluster.signal("node-03", "CONT");
      cluster.awaitHealthy();
      assertThat(cluster.status().nodes().getLast().url()).isEqualTo(newUrl);
      deliveries.assertNothingIsLost();
    }
  }

  @Test
  void aClusterFormsWithoutANodeThatJoinedAndDied() throws IOException {
    try (var cluster = TestCluster.up(directory, 4, 5, "--", "--repair-after", "5")) {
      cluster.killAll();
      for (String node : cluster.nodes()) {
        cluster.wipe(node);
      }
      cluster.nodes().forEach(node -> start(cluster.node(node), Map.of("--nodes", "5")));
      cluster.init();
      cluster.awaitStatus(status -> assertThat(status.nodes()).hasSize(4));
      cluster.kill("node-03");

      cluster.wipe("node-03");
      start(cluster.node("node-03"), Map.of("--nodes", "5", "--id", "fifth", "--machine", "fifth"));

      cluster.awaitStatus(status ->
          assertThat(status.partitions()).hasSize(5).allMatch(it -> it.state().equals("healthy")));
      new AcknowledgedBatches(cluster, 5).saveRound();
    }
  }

  private static boolean savedMapShowsALoss(Path map) throws IOException {
    return Files.exists(map)
        && JsonCodec.decode(Files.readAllBytes(map), JsonNode.class)
            .toString()
            .toLowerCase(Locale.ROOT)
            .contains("\"lost\"");
  }

  private static void start(ClusterFile.Entry node, Map<String, String> changedOptions) {
    var command = new ArrayList<>(node.command());
    changedOptions.forEach((option, value) -> command.set(command.indexOf(option) + 1, value));
    try {
      NodeProcesses.start(
          new ClusterFile.Entry(
              node.id(), node.url(), node.raftPort(), 0, node.dir(), node.log(), command));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
