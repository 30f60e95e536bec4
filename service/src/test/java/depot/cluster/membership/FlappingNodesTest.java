package depot.cluster.membership;

import static depot.cluster.membership.ReplicaReconcilerTest.fake;
import static org.assertj.core.api.Assertions.assertThat;

import depot.cluster.FakeNetwork;
import depot.cluster.catalog.CatalogMap;
import depot.cluster.catalog.CatalogState;
import depot.cluster.catalog.ClusterConfig;
import depot.cluster.catalog.MapChange;
import depot.cluster.catalog.Member;
import depot.cluster.catalog.PartitionWeights;
import depot.cluster.rpc.GroupId;
import depot.geometry.Space;
import depot.raft.RaftReply;
import depot.raft.Replica;
import depot.raft.ReplicaStatus.Phase;
import depot.raft.Replication;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// `n0` leads the catalog of four nodes. `n3` fails and returns, and no move ever ends.
class FlappingNodesTest {
  private static final Duration REPAIR_DELAY = Duration.ofMinutes(1);
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  private final FakeNetwork network = new FakeNetwork(4, 4);
  private final AtomicLong nanos = new AtomicLong();
  private TestNode n0;
  private PlacementDriver driver;

  @BeforeEach
  void formACluster(@TempDir Path directory) {
    List<Member> founders = network.members().subList(0, 3);
    var found = new MapChange.Found("identity", new ClusterConfig(Space.GEO, 4, 3, 4), founders);
    Replica leader =
        fake(
            Replica.class,
            (_, method, arguments) ->
                method.getName().equals("submit")
                    ? CompletableFuture.completedFuture(
                        new RaftReply.Done(n0.state.apply((byte[]) arguments[0])))
                    : TestNode.leaderless(Phase.LEADING));
    Replication replication = fake(Replication.class, (_, _, _) -> leader);
    CatalogMap first = found.firstMap();
    n0 =
        new TestNode(
            network, founders.getFirst(), first, replication, () -> Optional.of(leader), directory);
    for (Member other : network.members().subList(1, 4)) {
      var _ = new TestNode(network, other, first, replication, Optional::empty, directory);
    }
    n0.state.apply(CatalogState.founding(found));
    n0.replicas.host(GroupId.CATALOG, List.of(), n0.state);
    var stuck = new StuckNewcomers(n0.cache, n0.replicas, n0.reports, REPAIR_DELAY, nanos::get);
    driver =
        new PlacementDriver(
            n0.cache,
            n0.catalog,
            n0.replicas,
            n0.reports,
            stuck,
            _ -> PartitionWeights.EQUAL,
            REPAIR_DELAY,
            REPAIR_DELAY,
            nanos::get);
    commitAndPlace(new MapChange.Join(network.members().getLast()));
    commitAndPlace(
        new MapChange.Founded(List.of(GroupId.of(0), GroupId.of(1), GroupId.of(2), GroupId.of(3))));
  }

  @Test
  void aSecondReturnSoonAfterTheFirstCallsOffNoRepair() {
    failAndReturn();
    assertThat(movesFromN3()).isZero();

    nanos.addAndGet(REPAIR_DELAY.multipliedBy(2).toNanos());
    failAndReturn();

    assertThat(movesFromN3()).isPositive();
  }

  @Test
  void aReturnLongAfterTheFirstCallsOffTheRepairsAgain() {
    failAndReturn();

    nanos.addAndGet(REPAIR_DELAY.multipliedBy(FlappingNodes.MEMORY_REPAIR_DELAYS + 1).toNanos());
    failAndReturn();

    assertThat(movesFromN3()).isZero();
  }

  private void failAndReturn() {
    commitAndPlace(new MapChange.MarkAway("n3", n0.cache.map().requireNode("n3").epoch()));
    assertThat(movesFromN3()).isPositive();
    commitAndPlace(new MapChange.Join(network.members().getLast()));
  }

  private void commitAndPlace(MapChange change) {
    n0.catalog.change(change, TIMEOUT);
    driver.place();
  }

  private long movesFromN3() {
    return n0.cache.map().assignments().stream().filter(it -> it.leaving().contains("n3")).count();
  }
}
