package depot.cluster.membership;

import static depot.cluster.membership.ReplicaReconcilerTest.fake;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import depot.cluster.FakeNetwork;
import depot.cluster.catalog.CatalogState;
import depot.cluster.catalog.ClusterConfig;
import depot.cluster.catalog.DiskLevel;
import depot.cluster.catalog.MapChange;
import depot.cluster.catalog.Member;
import depot.cluster.rpc.GroupId;
import depot.geometry.Space;
import depot.raft.RaftReply;
import depot.raft.Replica;
import depot.raft.ReplicaStatus.Phase;
import depot.raft.Replication;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeRegistrationTest {
  private static final Duration REPAIR_DELAY = Duration.ofSeconds(10);

  @TempDir Path directory;

  @Test
  void aNodeWhoseReplicaStaysFailedAsksToBeReplaced() {
    assertThat(asksToBeReplaced(Phase.FAILED, Phase.WAITING)).isTrue();
  }

  /// As on a full disk, where the start succeeds and the first write does not.
  @Test
  void aNodeWhoseReplicaStartsAndFailsInTurnAsksToBeReplaced() {
    assertThat(asksToBeReplaced(Phase.FAILED, Phase.FAILED, Phase.FOLLOWING)).isTrue();
  }

  @Test
  void failuresWithLongRunsBetweenThemAreNoReasonToBeReplaced() {
    assertThat(awayInEachSecond(second -> second % 15 < 2 ? Phase.FAILED : Phase.FOLLOWING))
        .containsOnly(false);
  }

  @Test
  void aNodeJoinsAgainAtOnceIfItsReplicaStartsAfterOneLongFailure() {
    List<Boolean> away = awayInEachSecond(second -> second < 30 ? Phase.FAILED : Phase.FOLLOWING);

    assertThat(away.indexOf(true)).isEqualTo(11);
    assertThat(away.lastIndexOf(true)).isEqualTo(29);
  }

  @Test
  void afterShortRunsANodeStaysAwayUntilItsReplicaHasRunForAWhile() {
    List<Boolean> away =
        awayInEachSecond(second -> second < 30 && second % 3 > 0 ? Phase.FAILED : Phase.FOLLOWING);

    assertThat(away.subList(13, 41)).containsOnly(true);
    assertThat(away.subList(41, away.size())).containsOnly(false);
  }

  @Test
  void nodesThatHaveExchangedMachinesAreAllAdmitted() {
    var cluster = new MovedNodes("m1", "m2", "m0");

    cluster.checkAll();

    assertThat(cluster.labels()).containsExactly("m1", "m2", "m0");
  }

  @Test
  void twoNodesOnOneMachineAreNeverBothAdmitted() {
    var cluster = new MovedNodes("m1", "m0", "m0");

    cluster.checkAll();

    assertThat(cluster.labels()).containsExactly("m1", "m0", "moving-to-m0");
    assertThat(cluster.nodes.getLast().reports.formerMachine()).isPresent();
  }

  /// Its replicas would otherwise never be moved elsewhere.
  @Test
  void aNodeOnItsPeersMachineStaysAwayOnceItIsReported() {
    var cluster = new MovedNodes("m0", "m1", "m0");
    cluster.checkAll();
    TestNode first = cluster.nodes.getFirst();
    long epoch = first.cache.map().requireNode("n2").epoch();
    first.catalog.change(new MapChange.MarkAway("n2", epoch), Duration.ofMinutes(1));

    cluster.checkAll();

    assertThat(first.cache.map().requireNode("n2").away()).isTrue();
  }

  /// It may run a replica there, and then no leader reports it.
  @Test
  void aNodeThatStaysOnItsPeersMachineAsksToBeReplaced() {
    TestNode node = new MovedNodes("m1", "m1", "m2").nodes.getFirst();
    var second = new AtomicInteger();
    var registration =
        new NodeRegistration(
            node.cache,
            node.catalog,
            node.replicas,
            () -> DiskLevel.AMPLE,
            REPAIR_DELAY,
            () -> Duration.ofSeconds(second.get()).toNanos());
    var away = new ArrayList<Boolean>();
    for (; second.get() < 30; second.incrementAndGet()) {
      registration.check();
      away.add(node.cache.map().requireNode("n0").away());
    }

    assertThat(away.subList(0, 11)).containsOnly(false);
    assertThat(away.subList(11, 30)).containsOnly(true);
  }

  /// The three members of a catalog, which were on `m0`, `m1` and `m2`. The first leads.
  private final class MovedNodes {
    final List<TestNode> nodes = new ArrayList<>();

    MovedNodes(String... machines) {
      var network = new FakeNetwork(3, 1);
      var found =
          new MapChange.Found("identity", new ClusterConfig(Space.GEO, 1, 3, 3), network.members());
      Replica leader = leader(() -> nodes.getFirst().state);
      for (Member old : network.members()) {
        String machine = machines[nodes.size()];
        Optional<Replica> local = nodes.isEmpty() ? Optional.of(leader) : Optional.empty();
        nodes.add(
            new TestNode(
                network,
                new Member(old.id(), old.host(), 1, 2, machine, old.roles(), old.homes()),
                found.firstMap(),
                TestNode.hosting(() -> TestNode.leaderless(Phase.FOLLOWING)),
                () -> local,
                directory));
      }
      nodes.getFirst().state.apply(CatalogState.founding(found));
    }

    void checkAll() {
      for (int round = 0; round < 3; round++) {
        for (TestNode node : nodes) {
          new NodeRegistration(
                  node.cache,
                  node.catalog,
                  node.replicas,
                  () -> DiskLevel.AMPLE,
                  REPAIR_DELAY,
                  () -> 0)
              .check();
        }
      }
    }

    List<String> labels() {
      return nodes.getFirst().cache.map().members().stream().map(Member::machine).toList();
    }
  }

  private static Replica leader(Supplier<CatalogState> state) {
    return fake(
        Replica.class,
        (_, method, arguments) ->
            method.getName().equals("submit")
                ? CompletableFuture.completedFuture(
                    new RaftReply.Done(state.get().apply((byte[]) arguments[0])))
                : TestNode.leaderless(Phase.LEADING));
  }

  /// @param cycle the replica's phase in each second, over and over
  private boolean asksToBeReplaced(Phase... cycle) {
    return awayInEachSecond(second -> cycle[second % cycle.length]).getLast();
  }

  private List<Boolean> awayInEachSecond(IntFunction<Phase> phaseInSecond) {
    var network = new FakeNetwork(3, 1);
    var found =
        new MapChange.Found("identity", new ClusterConfig(Space.GEO, 1, 3, 3), network.members());
    var state = new AtomicReference<CatalogState>();
    Replica leader = leader(() -> requireNonNull(state.get()));
    var second = new AtomicInteger();
    Replication replication =
        TestNode.hosting(() -> TestNode.leaderless(phaseInSecond.apply(second.get())));
    var node =
        new TestNode(
            network,
            network.members().getFirst(),
            found.firstMap(),
            replication,
            () -> Optional.of(leader),
            directory);
    state.set(node.state);
    node.state.apply(CatalogState.founding(found));
    node.replicas.host(GroupId.of(0), List.of(), node.state);
    var registration =
        new NodeRegistration(
            node.cache,
            node.catalog,
            node.replicas,
            () -> DiskLevel.AMPLE,
            REPAIR_DELAY,
            () -> Duration.ofSeconds(second.get()).toNanos());
    var away = new ArrayList<Boolean>();
    for (; second.get() < 10 * REPAIR_DELAY.toSeconds(); second.incrementAndGet()) {
      registration.check();
      away.add(node.cache.map().requireNode("n0").away());
    }
    return away;
  }
}
