package depot.cluster.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import depot.cluster.FakeNetwork;
import depot.cluster.TestCluster;
import depot.cluster.catalog.CatalogMap;
import depot.cluster.catalog.CatalogState;
import depot.cluster.catalog.ClusterConfig;
import depot.cluster.catalog.ExpectedRevision;
import depot.cluster.catalog.MapCache;
import depot.cluster.catalog.MapChange;
import depot.cluster.catalog.Member;
import depot.cluster.catalog.TestClusterMaps;
import depot.cluster.membership.FoundingAnswer.Kind;
import depot.cluster.rpc.RpcEndpoint;
import depot.cluster.rpc.RpcException;
import depot.cluster.rpc.RpcTransport;
import depot.geometry.Space;
import depot.raft.RaftReply;
import depot.raft.Replica;
import depot.raft.ReplicaStatus.Phase;
import depot.raft.Replication;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// `n0` is the seed and holds nothing. The cluster lives on `n1` to `n3`.
class SeedsTest {
  private static final UUID CLUSTER = new UUID(1, 2);
  private static final List<Member> NODES = TestClusterMaps.nodes(5);
  private static final List<RpcEndpoint> SEEDS = List.of(NODES.getFirst().endpoint());
  private static final CatalogMap MAP =
      new MapChange.Found(
              CLUSTER.toString(), new ClusterConfig(Space.GEO, 1, 3, 3), NODES.subList(1, 4))
          .firstMap();

  /// A second `n1`, at the address of `n4`.
  private static final Member NAMESAKE =
      new Member("n1", "host", member("n4").port(), 2, "m1", member("n1").roles(), List.of());

  private final FakeNetwork network = new FakeNetwork(5, 1);
  @TempDir Path directory;

  @Test
  void anEmptiedSeedRejoinsTheClusterThatGreetsIt() throws InterruptedException {
    NODES.subList(1, 4).forEach(node -> start(node.id(), Optional.of(MAP), false));
    Bootstrap seed = start("n0", Optional.empty(), false);

    greeter(cache("n1", MAP)).greet(SEEDS.getFirst());

    assertThat(seed.identify()).isEqualTo(CLUSTER);
  }

  @Test
  void anEmptySeedDrawsAnIdentityOnlyAtItsOwnRevision() {
    Bootstrap seed = emptyOnlySeed(1);
    var identity = new FutureTask<>(seed::identify);
    Thread thread = Thread.startVirtualThread(identity);
    try {
      long revision = revisionOf(seed);
      assertThat(seed.init(new ExpectedRevision(revision + 1)).kind()).isEqualTo(Kind.STALE);
      assertThat(seed.waitingFor()).contains("depot init");
      assertThat(identity).isNotDone();

      assertThat(seed.init(new ExpectedRevision(revision)).kind()).isEqualTo(Kind.ORDERED);

      assertThat(identity).succeedsWithin(TestCluster.TIMEOUT).isNotEqualTo(CLUSTER);
    } finally {
      thread.interrupt();
    }
  }

  @Test
  void aSeedThatItsClusterGreetsRefusesTheOrder() {
    Bootstrap seed = emptyOnlySeed(1);

    greeter(cache("n1", MAP)).greet(SEEDS.getFirst());

    FoundingAnswer answer = seed.init(ExpectedRevision.NONE);
    assertThat(answer.kind()).isEqualTo(Kind.REFUSED);
    assertThat(answer.detail()).contains("n1 belongs to one");
  }

  @Test
  void aFoundingThatIsUnderWayIsNotRefusedForItsOwnFirstNodes() {
    Bootstrap seed = emptyOnlySeed(1);
    var cache = new MapCache(member("n0"), transport("n0"), directory.resolve("n0"));
    Replica slow =
        ReplicaReconcilerTest.fake(
            Replica.class,
            (_, method, _) ->
                method.getName().equals("submit")
                    ? CompletableFuture.completedFuture(new RaftReply.Unavailable("not yet"))
                    : TestNode.leaderless(Phase.FOLLOWING));
    var replicas =
        new LocalReplicas(ReplicaReconcilerTest.fake(Replication.class, (_, _, _) -> slow));
    var announcements = new AddressAnnouncements(transport("n0"), cache, replicas, SEEDS);
    var state = new CatalogState(Map.of(), cache::adopt);
    Thread thread =
        Thread.startVirtualThread(
            new FutureTask<>(() -> {
              seed.findMap(seed.identify(), cache, replicas, state, announcements);
              return true;
            }));
    try {
      var order = new ExpectedRevision(revisionOf(seed));
      assertThat(seed.init(order).kind()).isEqualTo(Kind.ORDERED);
      await().atMost(TestCluster.TIMEOUT).until(() -> seed.waitingFor().startsWith("founding the"));

      greeter(cache("n1", MAP)).greet(SEEDS.getFirst());

      assertThat(seed.init(order).kind()).isEqualTo(Kind.ORDERED);
      assertThat(seed.init(order).detail()).contains("the catalog has elected no leader");
    } finally {
      thread.interrupt();
    }
  }

  private static long revisionOf(Bootstrap seed) {
    return Long.parseLong(
        await()
            .atMost(TestCluster.TIMEOUT)
            .until(() -> seed.init(ExpectedRevision.NONE), answer -> answer.kind() == Kind.STALE)
            .detail());
  }

