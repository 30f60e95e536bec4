package depot.cluster.membership;

import static depot.cluster.membership.ReplicaReconcilerTest.fake;
import static depot.raft.TestGroup.eventually;
import static depot.raft.TestGroup.holdsThroughout;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import depot.cluster.FakeNetwork;
import depot.cluster.catalog.CatalogClient;
import depot.cluster.catalog.CatalogMap;
import depot.cluster.catalog.CatalogState;
import depot.cluster.catalog.ClusterConfig;
import depot.cluster.catalog.MapCache;
import depot.cluster.catalog.MapChange;
import depot.cluster.catalog.Member;
import depot.cluster.catalog.NodeRole;
import depot.cluster.catalog.NodeState;
import depot.cluster.rpc.GroupId;
import depot.cluster.rpc.Peers;
import depot.geometry.Space;
import depot.raft.RaftMember;
import depot.raft.RaftReply;
import depot.raft.Replica;
import depot.raft.ReplicaStatus.Phase;
import depot.raft.Replication;
import depot.raft.TestGroup;
import depot.raft.TestGroup.Node;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/// D has replaced c in Raft, and the move was called off, so the map has a, b and c. After some
/// writes, b is gone for good and a has an old disk. Only d knows of the move, and has the writes.
@Execution(ExecutionMode.CONCURRENT)
class ForgottenNewcomerTest {
  private final FakeNetwork network = new FakeNetwork(0, 1);
  private @TempDir Path directory;
  private CatalogState catalog;
  private volatile CatalogMap map;
  private TestGroup group;
  private Node a, c, d;

  @BeforeEach
  void forgetTheNewcomer() throws Exception {
    group = new TestGroup(directory, 3, 4);
    a = group.node("a");
    c = group.node("c");
    d = group.node("d");
    Node b = group.node("b");
    group.assertNothingLost(List.of(a, b, c));
    c.stop();
    Callable<Path> rollBack = a.backUp();
    d.start();
    group.changeMembers(a, b, d);
    group.assertNothingLost(List.of(a, b, d));
    group.stopAll();
    rollBack.call();
    startCatalogWith(List.of("a", "b", "c"));
  }

  private void startCatalogWith(List<String> replicas) {
    catalog = new CatalogState(Map.of(), next -> map = next);
    List<Member> founders = Stream.of("a", "b", "c").map(ForgottenNewcomerTest::member).toList();
    var config = new ClusterConfig(Space.GEO, 1, 3, 3);
    var founding = new MapChange.Found("identity", config, founders);
    map = founding.firstMap();
    catalog.apply(CatalogState.founding(founding));
    var step = new MapChange.PlaceGroups.Step(GroupId.of(0), 0, replicas);
    change(new MapChange.Join(member("d")));
    change(new MapChange.PlaceGroups(List.of(step)));
  }

  @AfterEach
  void stop() throws IOException {
    group.close();
  }

  @Test
  void theOperatorsCommandFindsIt() throws Exception {
    List<LostNodes> nodes = List.of(start("a"), start("c"), start("d"));

    assertNothingLostAfter(() -> nodes.getFirst().announce("b"));
  }

  @Test
  void soDoesANodeThatLearnsOfTheLossFromTheCatalog() throws Exception {
    change(MapChange.SetNodeState.on(map, "b", NodeState.LOST));
    List<LostNodes> nodes = List.of(start("a"), start("c"), start("d"));

    assertNothingLostAfter(() -> nodes.forEach(LostNodes::confirmWithCatalog));
  }

  @Test
  void oneThatIsDownIsAwaited() throws Exception {
    List<LostNodes> nodes = List.of(start("a"), start("c"));

    assertWaitsForD(nodes.getFirst());

    start("d");
    assertNothingLostAfter(() -> nodes.getFirst().announce("b"));
  }

  /// No map that is left has heard of d, so nothing shows that it exists.
  @Test
  void oneThatNoMapKnowsOfIsNotAwaited() throws Exception {
    List<Member> founders = Stream.of("a", "b", "c").map(ForgottenNewcomerTest::member).toList();
    var founding = new MapChange.Found("identity", new ClusterConfig(Space.GEO, 1, 3, 3), founders);
    catalog = new CatalogState(Map.of(), next -> map = next);
    map = founding.firstMap();
    catalog.apply(CatalogState.founding(founding));
    var step = new MapChange.PlaceGroups.Step(GroupId.of(0), 0, List.of("a", "b", "c"));
    change(new MapChange.PlaceGroups(List.of(step)));
    List<LostNodes> nodes = List.of(start("a"), start("c"));

    var hasRun = new AtomicBoolean();
    eventually(() -> {
      nodes.getFirst().announce("b");
      hasRun.set(a.phase().running());
      return hasRun.get() || a.replica().status().detail().contains("may have joined");
    });
    assertThat(hasRun).as("the old disk runs").isTrue();
  }

  /// It answers, and its report lists no replica.
  @Test
  void soIsOneThatHasYetToStartItsReplicas() throws Exception {
    LostNodes node = start("a");
    start("c");
    startWithoutReplicas("d");

    assertWaitsForD(node);
  }

  @Test
  void oneThatIsDeclaredLostTooIsNot() throws Exception {
    List<LostNodes> nodes = List.of(start("a"), start("c"));
    assertWaitsForD(nodes.getFirst());

    eventually(() -> {
      List.of("b", "d").forEach(nodes.getFirst()::announce);
      return a.phase().running() && c.phase().running();
    });
  }

