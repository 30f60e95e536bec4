package depot.cluster.membership;

import static depot.cluster.membership.ReplicaReconcilerTest.fake;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import depot.cluster.FakeNetwork;
import depot.cluster.catalog.CatalogState;
import depot.cluster.catalog.ClusterConfig;
import depot.cluster.catalog.FenceClient;
import depot.cluster.catalog.FormatLevels;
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
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UpgradeWhileFormingTest {
  private static final Duration DELAY = Duration.ofMinutes(1);

  /// A leader of the earlier release may have taken batches, and stopped before it reported the
  /// founding.
  @ParameterizedTest
  @ValueSource(ints = {FormatLevels.REMOVALS, FormatLevels.STRICT_ENTRIES})
  void aPartitionThatAnEarlierReleasePlacedIsNeverTakenForUnused(
      int level, @TempDir Path directory) {
    var network = new FakeNetwork(3, 1);
    List<Member> old = network.members().stream().map(it -> earlier(it, level)).toList();
    var found = new MapChange.Found("identity", new ClusterConfig(Space.GEO, 1, 3, 3), old);
    var state = new AtomicReference<CatalogState>();
    Replica leader =
        fake(
            Replica.class,
            (_, method, arguments) ->
                method.getName().equals("submit")
                    ? CompletableFuture.completedFuture(
                        new RaftReply.Done(
                            requireNonNull(state.get()).apply((byte[]) arguments[0])))
                    : TestNode.leaderless(Phase.LEADING));
    var node =
        new TestNode(
            network,
            network.members().getFirst(),
            found.firstMap(),
            fake(Replication.class, (_, _, _) -> leader),
            () -> Optional.of(leader),
            directory);
    state.set(node.state);
    node.state.apply(CatalogState.founding(found));
    node.replicas.host(GroupId.CATALOG, List.of(), node.state);
    var stuck = new StuckNewcomers(node.cache, node.replicas, node.reports, DELAY, () -> 0);
    var driver =
        new PlacementDriver(
            node.cache,
            node.catalog,
            node.replicas,
            node.reports,
            stuck,
            _ -> PartitionWeights.EQUAL,
            DELAY,
            DELAY,
            () -> 0);
    var fences =
        new PartitionFences(
            GroupId.of(0),
            new FenceClient(node.catalog),
            node.cache,
            node.catalog,
            new SecondOpinion(node.transport, node.cache),
            DELAY,
            _ -> false);
    var step = new MapChange.PlaceGroups.Step(GroupId.of(0), 0, List.of("n0", "n1", "n2"));
    node.catalog.change(new MapChange.PlaceGroups(List.of(step)), DELAY);

    network.members().forEach(member -> node.catalog.change(new MapChange.Join(member), DELAY));
    driver.place();
    assertThat(fences.confirmsUnfounded(DELAY)).isFalse();
    assertThat(node.cache.map().formatLevel()).isEqualTo(FormatLevels.STRICT_ENTRIES);
    assertThat(node.reports.problem().orElseThrow()).contains("format level 3", "admin lost");
    node.catalog.change(new MapChange.RaiseFormatLevel(FormatLevels.FULLER_RECORDS), DELAY);
    assertThat(fences.confirmsUnfounded(DELAY)).isFalse();

    node.catalog.change(new MapChange.Founded(List.of(GroupId.of(0))), DELAY);
    driver.place();
    assertThat(node.cache.map().formatLevel()).isEqualTo(FormatLevels.supported().newest());
  }

  static Member earlier(Member now, int level) {
    return new Member(
        now.id(),
        now.host(),
        now.port(),
        now.replicationPort(),
        now.machine(),
        now.zone(),
        now.roles(),
        now.homes(),
        new FormatLevels(FormatLevels.FIRST, level));
  }
}
