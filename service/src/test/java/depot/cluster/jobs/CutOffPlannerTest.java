package depot.cluster.jobs;

import static depot.cluster.archive.Requester.SCHEDULE;
import static depot.cluster.archive.Requester.USER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import depot.cluster.FakeNetwork;
import depot.cluster.archive.FakeCatalog;
import depot.cluster.archive.PlanArchive;
import depot.cluster.archive.Requester;
import depot.cluster.catalog.Catalog;
import depot.cluster.catalog.Member;
import depot.cluster.catalog.NodeRole;
import depot.cluster.partition.PartitionAccess;
import depot.cluster.rpc.Peers;
import depot.cluster.rpc.RpcEndpoint;
import depot.cluster.rpc.RpcException;
import depot.cluster.rpc.RpcTransport;
import depot.cluster.tree.AggregationTree;
import depot.cluster.tree.Reach;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.index.Segment;
import depot.plan.Coverage;
import depot.plan.Plan;
import depot.plan.Question;
import depot.plan.Scope;
import depot.plan.ShardId;
import depot.query.PartitionSnapshot;
import depot.runtime.PeriodicTask;
import depot.runtime.Threads;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/// Real planners, of which the first can be called but cannot call some nodes.
@Timeout(120)
class CutOffPlannerTest {
  /// The first draft answers it.
  private static final Question QUICK = Question.of(3, 600).withFactor(2.05);

  private static final Question AT_ONCE = Question.of(3, 0);

  private static final String CATALOG = "catalog";
  private static final int NODES = 7;
  private static final int PARTITIONS = 4;
  private static final List<String> REPLICAS_OF_PARTITION_3 = List.of("n3", "n4", "n5");
  private static final Segment DROPS =
      Segment.of(Points.of(Space.EUCLIDEAN_2, new Random(1).doubles(200).toArray()));

  @TempDir Path directory;
  private final FakeCatalog catalog = new FakeCatalog();
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final List<AggregationTree> trees = new ArrayList<>();
  private final List<PlanArchive> archives = new ArrayList<>();
  private final List<PlanJobRunner> runners = new ArrayList<>();
  private final List<PlanJobServer> servers = new ArrayList<>();
  private final List<PlanRequests> nodes = new ArrayList<>();
  private final List<PeriodicTask> checks = new ArrayList<>();
  private final Set<String> hiddenFromFirst = ConcurrentHashMap.newKeySet();
  private final Set<Integer> down = ConcurrentHashMap.newKeySet();
  private final AtomicInteger roundsOfFirst = new AtomicInteger();
  private FakeNetwork network = new FakeNetwork(NODES, PARTITIONS);
  private final AtomicLong skippedNanosOnPlanners = new AtomicLong();
  private volatile boolean hearsPeers;
  private volatile int largestReplyToFirstBytes = Integer.MAX_VALUE;

  @ParameterizedTest
  @CsvSource({"USER,false", "USER,true", "SCHEDULE,false"})
  void anotherPlannerTakesOver(Requester caller, boolean allowPartial) throws Exception {
    startNodes();
    hiddenFromFirst.addAll(REPLICAS_OF_PARTITION_3);

    RequestState end = ask(QUICK.withAllowPartial(allowPartial), caller).get();

    assertThat(planOf(end).missing()).isEmpty();
    assertThat(runners.getFirst().lastPlans()).isEmpty();
    awaitUntil(() -> reachOfFirst().unreached().equals(List.of(3)));
  }

  @Test
  void aPlannerThatLosesOnlyLargeRepliesIsReplacedToo() throws Exception {
    largestReplyToFirstBytes = 600;
    startNodes();

    Future<RequestState> end = ask(QUICK, USER);

    awaitUntil(() -> reachOfFirst().isCutOff());
    assertThat(planOf(end.get()).missing()).isEmpty();
    assertThat(runners.getFirst().lastPlans()).isEmpty();
  }

  @Test
  void anAsynchronousRequestMovesAndLeavesNothingBehind() throws Exception {
    startNodes();
    hiddenFromFirst.addAll(REPLICAS_OF_PARTITION_3);

    assertThat(nodes.getLast().start(submission(QUICK, USER)).state())
        .isEqualTo(new RequestState.Working("n0", null));

    awaitUntil(() -> archives.getLast().trace("a", null).first().isPresent());
    awaitUntil(() -> servers.getFirst().openRequests().length == 0);
  }

  @Test
  void soDoesThatOfAPlannerThatCanCallNobody() throws Exception {
    startNodes();
    network.members().stream().skip(1).map(Member::id).forEach(hiddenFromFirst::add);

    assertThat(planOf(ask(QUICK, USER).get()).missing()).isEmpty();
  }

