package depot.cluster.membership;

import static depot.cluster.membership.ReplicaReconcilerTest.fake;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import depot.cluster.FakeNetwork;
import depot.cluster.catalog.CatalogClient;
import depot.cluster.catalog.CatalogMap;
import depot.cluster.catalog.CatalogState;
import depot.cluster.catalog.ClusterConfig;
import depot.cluster.catalog.FenceClient;
import depot.cluster.catalog.MapCache;
import depot.cluster.catalog.MapChange;
import depot.cluster.rpc.GroupId;
import depot.geometry.Space;
import depot.raft.RaftReply;
import depot.raft.Replica;
import depot.raft.ReplicaStatus.Phase;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PartitionFencesTest {
  private static final Duration REPAIR_DELAY = Duration.ofSeconds(10);

  @Test
  void onlyTheCatalogsLogConfirmsThatAPartitionIsUnfounded(@TempDir Path directory) {
    var network = new FakeNetwork(3, 1);
    var found =
        new MapChange.Found("identity", new ClusterConfig(Space.GEO, 1, 3, 3), network.members());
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
            TestNode.hosting(() -> TestNode.leaderless(Phase.WAITING)),
            () -> Optional.of(leader),
            directory);
    state.set(node.state);
    node.state.apply(CatalogState.founding(found));
    var step = new MapChange.PlaceGroups.Step(GroupId.of(0), 0, List.of("n0", "n1", "n2"));
    node.catalog.change(new MapChange.PlaceGroups(List.of(step)), REPAIR_DELAY);
    var stale =
        new MapCache(network.members().get(1), network.transportOf("n1"), directory.resolve("map"));
    stale.adopt(node.cache.map());
    PartitionFences fences = fencesOf(node.cache, node.catalog);

    assertThat(fences.isFounded()).isFalse();
    assertThat(fences.confirmsUnfounded(REPAIR_DELAY.minusSeconds(1))).isFalse();
    assertThat(fences.confirmsUnfounded(REPAIR_DELAY)).isTrue();

    node.catalog.change(new MapChange.Founded(List.of(GroupId.of(0))), REPAIR_DELAY);
    assertThat(fences.isFounded()).isTrue();
    assertThat(fences.confirmsUnfounded(REPAIR_DELAY)).isFalse();
    assertThat(fencesOf(stale, node.catalog).isFounded()).isFalse();
    assertThat(fencesOf(stale, node.catalog).confirmsUnfounded(REPAIR_DELAY)).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"4, false", "5, true"})
  void noGroupSwitchesInAClusterOfFewerThanFive(int nodes, boolean due) {
    var config = new ClusterConfig(Space.GEO, 1, 3, nodes);
    CatalogMap map =
        new MapChange.Found("identity", config, new FakeNetwork(nodes, 1).members()).firstMap();

    assertThat(PartitionFences.switchIsDue(map, GroupId.CATALOG)).isEqualTo(due);
    assertThat(PartitionFences.switchIsDue(map, GroupId.of(0))).isEqualTo(due);
  }

  private static PartitionFences fencesOf(MapCache cache, CatalogClient catalog) {
    return new PartitionFences(
        GroupId.of(0), new FenceClient(catalog), cache, catalog, REPAIR_DELAY, _ -> false);
  }
}
