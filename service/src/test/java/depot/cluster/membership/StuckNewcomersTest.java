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
import depot.raft.RaftMember;
import depot.raft.RaftReply;
import depot.raft.Replica;
import depot.raft.ReplicaStatus.Phase;
import depot.raft.Replication;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// `n0` leads the catalog. `n3` has been added to three nodes, and replicas are moving to it.
class StuckNewcomersTest {
  private static final Duration REPAIR_DELAY = Duration.ofMinutes(1);
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  private final FakeNetwork network = new FakeNetwork(4, 4);
  private final AtomicLong nanos = new AtomicLong();
  private final AtomicBoolean portOpen = new AtomicBoolean();
  private Runnable duringCall = () -> {};
  private TestNode n0;
  private StuckNewcomers stuck;
  private PlacementDriver driver;

  @BeforeEach
  void addANode(@TempDir Path directory) {
    List<Member> founders = network.members().subList(0, 3);
    var found = new MapChange.Found("identity", new ClusterConfig(Space.GEO, 4, 3, 3), founders);
    Replica leader =
        fake(
            Replica.class,
            (_, method, arguments) ->
                method.getName().equals("submit")
                    ? CompletableFuture.completedFuture(
                        new RaftReply.Done(n0.state.apply((byte[]) arguments[0])))
                    : TestNode.leaderless(Phase.LEADING));
    Replication replication =
        fake(
            Replication.class,
            (_, method, arguments) ->
                method.getName().equals("answers")
                    ? !((RaftMember) arguments[0]).id().equals("n3") || callN3()
                    : leader);
    CatalogMap first = found.firstMap();
    n0 =
        new TestNode(
            network, founders.getFirst(), first, replication, () -> Optional.of(leader), directory);
    Member added = network.members().getLast();
    for (Member other : network.members().subList(1, 4)) {
      var _ = new TestNode(network, other, first, replication, Optional::empty, directory);
    }
    n0.state.apply(CatalogState.founding(found));
    n0.replicas.host(GroupId.CATALOG, List.of(), n0.state);
    stuck = new StuckNewcomers(n0.cache, n0.replicas, n0.reports, REPAIR_DELAY, nanos::get);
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
    driver.place();
    n0.catalog.change(
        new MapChange.Founded(List.of(GroupId.of(0), GroupId.of(1), GroupId.of(2), GroupId.of(3))),
        TIMEOUT);
    n0.catalog.change(new MapChange.Join(added), TIMEOUT);
    driver.place();
    assertThat(movesToN3()).isPositive();
  }

  private boolean callN3() {
    duringCall.run();
    return portOpen.get();
  }

  /// The port drops packets, so each call lasts until its timeout.
  @Test
  void aVerdictWaitsForNoCallBeyondTheRepairDelay() {
    var callsBeforeVerdict = new AtomicInteger();
    duringCall =
        () -> {
          callsBeforeVerdict.addAndGet(stuck.nodes().isEmpty() ? 1 : 0);
          nanos.addAndGet(REPAIR_DELAY.toNanos() * 2 / 3);
        };

    for (int round = 0; round < 3; round++) {
      stuck.review();
    }

    assertThat(stuck.nodes()).containsExactly("n3");
    assertThat(callsBeforeVerdict).hasValue(2);
  }

  @Test
  void movesToANodeWhoseReplicasStaySilentAreCalledOffUntilItAnswers() {
    roundsFor(REPAIR_DELAY.dividedBy(2));
    assertThat(movesToN3()).isPositive();

    roundsFor(REPAIR_DELAY.multipliedBy(3));
    assertThat(movesToN3()).isZero();
    assertThat(problems()).anyMatch(problem -> problem.startsWith("moves to [n3] were stuck"));

    portOpen.set(true);
    roundsFor(Duration.ofSeconds(10));
    assertThat(movesToN3()).isPositive();
    assertThat(problems()).noneMatch(problem -> problem.contains("stuck"));
  }

  @Test
  void aSlowMoveGoesOnWhileItsNewcomerAnswers() {
    portOpen.set(true);

    roundsFor(REPAIR_DELAY.multipliedBy(3));

    assertThat(stuck.nodes()).isEmpty();
    assertThat(movesToN3()).isPositive();
  }

  @Test
  void movesToANodeThatOnlyTheirGroupCannotReachAreCalledOff(@TempDir Path directory) {
    portOpen.set(true);
    GroupId group = n0.cache.map().assignmentsOf("n3").getFirst().group();
    Replica leading = fake(Replica.class, (_, _, _) -> TestNode.leaderless(Phase.LEADING));
    Replication cutOff =
        fake(
            Replication.class,
            (_, method, _) -> method.getName().equals("answers") ? false : leading);
    var n1 =
        new TestNode(
            network, network.members().get(1), n0.cache.map(), cutOff, Optional::empty, directory);
    n1.replicas.host(group, List.of(), n1.state);
    var ofN1 = new StuckNewcomers(n1.cache, n1.replicas, n1.reports, REPAIR_DELAY, nanos::get);

    for (int round = 0; round < 3; round++) {
      ofN1.review();
      roundsFor(REPAIR_DELAY.dividedBy(2));
    }

    assertThat(movesToN3()).isZero();
    assertThat(problems()).anyMatch(problem -> problem.startsWith("moves to [n3] were stuck"));
  }

  private void roundsFor(Duration time) {
    Duration step = Duration.ofSeconds(10);
    for (long round = 0; round < time.dividedBy(step); round++) {
      nanos.addAndGet(step.toNanos());
      stuck.review();
      driver.place();
    }
  }

  private int movesToN3() {
    return n0.cache.map().assignmentsOf("n3").size();
  }

  private List<String> problems() {
    CatalogMap map = n0.cache.map();
    var copies = new ReplicaCopies(map, Map.of("n0", n0.reports.own()));
    return ClusterStatus.of(
            map,
            copies,
            Optional.empty(),
            ClusterStatus.Records.NOTHING_FOUND,
            Optional.empty(),
            n0.transport::url)
        .problems();
  }
}