  /// Asked there, the question cannot move. With no sign of the others, they may all be down.
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oneThatCanCallNobodyNamesItselfIfItsReplicasHearTheirPeers(boolean heard) throws Exception {
    hearsPeers = heard;
    startNodes();
    network.members().stream().skip(1).map(Member::id).forEach(hiddenFromFirst::add);
    Future<RequestState> end =
        threads.submit(() ->
            nodes.getFirst().answer(submission(Question.of(3, 30), USER), () -> false).state());
    awaitUntil(() -> reachOfFirst().isolated());
    int before = roundsOfFirst.get();
    awaitUntil(() -> roundsOfFirst.get() >= before + 2 * NODES);

    RequestState.Unavailable refusal = refusalWhenDue(end);

    assertThat(refusal.missing().isEmpty()).as(refusal.reason()).isEqualTo(heard);
    assertThat(refusal.reason().startsWith("planner n0 cannot reach")).isEqualTo(heard);
    assertThat(refusal.reason().contains("Planner n0 hears no other node")).isEqualTo(!heard);
    if (!heard) {
      assertThat(refusal.missing()).as("those that it could not reach").isNotEmpty();
    }
  }

  /// A planner without replicas, behind a firewall that lets only calls to it through.
  @Test
  void orIfOtherNodesStillCallIt() throws Exception {
    startNodes();
    network.members().stream().skip(1).map(Member::id).forEach(hiddenFromFirst::add);
    Future<RequestState> end =
        threads.submit(() ->
            nodes.getFirst().answer(submission(Question.of(3, 30), USER), () -> false).state());

    awaitUntil(() -> {
      network.exchangesAnswered.incrementAndGet();
      return reachOfFirst().isCutOff();
    });

    RequestState.Unavailable refusal = refusalWhenDue(end);
    assertThat(refusal.missing()).isEmpty();
    assertThat(refusal.reason()).startsWith("planner n0 cannot reach");
  }

  /// A limit on moves makes it wait for the earlier plan before it pins anything.
  @Test
  void andThatOfOneThatCannotReadTheEarlierPlanEither() throws Exception {
    startNodes();
    var earlier = new PlanRequests.Submission("earlier", false, QUICK, USER);
    planOf(nodes.getLast().answer(earlier, () -> false).state());
    hiddenFromFirst.addAll(List.of("n3", "n4", "n5", CATALOG));

    assertThat(planOf(ask(QUICK.withMaxMoved(1), USER).get()).missing()).isEmpty();
  }

