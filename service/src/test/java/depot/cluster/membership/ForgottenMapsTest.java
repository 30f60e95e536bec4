package depot.cluster.membership;

import static depot.cluster.membership.ReplicaReconcilerTest.fake;
import static depot.cluster.rpc.GroupId.CATALOG;
import static org.assertj.core.api.Assertions.assertThat;

import depot.cluster.FakeNetwork;
import depot.cluster.catalog.CatalogMap;
import depot.cluster.catalog.CatalogState;
import depot.cluster.catalog.ClusterConfig;
import depot.cluster.catalog.DiskLevel;
import depot.cluster.catalog.MapChange;
import depot.cluster.catalog.MapChange.PlaceGroups;
import depot.cluster.catalog.Member;
import depot.cluster.rpc.GroupId;
import depot.geometry.Space;
import depot.plan.ShardId;
import depot.raft.RaftReply;
import depot.raft.Replica;
import depot.raft.ReplicaStatus.Phase;
import depot.raft.Replication;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// `n0` leads a catalog that has gone back. `n1` returns with a map from the lost entries.
class ForgottenMapsTest {
  private static final List<String> FOUNDERS = List.of("n0", "n1", "n2");

  @TempDir Path directory;
  private final FakeNetwork network = new FakeNetwork(4, 1);
  private final List<Object> lost = new ArrayList<>();
  private final List<Object> setAside = new ArrayList<>();
  private final PartitionLifecycle partitions =
      fake(
          PartitionLifecycle.class,
          (_, method, arguments) ->
              method.getName().equals("recordLoss") && lost.add(arguments[0]));
  private TestNode leader;
  private CatalogMap common;
  private int commands;

  @BeforeEach
  void start() {
    var found =
        new MapChange.Found(
            "identity", new ClusterConfig(Space.GEO, 1, 3, 3), network.members().subList(0, 3));
    Replica replica =
        fake(
            Replica.class,
            (_, method, arguments) ->
                method.getName().equals("submit")
                    ? CompletableFuture.completedFuture(apply((byte[]) arguments[0]))
                    : TestNode.leaderless(Phase.LEADING));
    leader =
        new TestNode(
            network,
            member(0),
            found.firstMap(),
            fake(Replication.class, (_, _, _) -> replica),
            () -> Optional.of(replica),
            directory);
    leader.state.apply(CatalogState.founding(found));
    leader.replicas.host(CATALOG, List.of(), leader.state);
    commit(place(0));
    commit(new MapChange.Founded(List.of(GroupId.of(0))));
    common = leader.cache.map();
  }

  private RaftReply apply(byte[] command) {
    commands++;
    return new RaftReply.Done(leader.state.apply(command));
  }

  /// The catalog is behind the forgotten map, level with it, or has passed it by itself.
  @ParameterizedTest
  @ValueSource(ints = {0, 2, 4})
  void everyNodeEndsWithTheCatalogsMap(int laterChanges) {
    TestNode returning =
        returnWith(new MapChange.Join(member(3)), new MapChange.ReportDisk("n1", DiskLevel.FULL));
    for (int i = 0; i < laterChanges; i++) {
      commit(new MapChange.ReportDisk("n2", i % 2 == 0 ? DiskLevel.FULL : DiskLevel.AMPLE));
    }

    settle(returning);

    assertThat(returning.cache.map().since(0)).isEqualTo(leader.cache.map().since(0));
    assertThat(returning.cache.map().members()).extracting(Member::id).isEqualTo(FOUNDERS);
    assertThat(returning.cache.map().requireNode("n1").disk()).isEqualTo(DiskLevel.AMPLE);
    commit(new MapChange.Join(member(3)));
    assertThat(leader.cache.map().member("n3")).isPresent();
    assertThat(lost).isEmpty();
  }

  @Test
  void aForgottenMapIsNeverConfirmed() {
    TestNode returning = returnWith(new MapChange.PlanPartitions(2));

    assertThat(returning.cache.confirmPartitions()).isFalse();
    new ForgottenMaps(returning.parts, partitions).round();

    assertThat(returning.cache.confirmPartitions()).isTrue();
    assertThat(returning.cache.map().plannedPartitions()).isOne();
  }

  @Test
  void aMapThatIsMerelyOldCostsTheCatalogNothing() {
    TestNode returning = returnWith();
    commit(new MapChange.Join(member(3)));
    int before = commands;

    settle(returning);

    assertThat(commands).isEqualTo(before);
    assertThat(returning.cache.map().since(0)).isEqualTo(leader.cache.map().since(0));
  }

  /// It may see the catalog's map only once the partition has been placed again.
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aForgottenPartitionIsSetAsideAndRecordedAsLost(boolean placedAgain) throws IOException {
    TestNode returning =
        returnWith(
            new MapChange.PlanPartitions(2),
            place(1),
            new MapChange.Founded(List.of(GroupId.of(1))),
            new MapChange.OpenPartitions(2));
    commit(new MapChange.Outrank(returning.cache.map().epoch()));
    if (placedAgain) {
      commit(new MapChange.PlanPartitions(2));
      commit(place(1));
    }

    settle(returning);
    var reconciler =
        new ReplicaReconciler(returning.parts, partitions, returning.reports, Duration.ZERO);
    reconciler.hostAll();
    commit(new MapChange.Join(member(3)));
    returning.cache.exchange(member(0).endpoint());
    reconciler.hostAll();

    assertThat(setAside).containsExactly("partition-1");
    assertThat(lost).containsExactly(ShardId.root(1));
    assertThat(leader.cache.map().plannedPartitions()).isEqualTo(2);
  }

  @Test
  void aPartitionWhoseFoundingAloneIsForgottenKeepsItsReplicas() {
    CatalogMap placed = place(1).applyTo(new MapChange.PlanPartitions(2).applyTo(common));
    CatalogMap forgotten = new MapChange.Founded(List.of(GroupId.of(1))).applyTo(placed);

    CatalogMap outranking = new MapChange.Outrank(forgotten.epoch()).applyTo(placed);

    assertThat(outranking.groupsForgottenSince(forgotten)).isEmpty();
    assertThat(new MapChange.Outrank(forgotten.epoch()).applyTo(outranking)).isSameAs(outranking);
  }

  private TestNode returnWith(MapChange... forgotten) {
    CatalogMap map = common;
    for (MapChange change : forgotten) {
      map = change.applyTo(map);
    }
    Replica idle = fake(Replica.class, (_, _, _) -> TestNode.leaderless(Phase.WAITING));
    Replication replication =
        fake(
            Replication.class,
            (_, method, arguments) ->
                switch (method.getName()) {
                  case "setAside" -> setAside.add(arguments[0]);
                  case "stored" -> List.of();
                  default -> idle;
                });
    return new TestNode(network, member(1), map, replication, Optional::empty, directory);
  }

  private void settle(TestNode returning) {
    List<ForgottenMaps> tasks =
        List.of(
            new ForgottenMaps(leader.parts, partitions),
            new ForgottenMaps(returning.parts, partitions));
    for (int round = 0; round < 2; round++) {
      returning.cache.exchange(member(0).endpoint());
      tasks.forEach(ForgottenMaps::round);
    }
  }

  private void commit(MapChange change) {
    assertThat(leader.catalog.confirmAndRefresh(change, Duration.ofMinutes(1))).isTrue();
  }

  private static MapChange place(int partition) {
    return new PlaceGroups(List.of(new PlaceGroups.Step(GroupId.of(partition), 0, FOUNDERS)));
  }

  private Member member(int number) {
    return network.members().get(number);
  }
}
