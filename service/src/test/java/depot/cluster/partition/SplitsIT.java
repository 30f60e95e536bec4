package depot.cluster.partition;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import depot.cli.CommandRun;
import depot.client.BatchAcknowledgment;
import depot.client.ClusterConnection;
import depot.client.PartitionClient;
import depot.cluster.TestCluster;
import depot.cluster.membership.ClusterStatus.Group;
import depot.geometry.Points;
import depot.geometry.Space;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Random;
import java.util.SequencedMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SplitsIT {
  @TempDir private Path directory;

  /// By id. A batch's drops follow from its id and its size.
  private final SequencedMap<String, BatchAcknowledgment> acknowledged = new LinkedHashMap<>();

  @Test
  void aPartitionSplitsByItselfAndEveryIdKeepsItsAnswer() throws IOException {
    try (var cluster = TestCluster.up(directory, 4, 1, "--split-at=64kB");
        ClusterConnection connection = cluster.connect()) {
      var client = new PartitionClient(connection);
      await()
          .atMost(TestCluster.TIMEOUT)
          .pollInterval(Duration.ofMillis(100))
          .until(() -> saveNew(client, 500).shard() > 2);
      // In three parts.
      assertThat(saveNew(client, 140_000).shard()).isPositive();
      assertEveryIdKeepsItsAnswer(cluster, client);

      String inChild = acknowledged.lastEntry().getKey();
      var conflict =
          cluster.send(
              "node-00",
              "PUT",
              "/v1/partitions/0/batches/" + inChild,
              "lat,lon\n1,1\n",
              "Content-Type",
              "text/csv");
      assertThat(conflict.statusCode()).isEqualTo(409);
      assertThat(conflict.body())
          .contains("\"shard\":" + acknowledged.lastEntry().getValue().shard());

      cluster.killAll();
      cluster.upAgain();
      saveNew(client, 10);
      assertEveryIdKeepsItsAnswer(cluster, client);
    }
  }

  @Test
  void anOperatorSplitsAheadAndWritesNeedOneReplicaOfAnAncestor() throws IOException {
    try (var cluster = TestCluster.up(directory, 6, 2);
        ClusterConnection connection = cluster.connect()) {
      var client = new PartitionClient(connection);
      assertThat(saveNew(client, 5)).isEqualTo(new BatchAcknowledgment(0, 1, 5));
      assertThat(
              CommandRun.depot(
                      "admin", "split", "--partition=2", "--leaves=2", "--url", cluster.url())
                  .exits(2)
                  .err())
          .contains("within 0-1");

      cluster.split(0, 3);
      cluster.split(0, 2);

      cluster.awaitStatus(status -> {
        assertThat(status.state()).isEqualTo("healthy");
        assertThat(status.partitions().getFirst().raftGroups())
            .extracting(it -> it.shard().orElseThrow())
            .containsExactly(0, 1, 2, 3, 4, 5, 6);
        assertThat(status.partitions().getFirst().version())
            .as("a batch and three seals")
            .contains(4L);
        assertThat(status.partitions().getLast().shards()).isEmpty();
      });
      for (int i = 0; i < 60; i++) {
        saveNew(client, 5);
      }
      assertThat(acknowledged.values())
          .extracting(BatchAcknowledgment::shard)
          .containsOnly(0, 3, 4, 5, 6);

      List<Group> shards = cluster.status().partitions().getFirst().raftGroups();
      List<String> down = cluster.replicas(0).subList(0, 2);
      cluster.kill(down.toArray(String[]::new));
      Group leaf =
          shards.subList(3, 7).stream()
              .filter(it ->
                  it.replicas().stream().filter(copy -> down.contains(copy.node())).count() < 2)
              .findFirst()
              .orElseThrow();
      String id = idOf(leaf.shard().orElseThrow());
      assertThat(client.save(0, id, drops(id, 5)).shard()).isEqualTo(leaf.shard().orElseThrow());
    }
  }

  /// A new id for one of the four shards on the second level.
  private static String idOf(int leaf) {
    for (int i = 0; ; i++) {
      if (3 + (Batch.hashOf("aimed-" + i).high() >>> 62) == leaf) {
        return "aimed-" + i;
      }
    }
  }

  private BatchAcknowledgment saveNew(PartitionClient client, int size) throws IOException {
    String id = "batch-" + acknowledged.size();
    BatchAcknowledgment answer = client.save(0, id, drops(id, size));
    acknowledged.put(id, answer);
    return answer;
  }

  private void assertEveryIdKeepsItsAnswer(TestCluster cluster, PartitionClient client)
      throws IOException {
    for (var first : acknowledged.entrySet()) {
      assertThat(
              client.save(0, first.getKey(), drops(first.getKey(), (int) first.getValue().drops())))
          .isEqualTo(first.getValue());
    }
    long drops = acknowledged.values().stream().mapToLong(BatchAcknowledgment::drops).sum();
    cluster.awaitStatus(status -> {
      assertThat(status.state()).as("%s", status.problems()).isEqualTo("healthy");
      assertThat(status.partitions())
          .singleElement()
          .satisfies(it -> assertThat(it.drops()).contains(drops));
    });
  }

  private static Points drops(String id, int size) {
    return Points.of(Space.GEO, new Random(id.hashCode()).doubles(2L * size, -60, 60).toArray());
  }
}