  @Test
  void norIsANodeThatReportsNoReplica() throws Exception {
    LostNodes node = start("a");
    start("c");
    startWithoutReplicas("d").reports.noteStarted();

    eventually(() -> {
      node.announce("b");
      return a.phase().running() && c.phase().running();
    });
  }

  /// Here the move was recorded, and no member has a copy left.
  @Test
  void aFormerMemberIsNotTakenForOne() throws Exception {
    startCatalogWith(List.of("a", "b", "d"));

    assertEmptiedMembersWaitBeside(c, d);
  }

  /// It answers just as that former member does, so an operator has to choose its copy.
  @Test
  void theOnlyCopyIsUsedOnceItIsPutOnAMembersDisk() throws Exception {
    assertEmptiedMembersWaitBeside(d, c);

    group.stopAll();
    a.wipe();
    Files.createDirectories(a.replicaDir().directory().getParent());
    TestGroup.copyTree(d.replicaDir().directory(), a.replicaDir().directory());
    List<LostNodes> nodes = List.of(start("a"), start("c"), start("d"));

    assertNothingLostAfter(() -> nodes.getFirst().announce("b"));
  }

  private void assertEmptiedMembersWaitBeside(Node holder, Node emptied) throws Exception {
    Node b = group.node("b");
    a.wipe();
    emptied.wipe();
    a.knownMembers = TestGroup.peers(List.of(b, emptied));
    emptied.knownMembers = TestGroup.peers(List.of(a, b));
    holder.knownMembers = TestGroup.peers(List.of(a, b, emptied));
    List<LostNodes> nodes = List.of(start("a"), start("c"), start("d"));
    eventually(() -> holder.replica().status().term() > 0);

    holdsThroughout(() -> {
      nodes.getFirst().announce("b");
      return Stream.of(a, emptied).allMatch(it -> it.replica().status().term() == 0);
    });

    eventually(() -> a.replica().status().detail().contains("or one that holds it"));
  }

  private void assertWaitsForD(LostNodes operatorsNode) {
    eventually(() -> {
      operatorsNode.announce("b");
      assertThat(a.phase().running()).as("the old disk runs").isFalse();
      return a.replica().status().detail().contains("for [d], which may have joined");
    });
  }

  /// The declaration is repeated, since one of its calls may time out.
  private void assertNothingLostAfter(Runnable declaration) {
    eventually(() -> d.replica().status().term() > 0);
    eventually(() -> {
      declaration.run();
      return a.phase().running() && (c.phase().running() || d.phase().running());
    });
    group.assertNothingLost(List.of(a, d));
  }

  /// The replica of the [TestGroup] is the node's partition 0.
  @SuppressWarnings("unchecked")
  private LostNodes start(String id) throws IOException {
    Node node = group.node(id);
    node.start();
    Replication replication =
        fake(
            Replication.class,
            (_, method, arguments) -> {
              if (method.getName().equals("declareLost")) {
                var witnesses = (Function<String, List<RaftMember>>) arguments[2];
                var unlisted = (Function<String, List<RaftMember>>) arguments[3];
                node.replication()
                    .declareLost(
                        (String) arguments[0],
                        (long) arguments[1],
                        _ -> witnesses.apply(LocalReplicas.name(GroupId.of(0))),
                        _ -> unlisted.apply(LocalReplicas.name(GroupId.of(0))));
              }
              return node.replica();
            });
    var parts = new TestNode(network, member(id), map, replication, Optional::empty, directory);
    parts.replicas.host(GroupId.of(0), List.of(), parts.state);
    // The first report loads many classes, and one that is late counts as that of a dead node.
    eventually(() -> parts.reports.of(member(id)).isPresent());
    return new LostNodes(
        parts.transport, parts.cache, clientOf(parts.cache), parts.replicas, parts.reports);
  }

  private TestNode startWithoutReplicas(String id) {
    Replication none = fake(Replication.class, (_, _, _) -> null);
    var parts = new TestNode(network, member(id), map, none, Optional::empty, directory);
    eventually(() -> parts.reports.of(member(id)).isPresent());
    return parts;
  }

  private void change(MapChange change) {
    var cache = new MapCache(member("a"), network.transportOf("a"), directory.resolve("map"));
    cache.adopt(map);
    assertThat(clientOf(cache).change(change, Duration.ofMinutes(1)))
        .isInstanceOf(CatalogClient.Outcome.Accepted.class);
  }

  private CatalogClient clientOf(MapCache cache) {
    String self = cache.self().id();
    var peers =
        new Peers(
            self,
            network.transportOf(self),
            id -> Optional.of(member(id).endpoint()),
            () -> {},
            System::nanoTime);
    Replica leader =
        fake(
            Replica.class,
            (_, method, arguments) ->
                method.getName().equals("submit")
                    ? completedFuture(new RaftReply.Done(catalog.apply((byte[]) arguments[0])))
                    : TestNode.leaderless(Phase.LEADING));
    return new CatalogClient(peers, cache, Member::endpoint, catalog, () -> Optional.of(leader));
  }

  private static Member member(String id) {
    return new Member(id, "127.0.0.1", 1, 1, id, List.of(NodeRole.DATA), List.of());
  }
}
