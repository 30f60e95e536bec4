package depot.cluster.partition;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import depot.cluster.FakeNetwork;
import depot.plan.ShardId;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/// Partition 0 is on the first three of four nodes.
class LoadRoomTest {
  private final FakeNetwork network = new FakeNetwork(4, 1);
  private final Set<String> full = ConcurrentHashMap.newKeySet();
  private final AtomicLong nanos = new AtomicLong();
  private final LoadRoom leader =
      Stream.of("n0", "n1", "n2", "n3")
          .map(node ->
              new LoadRoom(
                  network.topologyOf(node),
                  network.peersOf(node),
                  () -> !full.contains(node),
                  nanos::get))
          .toList()
          .getFirst();

  @Test
  void aFollowerThatIsFullStopsNewLoadsUntilItHasRoom() {
    full.add("n2");
    await().until(() -> !leader.onEveryReplicaOf(ShardId.root(0)));

    full.clear();
    await().until(() -> leader.onEveryReplicaOf(ShardId.root(0)));
  }

  @Test
  void aFollowerThatWasFullAndDiedStopsThemOnlyForAWhile() {
    full.add("n2");
    await().until(() -> !leader.onEveryReplicaOf(ShardId.root(0)));
    network.dead.add("n2");
    assertThat(leader.onEveryReplicaOf(ShardId.root(0))).isFalse();

    await()
        .until(() -> {
          nanos.addAndGet(Duration.ofMinutes(1).toNanos());
          return leader.onEveryReplicaOf(ShardId.root(0));
        });
  }

  @Test
  void neitherADeadFollowerNorANodeWithoutAReplicaStopsThem() {
    network.dead.add("n1");
    full.add("n3");

    assertThat(leader.onEveryReplicaOf(ShardId.root(0))).isTrue();
  }
}
