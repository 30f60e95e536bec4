package depot.cluster.tree;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import depot.cluster.FakeNetwork;
import depot.cluster.catalog.Member;
import depot.cluster.partition.PartitionAccess;
import depot.cluster.rpc.Peers;
import depot.plan.Coverage;
import depot.plan.ShardId;
import depot.query.PartitionSnapshot;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// Every partition has a leader, whose disk is too slow for any pin.
class SlowPinsTest {
  private final AtomicInteger pins = new AtomicInteger();

  @ParameterizedTest
  @ValueSource(ints = {1, 5})
  void probesWriteNothingAndFindThePartitionsUp(int nodes) {
    var network = new FakeNetwork(nodes, 3);
    List<AggregationTree> trees =
        network.members().stream()
            .map(node ->
                new AggregationTree(
                    network.topologyOf(node.id()),
                    network.peersOf(node.id()),
                    new SlowPartitions(),
                    Thread::startVirtualThread,
                    1,
                    AggregationTree.FAN_IN,
                    System::nanoTime))
            .toList();
    AggregationTree planner = trees.getFirst();

    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> {
          planner.doubtReach();
          planner.checkReach();
          return pins.get() > 0 || planner.drops().onlySlow().equals(Set.of(0, 1, 2));
        });

    assertThat(pins).hasValue(0);
    assertThat(planner.reach().isCutOff()).isFalse();
  }

  @Test
  void onePinThatIsLateCutsNoPlannerOff() throws InterruptedException {
    var network = new FakeNetwork(3, 1);
    for (String witness : List.of("n1", "n2")) {
      network.peersOf(witness).serve(CutOffDetector.WITNESS_PIN, (partitions, _) -> partitions);
    }
    var detector =
        new CutOffDetector(
            network.topologyOf("n0"),
            new Peers(
                "n0",
                network.transportOf("n0"),
                id -> network.member(id).map(Member::endpoint),
                () -> {},
                () -> 0),
            new PartitionOutages(),
            (partitions, _) -> pins.incrementAndGet() > 1 ? partitions : Set.of(),
            () -> true);

    detector.check(Set.of(0));

    assertThat(detector.reach().isCutOff()).isFalse();
  }

  private final class SlowPartitions implements PartitionAccess {
    @Override
    public boolean isLed(ShardId shard) {
      return true;
    }

    @Override
    public Optional<Coverage> pin(ShardId shard, Duration timeout) {
      pins.incrementAndGet();
      return Optional.empty();
    }

    @Override
    public <R> Optional<R> read(
        ShardId shard, long version, Function<PartitionSnapshot, R> reader) {
      return Optional.empty();
    }
  }
}