  @Test
  void oneThatCannotFoundAClusterWaitsForItsOwnHoweverLateThatStarts() throws Exception {
    Bootstrap seed = emptyOnlySeed(3);
    var identity = new FutureTask<>(seed::identify);
    Thread thread = Thread.startVirtualThread(identity);
    try {
      await()
          .atMost(TestCluster.TIMEOUT)
          .until(() -> identity.isDone() || seed.waitingFor().contains("at least 3 seeds"));

      NODES.subList(1, 4).forEach(node -> start(node.id(), Optional.of(MAP), false));
      greeter(cache("n1", MAP)).greet(SEEDS.getFirst());

      assertThat(identity).succeedsWithin(TestCluster.TIMEOUT).isEqualTo(CLUSTER);
    } finally {
      thread.interrupt();
    }
  }

  private Bootstrap emptyOnlySeed(int replicas) {
    var charter = new ClusterConfig(Space.GEO, 1, replicas, replicas);
    return new Bootstrap(
        transport("n0"),
        member("n0"),
        SEEDS,
        Optional.of(charter),
        Optional.empty(),
        Optional.empty(),
        false);
  }

  @Test
  void aNodeTakesANewerMapFromItsSeed() {
    CatalogMap newer = new MapChange.Join(NODES.getLast()).applyTo(MAP);
    start("n0", Optional.of(newer), false);
    cache("n0", newer);
    MapCache stranded = cache("n1", MAP);

    greeter(stranded).round();

    await().atMost(TestCluster.TIMEOUT).until(() -> stranded.map().epoch() == newer.epoch());
  }

  /// The disk and `--machine` both go back, to before a move that the catalog has recorded.
  @Test
  void aStartUsesTheNewestMapThatItHearsOf() throws InterruptedException {
    Member self = member("n1");
    var moved = new Member("n1", self.host(), self.port(), 2, "other", self.roles(), List.of());
    CatalogMap newer = new MapChange.Join(moved).applyTo(MAP);
    start("n0", Optional.of(newer), false);
    cache("n0", newer);
    Bootstrap bootstrap = start("n1", Optional.of(MAP), false);
    Replication none = TestNode.hosting(() -> TestNode.leaderless(Phase.WAITING));
    var node = new TestNode(network, self, MAP, none, Optional::empty, directory);

    bootstrap.findMap(
        bootstrap.identify(), node.cache, node.replicas, node.state, node.parts.announcements());

    assertThat(node.reports.formerMachine()).contains("other");
  }

  @Test
  void aDiskThatHadOtherSeedsWaitsForTheNewThoughItsClusterAnswers() throws Exception {
    NODES.subList(2, 4).forEach(node -> start(node.id(), Optional.of(MAP), false));
    Bootstrap moved = start("n1", Optional.of(MAP), true);
    var identity = new FutureTask<>(moved::identify);
    Thread thread = Thread.startVirtualThread(identity);
    try {
      await()
          .atMost(TestCluster.TIMEOUT)
          .until(() -> identity.isDone() || moved.waitingFor().contains("other --seeds"));
      assertThat(identity).isNotDone();

      start("n0", Optional.of(MAP), false);
      assertThat(identity).succeedsWithin(TestCluster.TIMEOUT).isEqualTo(CLUSTER);
    } finally {
      thread.interrupt();
    }
  }

  @Test
  void aProcessGivesUpItsNameOnlyToOneThatRuns() {
    MapCache cache = cache("n1", MAP);
    var check = new NamesakeCheck(transport("n1"), cache, new CompletableFuture<>());
    cache.adopt(new MapChange.Join(NAMESAKE).applyTo(MAP));
    assertThat(check.holdsName()).isTrue();

    startNamesake();

    assertThat(check.holdsName()).isFalse();
    assertThat(check.displaced()).isCompleted();
  }

  @Test
  void aProcessGivesUpItsNameThoughItCannotReachItsSuccessor() {
    MapCache cache = cache("n1", MAP);
    var toldByPeers = new CompletableFuture<String>();
    var check = new NamesakeCheck(transport("n1"), cache, toldByPeers);
    cache.adopt(new MapChange.Join(NAMESAKE).applyTo(MAP));
    startNamesake();
    network.dead.add("n4");

    toldByPeers.complete("replaced");

    assertThat(check.holdsName()).as("the first process stops").isFalse();
  }

  private void startNamesake() {
    var _ =
        new Bootstrap(
            transport("n4"),
            NAMESAKE,
            SEEDS,
            Optional.empty(),
            Optional.empty(),
            Optional.empty(),
            false);
  }

  private Bootstrap start(String node, Optional<CatalogMap> stored, boolean seedsChanged) {
    return new Bootstrap(
        transport(node),
        member(node),
        SEEDS,
        Optional.empty(),
        stored.map(_ -> CLUSTER),
        stored,
        seedsChanged);
  }

  private MapCache cache(String node, CatalogMap map) {
    var cache = new MapCache(member(node), transport(node), directory.resolve(node));
    cache.adopt(map);
    return cache;
  }

  private SeedGreeter greeter(MapCache cache) {
    return new SeedGreeter(
        transport(cache.self().id()),
        cache,
        SEEDS,
        new Random(1),
        () -> false,
        Thread::startVirtualThread);
  }

  private static Member member(String node) {
    return NODES.get(Integer.parseInt(node.substring(1)));
  }

  /// It finds the callee by its port, since a starting node calls addresses and not names.
  private RpcTransport transport(String node) {
    RpcTransport byName = network.transportOf(node);
    return new RpcTransport() {
      @Override
      public byte[] send(RpcEndpoint to, String method, byte[] request, Duration timeout)
          throws RpcException {
        return byName.send(
            NODES.get(to.port() - 1).endpoint(), method, request, TestCluster.TIMEOUT);
      }

      @Override
      public void handle(String method, Handler<byte[], byte[]> handler) {
        byName.handle(method, handler);
      }
    };
  }
}
