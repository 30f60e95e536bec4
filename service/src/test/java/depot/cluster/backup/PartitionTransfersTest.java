package depot.cluster.backup;

import static org.assertj.core.api.Assertions.assertThat;

import depot.cluster.FakeNetwork;
import depot.cluster.catalog.ExpectedRevision;
import depot.cluster.catalog.Topology;
import depot.cluster.partition.FakeGroup;
import depot.cluster.partition.Marks;
import depot.cluster.partition.PartitionHost;
import depot.cluster.rpc.Peers;
import depot.geometry.Polygon;
import depot.plan.ShardId;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// Partition 0 is on three nodes, and one of its followers is cut off from its leader.
class PartitionTransfersTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  private final FakeNetwork network = new FakeNetwork(3, 1);
  private final FakeGroup group = new FakeGroup();
  private final MemoryStore store = new MemoryStore();
  private final List<PartitionHost> hosts = new ArrayList<>();
  private final List<PartitionTransfers> transfers = new ArrayList<>();

  @BeforeEach
  void start(@TempDir Path root) throws IOException {

    for (String node : List.of("n0", "n1", "n2")) {
      Topology topology = network.topologyOf(node);
      Peers peers = network.peersOf(node);
      PartitionHost host = group.host(topology, peers, root);
      hosts.add(host);
      transfers.add(new PartitionTransfers("cluster", topology, peers, host, Optional.of(store)));
    }
  }

  @AfterEach
  void stop() throws IOException {
    for (PartitionHost host : hosts) {
      host.close();
      host.release(ShardId.root(0));
    }
  }

  @Test
  void aReplicaThatLacksEntriesIsNotBackedUpThoughItHasThePinnedVersion() throws Exception {
    var pinned = new Marks.Mark(0, 0, 0);
    StoredPartition first =
        transfers.getFirst().upload(Claim.take(store), pinned, Optional.empty());
    cutOff(first.node());

    assertThat(transfers.getFirst().upload(Claim.take(store), pinned, Optional.of(first)).node())
        .isNotEqualTo(first.node());
  }

  @ParameterizedTest
  @ValueSource(strings = {"n0", "n1", "n2"})
  void noReplicaThatIsBehindHidesARemoval(String behind) throws InterruptedException {
    cutOff(behind);
    hosts
        .getFirst()
        .leaders()
        .erase(
            0,
            "e",
            List.of(Polygon.rectangle(1, 1, 2, 2)),
            false,
            new ExpectedRevision(1),
            TIMEOUT);

    assertThat(transfers.getFirst().lastRemoval(ShardId.root(0))).isEqualTo(1);
  }

  private void cutOff(String follower) {
    group.leader = follower.equals("n0") ? "n1" : "n0";
    group.frozen.add(follower);
  }
}
