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
import depot.cluster.catalog.Member;
import depot.cluster.rpc.GroupId;
import depot.geometry.Space;
import depot.raft.RaftReply;
import depot.raft.Replica;
import depot.raft.ReplicaStatus.Phase;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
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
  @CsvSource({"FOLLOWING, false", "WAITING, false", "FAILED, true"})
  void aLastCopyIsRebuiltEarlyOnlyIfOthersMissItsPeersToo(
      Phase ofPeers, boolean rebuilds, @TempDir Path directory) {
    var network = new FakeNetwork(8, 1);
    var found =
        new MapChange.Found(
            "identity", new ClusterConfig(Space.GEO, 1, 3, 3), network.members().subList(0, 3));
    CatalogMap map = found.firstMap();
    for (Member member : network.members()) {
      map = new MapChange.Join(member).applyTo(map);
    }
    var group = GroupId.of(0);
    var step = new MapChange.PlaceGroups.Step(group, 0, List.of("n5", "n6", "n7"));
    map = new MapChange.PlaceGroups(List.of(step)).applyTo(map);
    var nodes = new ArrayList<TestNode>();
    var starved = new AtomicBoolean();
    var opinions = new ArrayList<SecondOpinion>();
    for (Member member : network.members()) {
      var node =
          new TestNode(
              network,
              member,
              map,
              TestNode.hosting(() -> TestNode.leaderless(ofPeers)),
              Optional::empty,
              directory);
      node.replicas.host(group, List.of(), node.state);
      nodes.add(node);
      opinions.add(new SecondOpinion(node.transport, node.cache, starved::get));
    }
    TestNode survivor = nodes.getLast();
    var fences =
        new PartitionFences(
            group,
            new FenceClient(survivor.catalog),
            survivor.cache,
            survivor.catalog,
            opinions.getLast(),
            REPAIR_DELAY,
            _ -> false);

    var _ = fences.membersToRebuildWith(List.of("n5", "n6"), REPAIR_DELAY.dividedBy(2));

    assertThat(network.sent.stream().anyMatch(call -> call.method().equals("catalog.submit")))
        .isEqualTo(rebuilds);
    network.dead.add("n5");
    assertThat(opinions.getLast().confirmsSilent("n5")).isTrue();
    assertThat(opinions.getLast().confirmsSilent("n6")).isFalse();
    network.paused.add("n6");
    assertThat(opinions.getLast().confirmsSilent("n6")).isTrue();
    starved.set(true);
    assertThat(opinions.getLast().confirmsSilent("n5")).isTrue();
    assertThat(opinions.getLast().confirmsSilent("n6")).as("it holds its port").isFalse();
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
        GroupId.of(0),
        new FenceClient(catalog),
        cache,
        catalog,
        new SecondOpinion(new FakeNetwork(1, 1).transportOf("n0"), cache),
        REPAIR_DELAY,
        _ -> false);
  }
}
