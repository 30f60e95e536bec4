package depot.cluster.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import depot.cluster.FakeNetwork;
import depot.cluster.catalog.CatalogMap;
import depot.cluster.catalog.MapChange;
import depot.cluster.catalog.MapChange.PlaceGroups.Step;
import depot.cluster.catalog.MapChange.SplitShards;
import depot.cluster.catalog.Member;
import depot.cluster.catalog.PartitionWeights;
import depot.cluster.catalog.PlacementPolicy;
import depot.cluster.catalog.TestClusterMaps;
import depot.cluster.rpc.GroupId;
import depot.raft.RaftMember;
import depot.raft.ReplicaStatus;
import depot.raft.ReplicaStatus.Follower;
import depot.raft.ReplicaStatus.Phase;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/// Three nodes, with the catalog and one partition.
class ReadinessTest {
  private final FakeNetwork network = new FakeNetwork(3, 1);
  private final CatalogMap map = TestClusterMaps.formed(network.members(), 1);
  private final List<RaftMember> peers =
      network.members().stream().map(LocalReplicas::peer).toList();
  @TempDir Path directory;

  @Test
  void aNodeThatHasLongHeardFromNoLeaderIsNotReady() {
    var status = new AtomicReference<>(TestNode.leaderless(Phase.FOLLOWING));
    NodeReporter reports = node(1, status::get).reports;

    reports.watchLeaders(0);
    reports.watchLeaders(Duration.ofSeconds(2).toNanos());
    assertThat(reports.problem()).as("during an election").isEmpty();

    reports.watchLeaders(Duration.ofSeconds(30).toNanos());
    assertThat(reports.problem()).get().asString().contains("no leader");

    status.set(status(Phase.FOLLOWING, List.of()));
    assertThat(reports.problem()).isEmpty();
  }

  @Test
  void aChildOfASplitCountsOnlyOnceItIsOpen() {
    TestNode node = node(1, () -> status(Phase.FOLLOWING, List.of()));
    CatalogMap planned = new SplitShards(List.of(new SplitShards.Split(0, 0, 1))).applyTo(map);
    List<Step> children = PlacementPolicy.ofAdded(planned, Set.of(), PartitionWeights.EQUAL);
    CatalogMap placed = new MapChange.PlaceGroups(children).applyTo(planned);

    node.cache.adopt(placed);
    assertThat(node.reports.problem()).isEmpty();

    node.cache.adopt(
        new MapChange.Founded(children.stream().map(Step::group).toList()).applyTo(placed));
    assertThat(node.reports.problem()).contains("partition-100000 has not started");
  }

  @ParameterizedTest
  @CsvSource({"1, 0", "30, 1"})
  void aFollowerThatItsLeaderCannotReachIsNoCopyThoughItLacksNothing(int silence, long missing) {
    List<Follower> followers =
        List.of(
            new Follower(peers.get(1), 0, Duration.ZERO, false),
            new Follower(peers.get(2), 0, Duration.ofSeconds(silence), false));
    Supplier<ReplicaStatus> following = () -> status(Phase.FOLLOWING, List.of());
    Map<String, NodeReport> reports =
        Map.of(
            "n0", node(0, () -> status(Phase.LEADING, followers)).reports.own(),
            "n1", node(1, following).reports.own(),
            "n2", node(2, following).reports.own());

    assertThat(new ReplicaCopies(map, reports).missing(map.assignment(GroupId.of(0)).orElseThrow()))
        .isEqualTo(missing);
  }

  @Test
  void aReplicaHasCaughtUpOnceItHasAppliedAllThatAnyHadWhenFirstAsked() {
    var applied = new AtomicLongArray(new long[] {100, 100, 99});
    List<NodeReporter> nodes =
        IntStream.range(0, 3)
            .mapToObj(i ->
                node(
                        i,
                        () ->
                            new ReplicaStatus(
                                i == 0 ? Phase.LEADING : Phase.FOLLOWING,
                                "",
                                Optional.of(peers.getFirst()),
                                peers,
                                1,
                                applied.get(i),
                                List.of()))
                    .reports)
            .toList();
    Supplier<Map<String, NodeReport>> reports =
        () -> Map.of("n0", nodes.get(0).own(), "n1", nodes.get(1).own(), "n2", nodes.get(2).own());

    var copies = new ReplicaCopies(map, reports.get());
    assertThat(copies.caughtUp(GroupId.CATALOG, "n1")).isTrue();
    assertThat(copies.caughtUp(GroupId.CATALOG, "n2")).as("one entry short").isFalse();

    applied.set(0, 200);
    applied.set(2, 100);
    copies.update(reports.get());
    assertThat(copies.caughtUp(GroupId.CATALOG, "n2")).isTrue();
  }

  @Test
  void theStatusComesInTimeThoughTheCountOfPlansHangs() {
    var _ = node(0, () -> status(Phase.LEADING, List.of()));
    TestNode asked = node(1, () -> status(Phase.FOLLOWING, List.of()));
    var counted = new AtomicBoolean();
    var ended = new CountDownLatch(1);
    PartitionLifecycle hanging =
        ReplicaReconcilerTest.fake(
            PartitionLifecycle.class,
            (_, method, arguments) -> {
              if (method.getName().equals("countPlanCopies")) {
                counted.set(true);
                ended.await();
              }
              return method.invoke(asked.partitions, arguments);
            });

    ClusterStatus status =
        assertTimeoutPreemptively(
            Duration.ofSeconds(15),
            () ->
                new NodeReporter(
                        asked.transport,
                        asked.cache,
                        asked.parts.announcements(),
                        asked.replicas,
                        hanging,
                        directory)
                    .cluster());

    ended.countDown();
    assertThat(counted).isTrue();
    assertThat(status.problems()).anyMatch(it -> it.contains("cannot be counted"));
  }

  @Test
  void theStatusHasTheShardsThatItsNodeLearnsOfMeanwhile() {
    var _ = node(0, () -> status(Phase.LEADING, List.of()));
    TestNode asked = node(1, () -> status(Phase.FOLLOWING, List.of()));
    CatalogMap planned = new SplitShards(List.of(new SplitShards.Split(0, 0, 1))).applyTo(map);
    List<Step> children = PlacementPolicy.ofAdded(planned, Set.of(), PartitionWeights.EQUAL);
    CatalogMap split =
        new MapChange.Founded(children.stream().map(Step::group).toList())
            .applyTo(new MapChange.PlaceGroups(children).applyTo(planned));
    PartitionLifecycle learning =
        ReplicaReconcilerTest.fake(
            PartitionLifecycle.class,
            (_, method, arguments) -> {
              if (method.getName().equals("countPlanCopies")) {
                asked.cache.adopt(split);
                throw new IOException("no plan is counted");
              }
              return method.invoke(asked.partitions, arguments);
            });

    ClusterStatus status =
        new NodeReporter(
                asked.transport,
                asked.cache,
                asked.parts.announcements(),
                asked.replicas,
                learning,
                directory)
            .cluster();

    assertThat(status.partitions().getFirst().raftGroups()).hasSize(3);
  }

  private ReplicaStatus status(Phase phase, List<Follower> followers) {
    return new ReplicaStatus(phase, "", Optional.of(peers.getFirst()), peers, 1, 1, followers);
  }

  private TestNode node(int number, Supplier<ReplicaStatus> status) {
    Member self = network.members().get(number);
    var node =
        new TestNode(network, self, map, TestNode.hosting(status), Optional::empty, directory);
    node.replicas.host(GroupId.CATALOG, peers, node.state);
    node.replicas.host(GroupId.of(0), peers, node.state);
    return node;
  }
}
