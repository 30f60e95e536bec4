package depot.cluster.membership;

import static depot.cluster.membership.ReplicaReconcilerTest.fake;
import static org.assertj.core.api.Assertions.assertThat;

import depot.KnownBug;
import depot.cluster.FakeNetwork;
import depot.cluster.catalog.CatalogMap;
import depot.cluster.catalog.CatalogState;
import depot.cluster.catalog.ClusterConfig;
import depot.cluster.catalog.DiskLevel;
import depot.cluster.catalog.GroupAssignment;
import depot.cluster.catalog.MapChange;
import depot.cluster.catalog.Member;
import depot.geometry.Space;
import depot.raft.RaftReply;
import depot.raft.Replica;
import depot.raft.ReplicaStatus.Phase;
import depot.raft.Replication;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// `n0` moves to another machine, and comes back with the map from before that.
class ReturnToFormerMachineTest {
  private final List<Member> members = new FakeNetwork(3, 1).members();
  private final String former = members.getFirst().machine();
  private final MapChange.Found found =
      new MapChange.Found("identity", new ClusterConfig(Space.GEO, 1, 3, 3), members);
  private final List<CatalogMap> committed = new ArrayList<>();
  private final CatalogState state = new CatalogState(Map.of(), committed::add);
  private final Replica leader =
      fake(
          Replica.class,
          (_, method, arguments) ->
              method.getName().equals("submit")
                  ? CompletableFuture.completedFuture(
                      new RaftReply.Done(state.apply((byte[]) arguments[0])))
                  : TestNode.leaderless(Phase.LEADING));
  private CatalogMap beforeMove = found.firstMap();

  @TempDir Path directory;

  @BeforeEach
  void moveAndDieBeforeTheNewMapArrives() {
    state.apply(CatalogState.founding(found));
    var step = new MapChange.PlaceGroups.Step(0, 0, List.of("n0", "n1", "n2"));
    start(former, directory)
        .catalog
        .change(new MapChange.PlaceGroups(List.of(step)), Duration.ofMinutes(1));
    beforeMove = committed.getLast();
    register(start("other", directory));
    assertThat(committed.getLast().requireNode("n0").member().machine()).isEqualTo("other");
  }

  @Test
  void itStartsNoPartitionBesideAPeerThatTookItsMachine() throws IOException {
    TestNode node = start(former, directory);
    node.catalog.change(new MapChange.Join(on(members.get(1), former)), Duration.ofMinutes(1));

    assertThat(hosted(node)).doesNotContain(0);
    register(node);
    assertThat(hosted(node)).doesNotContain(0);
  }

  /// The catalog could otherwise wait for itself.
  @Test
  void itsPartitionsStartOnceTheCatalogAcceptsItAndThenNeedNoCatalog() throws IOException {
    TestNode node = start(former, directory);
    assertThat(hosted(node)).containsExactly(GroupAssignment.CATALOG);

    register(node);

    assertThat(hosted(node)).contains(0);
    assertThat(hosted(start(former, directory))).contains(0);
  }

  /// [LostNodes] would take it for a node that holds none.
  @Test
  void itsReportSaysThatItHasYetToStartThem() throws IOException {
    TestNode node = start(former, directory);
    assertThat(hosted(node)).doesNotContain(0);
    assertThat(node.reports.own().starting()).isPresent();

    register(node);

    assertThat(hosted(node)).contains(0);
    assertThat(node.reports.own().starting()).isEmpty();
  }

  @Test
  void aMoveEndsOnlyOnceTheSavedMapShowsIt() throws IOException {
    TestNode node = start("other", directory);
    node.cache.adopt(committed.getLast());
    register(node);

    assertThat(hosted(node)).contains(0);
    TestNode back = start(former, directory);
    assertThat(back.cache.isMoving()).isFalse();
    assertThat(hosted(back)).doesNotContain(0);
  }

  @Test
  void norDoesADiskFromBeforeTheMoveStartOne() throws IOException {
    TestNode node = start(former, Files.createDirectory(directory.resolve("old-copy")));
    node.catalog.change(new MapChange.Join(on(members.get(1), former)), Duration.ofMinutes(1));
    List<Integer> hosted = hosted(node);

    KnownBug.expectFailure("TO9", "not to contain", () -> assertThat(hosted).doesNotContain(0));
  }

  /// It hears of no map that shows the move.
  private TestNode start(String machine, Path disk) {
    Replica replica = fake(Replica.class, (_, _, _) -> TestNode.leaderless(Phase.WAITING));
    Replication replication =
        fake(
            Replication.class,
            (_, method, _) -> method.getName().equals("stored") ? List.of() : replica);
    return new TestNode(
        new FakeNetwork(3, 1),
        on(members.getFirst(), machine),
        beforeMove,
        replication,
        () -> Optional.of(leader),
        disk);
  }

  private static Member on(Member old, String machine) {
    return new Member(
        old.id(), old.host(), old.port(), old.replicationPort(), machine, old.roles(), old.homes());
  }

  private static void register(TestNode node) {
    new NodeRegistration(
            node.cache, node.catalog, node.replicas, () -> DiskLevel.AMPLE, Duration.ZERO, () -> 0)
        .check();
  }

  private static List<Integer> hosted(TestNode node) throws IOException {
    var groups = new ArrayList<Integer>();
    PartitionLifecycle partitions =
        fake(PartitionLifecycle.class, (_, _, arguments) -> groups.add((Integer) arguments[0]));
    new ReplicaReconciler(node.parts, partitions, node.reports, Duration.ZERO).hostAll();
    groups.addAll(node.replicas.all().keySet());
    return groups;
  }
}