  @Test
  void aPartitionThatIsDownIsNamedAndItsPlannerIsNotBlamed() throws Exception {
    startNodes();
    down.add(3);
    Future<RequestState> end = ask(AT_ONCE, USER);
    awaitUntil(() -> runners.getFirst().isBusy());
    int before = roundsOfFirst.get();
    awaitUntil(() -> roundsOfFirst.get() >= before + 3 && witnessesOfFirstAnswered() >= 6);

    assertThat(reachOfFirst()).isEqualTo(Reach.FULL);
    assertThat(refusalWhenDue(end).missing()).containsExactly(3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theOnlyPlannerNamesItselfAndWhatIsDownButNoHealthyPartition(boolean allowPartial)
      throws Exception {
    startWithOnePlannerCutOff();
    down.add(1);
    Future<RequestState> end = ask(AT_ONCE.withAllowPartial(allowPartial), USER);
    awaitUntil(() -> reachOfFirst().equals(new Reach(List.of(3), List.of(1), false)));

    RequestState.Unavailable refusal = refusalWhenDue(end);

    assertThat(refusal.reason()).startsWith("planner n0 cannot reach partitions [3]");
    assertThat(refusal.missing()).containsExactly(1);
  }

  @Test
  void itAnswersOtherQuestionsMeanwhileAndTheRestOnceItIsReconnected() throws Exception {
    startWithOnePlannerCutOff();
    Future<RequestState> end = ask(QUICK, USER);
    awaitUntil(() -> reachOfFirst().isCutOff() && !runners.getFirst().isBusy());

    Question ofOthers = QUICK.withScope(new Scope(List.of(0, 1), List.of(), List.of()));
    var other = new PlanRequests.Submission("b", false, ofOthers, USER);
    planOf(nodes.getLast().answer(other, () -> false).state());
    hiddenFromFirst.clear();

    assertThat(planOf(end.get()).missing()).isEmpty();
    assertThat(reachOfFirst()).isEqualTo(Reach.FULL);
  }

  private void startWithOnePlannerCutOff() {
    network = new FakeNetwork(NODES, PARTITIONS, 1, 1);
    startNodes();
    hiddenFromFirst.addAll(REPLICAS_OF_PARTITION_3);
  }

  private void startNodes() {
    for (Member member : network.members()) {
      var topology = network.topologyOf(member.id());
      boolean first = trees.isEmpty();
      Peers peers = first ? peersOfFirst() : network.peersOf(member.id());
      var tree =
          new AggregationTree(topology, peers, new Partitions(), threads, 1, 16, System::nanoTime);
      var archive =
          new PlanArchive(
              topology,
              peers,
              first ? catalogOfFirst() : catalog,
              directory.resolve(member.id()),
              1 << 30);
      trees.add(tree);
      archives.add(archive);
      nodes.add(new PlanRequests(topology, peers, archive, () -> 0, InstantSource.system()));
      if (member.has(NodeRole.PLANNER)) {
        runners.add(new PlanJobRunner(tree, archive, InstantSource.system()));
        var capacity = new PlannerCapacity(1, 1 << 30);
        servers.add(
            new PlanJobServer(topology, peers, capacity, runners.getLast(), this::slowNanos));
        servers.getLast().serve();
        PeriodicTask.Round round =
            () -> {
              tree.checkReach();
              roundsOfFirst.addAndGet(first ? 1 : 0);
            };
        checks.add(
            PeriodicTask.withFixedDelay(
                Threads.virtual("reach-check"), Duration.ZERO, Duration.ofMillis(50), round));
      }
    }
  }

  @AfterEach
  void stopNodes() {
    checks.forEach(PeriodicTask::closeNow);
    skippedNanosOnPlanners.set(Duration.ofDays(1).toNanos());
    network.members().forEach(member -> network.dead.add(member.id()));
    awaitUntil(() -> network.underWay.get() == 0);
    threads.shutdownNow();
  }

  private Catalog catalogOfFirst() {
    return catalog.withLog((table, command, timeout) ->
        hiddenFromFirst.contains(CATALOG)
            ? Optional.empty()
            : catalog.submit(table, command, timeout));
  }

  private Peers peersOfFirst() {
    RpcTransport open = network.transportOf("n0");
    var filtered =
        new RpcTransport() {
          @Override
          public byte[] send(RpcEndpoint to, String method, byte[] request, Duration timeout)
              throws RpcException {
            if (hiddenFromFirst.contains(to.node())) {
              throw new RpcException(RpcException.Kind.UNREACHABLE, "rejected by a firewall");
            }
            byte[] reply = open.send(to, method, request, timeout);
            if (reply.length > largestReplyToFirstBytes) {
              throw new RpcException(RpcException.Kind.UNREACHABLE, "the reply was lost");
            }
            return reply;
          }

          @Override
          public void handle(String method, Handler<byte[], byte[]> handler) {
            open.handle(method, handler);
          }
        };
    return new Peers(
        "n0", filtered, id -> network.member(id).map(Member::endpoint), () -> {}, System::nanoTime);
  }

  /// Runs at a tenth of the speed, so that a slow machine refuses nothing.
  private long slowNanos() {
    return System.nanoTime() / 10 + skippedNanosOnPlanners.get();
  }

  private Future<RequestState> ask(Question question, Requester caller) {
    return threads.submit(
        () -> nodes.getLast().answer(submission(question, caller), () -> false).state());
  }

  private static PlanRequests.Submission submission(Question question, Requester caller) {
    return new PlanRequests.Submission(
        caller == SCHEDULE ? "nightly-2020-01-04" : "a", true, question, caller);
  }

  private RequestState.Unavailable refusalWhenDue(Future<RequestState> end) throws Exception {
    // In steps, so that the client can renew its lease.
    awaitUntil(() -> {
      skippedNanosOnPlanners.addAndGet(Duration.ofMillis(800).toNanos());
      return end.isDone();
    });
    assertThat(end.get()).isInstanceOf(RequestState.Unavailable.class);
    return (RequestState.Unavailable) end.get();
  }

  private Reach reachOfFirst() {
    return trees.getFirst().reach();
  }

  private long witnessesOfFirstAnswered() {
    return network.answered.stream()
        .filter(call -> call.from().equals("n0") && call.method().equals("tree.witness-pin"))
        .count();
  }

  private static void awaitUntil(Callable<Boolean> condition) {
    await().atMost(Duration.ofMinutes(1)).until(condition);
  }

  private Plan planOf(RequestState state) throws Exception {
    assertThat(state).isInstanceOf(RequestState.Published.class);
    return archives.getLast().read(((RequestState.Published) state).plan(), Duration.ofMinutes(1));
  }

  /// Every partition has one batch.
  private final class Partitions implements PartitionAccess {
    @Override
    public boolean hearsPeers() {
      return hearsPeers;
    }

    @Override
    public Optional<Coverage> pin(ShardId shard, Duration timeout) {
      return read(shard, 1, snapshot -> Coverage.of(snapshot.entry()));
    }

    @Override
    public <R> Optional<R> read(
        ShardId shard, long version, Function<PartitionSnapshot, R> reader) {
      int partition = shard.partition();
      return down.contains(partition)
          ? Optional.empty()
          : Optional.of(reader.apply(PartitionSnapshot.of(partition, version, List.of(DROPS))));
    }
  }
}
