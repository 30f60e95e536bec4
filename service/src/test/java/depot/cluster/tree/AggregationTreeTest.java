package depot.cluster.tree;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;
import static org.awaitility.Awaitility.await;

import depot.audit.AuditRequest;
import depot.audit.AuditResult;
import depot.cluster.FakeNetwork;
import depot.cluster.Waits;
import depot.cluster.catalog.FormatLevels;
import depot.cluster.catalog.Member;
import depot.cluster.partition.PartitionAccess;
import depot.cluster.rpc.GroupId;
import depot.cluster.rpc.Peers;
import depot.cluster.rpc.RpcException;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.index.Segment;
import depot.plan.Coverage;
import depot.plan.ShardId;
import depot.query.AncestryQuery;
import depot.query.AuditQuery;
import depot.query.CoveredResult;
import depot.query.DropSource;
import depot.query.PartitionSnapshot;
import depot.search.Deadline;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// Sixty nodes under a fan-in of four, which makes a tree three or four deep. The query counts the
/// drops of each site, so a partition that is lost or doubled changes its result.
class AggregationTreeTest {
  private static final int NODES = 60;
  private static final int PARTITIONS = 150;
  private static final int FAN_IN = 4;
  private static final AuditQuery QUERY =
      new AuditQuery(AuditRequest.counting(Points.of(Space.EUCLIDEAN_2, 0.2, 0.2, 0.7, 0.9)));
  private static final List<PartitionSnapshot> SNAPSHOTS =
      IntStream.range(0, PARTITIONS).mapToObj(AggregationTreeTest::snapshot).toList();
  private static final Coverage CUT =
      new Coverage(SNAPSHOTS.stream().map(PartitionSnapshot::entry).toList());

  private final FakeNetwork network = new FakeNetwork(NODES, PARTITIONS);
  private final Map<String, Peers> peers = new ConcurrentHashMap<>();
  private final Set<String> stuck = ConcurrentHashMap.newKeySet();
  private final Set<String> behind = ConcurrentHashMap.newKeySet();
  private final Set<String> purged = ConcurrentHashMap.newKeySet();
  private final Set<String> mistaken = ConcurrentHashMap.newKeySet();

  private record Read(String node, int partition) {}

  private final Set<Read> reading = ConcurrentHashMap.newKeySet();

  /// Frees the stuck, and says whether they then give up.
  private final CompletableFuture<Boolean> finished = new CompletableFuture<>();

  private final List<AggregationTree> trees = network.members().stream().map(this::treeOn).toList();
  private final DropSource drops = trees.getFirst().drops();

  @AfterEach
  void releaseTheStuck() {
    finished.complete(true);
  }

  @Test
  void pinsAndQueriesCoverEveryPartitionOnce() {
    assertThat(drops.pin(deadline(60))).isEqualTo(CUT);
    assertWhole(ask(60));
    assertThat(drops.bytesMoved()).isGreaterThan(2L * PARTITIONS * 20);
  }

  @Test
  void otherReplicasAndAnyPartOfACutUseTheLinksThatAreOpen() {
    network.clock = () -> 0;
    var _ = trees.getFirst().backgroundDrops(0).ask(CUT, QUERY, Deadline.after(60, network.clock));
    Set<FakeNetwork.Sent> open = gathers();

    for (int turn = 0; turn < 30; turn++) {
      int step = 2 + turn;
      Coverage some =
          new Coverage(CUT.entries().stream().filter(it -> it.partition() % step == 1).toList());
      assertThat(
              trees
                  .getFirst()
                  .backgroundDrops(turn)
                  .ask(some, QUERY, Deadline.after(60, network.clock))
                  .coverage())
          .isEqualTo(some);
    }

    assertThat(gathers()).isSubsetOf(open);
  }

  @Test
  void noWorkIsRepeatedWhileAllChildrenAreSlowAlike() throws Exception {
    var slow = new FakeNetwork(NODES, PARTITIONS);
    var nanos = new AtomicLong();
    slow.clock = nanos::get;
    DropSource root =
        slow.members().stream()
            .map(it -> treeOn(slow, it, new ReplyMemory(Long.MAX_VALUE), 16))
            .toList()
            .getFirst()
            .drops();
    slow.members().stream().skip(1).forEach(member -> slow.paused.add(member.id()));
    var answer = new FutureTask<>(() -> root.ask(CUT, QUERY, Deadline.after(600, slow.clock)));
    Thread.startVirtualThread(answer);

    await()
        .until(() -> {
          nanos.addAndGet(200_000_000);
          return nanos.get() > 4_000_000_000L
              && requireNonNull(peers.get("n0")).detector().isSuspected("n1");
        });
    Set<String> called =
        slow.sent.stream()
            .filter(it -> it.method().equals(BranchCaller.GATHER.name()))
            .map(FakeNetwork.Sent::to)
            .collect(Collectors.toSet());
    slow.paused.clear();

    assertWhole(answer.get());
    assertThat(called).as("the other top relays, and its own children").hasSize(15 + 16);
  }

  private Set<FakeNetwork.Sent> gathers() {
    return network.sent.stream()
        .filter(it -> it.method().equals(BranchCaller.GATHER.name()))
        .collect(Collectors.toSet());
  }

  @Test
  void aQueryAboveTheClustersFormatLevelIsSentToNoNode() {
    network.setFormatLevel(QUERY.formatLevel() - 1);

    assertThatIllegalStateException()
        .isThrownBy(() -> ask(60))
        .withMessageContaining("a query of type AUDIT was not sent: this needs format level");
    assertThat(network.sent).isEmpty();
  }

  @Test
  void aQueryStaysInItsZoneAndAPinCrossesOnlyToEachZonesTopRelays() {
    var zoned = new FakeNetwork(NODES, PARTITIONS, 3);
    // A node that is slow by the clock would rightly be hedged in another zone.
    zoned.clock = () -> 0;
    DropSource root = rootOn(zoned);

    assertThat(root.pin(Deadline.after(60, zoned.clock))).isEqualTo(CUT);
    assertThat(crossings(zoned)).hasSize(2 * FAN_IN).containsOnly("z0 to z1", "z0 to z2");
    assertThat(crossings(zoned)).filteredOn("z0 to z1"::equals).hasSize(FAN_IN);

    zoned.sent.clear();
    assertWhole(root.ask(CUT, QUERY, Deadline.after(60, zoned.clock)));
    assertThat(crossings(zoned)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5, 20})
  void theLossOfAZoneLosesNoPartition(int zones) {
    var zoned = new FakeNetwork(NODES, PARTITIONS, zones);
    DropSource root = rootOn(zoned);
    zoned.members().stream()
        .filter(it -> it.zone().equals("z1"))
        .forEach(it -> zoned.dead.add(it.id()));

    assertThat(root.pin(deadline(60))).isEqualTo(CUT);
    assertWhole(root.ask(CUT, QUERY, deadline(60)));
  }

  /// Each of its twenty nodes would otherwise head the zone's tasks in turn, and be waited for.
  @Test
  void aZoneThatIsCutOffIsNotFoundSilentOneNodeAtATime() {
    var zoned = new FakeNetwork(NODES, PARTITIONS, 3);
    DropSource root = rootOn(zoned);
    zoned.members().stream()
        .filter(it -> it.zone().equals("z1"))
        .forEach(it -> zoned.paused.add(it.id()));

    assertThat(root.pin(deadline(60))).isEqualTo(CUT);

    assertThat(crossings(zoned)).filteredOn("z0 to z1"::equals).hasSizeLessThan(8);
  }

  @Test
  void aPlannerWithCoresEnoughCallsEveryNodeItself() {
    network.clock = () -> 0;
    trees.getFirst().allowDirectCalls(8);

    assertThat(drops.pin(Deadline.after(60, network.clock))).isEqualTo(CUT);
    assertWhole(drops.ask(CUT, QUERY, Deadline.after(60, network.clock)));

    assertThat(gathers()).hasSize(NODES - 1).allMatch(it -> it.from().equals("n0"));
  }

  @Test
  void theLastFewOfManyTasksAreHedgedSoonAfterTheRest() {
    var policy = new HedgePolicy();
    TreeBranch leaf = TreeBranch.leaf("n1", List.of());
    policy.note(0.1, 900, 1_000, false);
    assertThat(policy.hedgeAfterSeconds(leaf, true)).isGreaterThan(0.5);

    policy.note(0.2, 950, 1_000, false);

    assertThat(policy.hedgeAfterSeconds(leaf, true)).isBetween(0.2, 0.25);
    assertThat(policy.hedgeAfterSeconds(leaf, false)).isBetween(0.4, 0.5);
  }

  @Test
  void aPinForALaterReplicaMakesItDoubtTheFirst() {
    network.clock = () -> 0;
    trees.getFirst().allowDirectCalls(8);
    network.cutLinks.add(Set.of("n0", "n30"));

    assertThat(drops.pin(deadline(60))).isEqualTo(CUT);

    await().until(() -> network.sent.contains(new FakeNetwork.Sent("n31", "n30", "node.ping")));
  }

  @Test
  void ofManyPartitionsInDoubtOnlyAFewAreProbed() throws InterruptedException {
    network.clock = () -> 0;
    trees.forEach(tree -> tree.allowDirectCalls(8));

    trees.getFirst().doubtReach();
    trees.getFirst().checkReach();

    assertThat(gathers().stream().map(FakeNetwork.Sent::to).distinct()).hasSizeBetween(1, 24);
  }

  /// Under a fan-in of two, half of the nodes are below it.
  @Test
  void aRelayThatHearsNobodyCallsFewNodesAndTheRootGoesRoundIt() {
    var deep = new FakeNetwork(PARTITIONS, PARTITIONS);
    DropSource root =
        deep.members().stream()
            .map(it -> treeOn(deep, it, new ReplyMemory(Long.MAX_VALUE), 2))
            .toList()
            .getFirst()
            .drops();
    deep.members().stream().skip(2).forEach(it -> deep.cutLinks.add(Set.of("n1", it.id())));

    assertThat(root.pin(deadline(60))).isEqualTo(CUT);

    assertThat(
            deep.sent.stream()
                .filter(it -> it.from().equals("n1"))
                .filter(it -> it.method().equals(BranchCaller.GATHER.name()))
                .distinct())
        .hasSizeBetween(2, 2 + DetourBudget.MAX_NODES);
  }

  /// A root of release 0.4.0 sends all its tasks for another zone to the last node of that.
  @Test
  void belowLevel8ANodeWithNoChildrenPassesOnTasksForItsWholeZone() throws RpcException {
    var old = new FakeNetwork(NODES, PARTITIONS);
    old.setFormatLevel(FormatLevels.RELEASE_0_4);
    old.clock = () -> 0;
    old.members().forEach(member -> treeOn(old, member));
    List<PartitionTask> tasks =
        CUT.entries().stream()
            .map(it -> new PartitionTask(it, List.of("n" + it.partition() % NODES)))
            .toList();
    var query = new TreeOperation.Query<>(QUERY, QUERY.encode());
    var owner = new QueryOwner(1, AggregationTree.Priority.NORMAL);
    var request = new TreeRequest<>(query, owner, tasks, 1, List.<String>of()).pack();

    var reply = old.peersOf("n0").call("n9", BranchCaller.GATHER, request, Duration.ofMinutes(1));

    assertWhole(TreeResponse.unpack(query, reply).covered());
  }

  private DropSource rootOn(FakeNetwork zoned) {
    return zoned.members().stream()
        .map(member -> treeOn(zoned, member))
        .toList()
        .getFirst()
        .drops();
  }

  private static List<String> crossings(FakeNetwork zoned) {
    var topology = zoned.topologyOf("n0");
    return zoned.sent.stream()
        .filter(sent -> sent.method().equals(BranchCaller.GATHER.name()))
        .filter(sent -> !topology.zoneOf(sent.from()).equals(topology.zoneOf(sent.to())))
        .map(sent -> topology.zoneOf(sent.from()) + " to " + topology.zoneOf(sent.to()))
        .toList();
  }

  @Test
  void noBranchingExceedsTheFanInAndALostNodeDisturbsOnlyItsOwnBranch() {
    List<PartitionTask> tasks =
        IntStream.range(0, 3_000)
            .mapToObj(
                node -> new PartitionTask(new Coverage.Entry(node, 0, 0), List.of("node-" + node)))
            .toList();
    List<TreeBranch> before = TreeBranch.split(tasks, 16, 0);
    List<TreeBranch> after = TreeBranch.split(tasks.subList(1, tasks.size()), 16, 0);

    assertThat(before).hasSize(16).allMatch(branch -> branch.tasks().size() < 250);
    assertThat(before.stream().flatMap(branch -> branch.tasks().stream()))
        .containsExactlyInAnyOrderElementsOf(tasks);
    assertThat(after).filteredOn(branch -> !before.contains(branch)).hasSize(1);
  }

  @Test
  void aNodeIsToldOnlyOfItsOwnPartitionsAndStillFindsEachLoss() {
    var earlier = new ArrayList<>(List.of(CUT));
    for (int lost = 0; lost < PARTITIONS; lost += 30) {
      var entries = new ArrayList<>(CUT.entries());
      Coverage.Entry now = entries.get(lost);
      entries.set(lost, new Coverage.Entry(lost, now.version(), now.drops(), now.digest() + 1));
      earlier.add(new Coverage(entries));
    }
    var query = new AncestryQuery(Space.EUCLIDEAN_2, earlier);

    assertThat(drops.ask(CUT, query, deadline(60)).result().stream())
        .containsExactly(1, 2, 3, 4, 5);
    assertThat(drops.bytesMoved()).isLessThan((long) query.encode().length * NODES / 10);
  }

  @Test
  void aKeepAliveReachesEveryLeader() {

    trees.getFirst().keepAlive();

    assertThat(
            network.sent.stream()
                .map(FakeNetwork.Sent::to)
                .filter(to -> !to.equals("n0"))
                .distinct())
        .hasSize(NODES - 1);
  }

  @Test
  void aDeadInnerNodeIsReplaced() {
    network.dead.add(innerNode());

    assertThat(drops.pin(deadline(60))).isEqualTo(CUT);
    assertWhole(ask(60));
  }

  @Test
  void aPausedInnerNodeIsWaitedForOnceAndUsedAgainWhenItWakes() {
    String inner = innerNode();
    network.paused.add(inner);
    assertWhole(ask(60));

    network.sent.clear();
    assertWhole(trees.getFirst().drops().ask(CUT, QUERY, deadline(60)));
    assertThat(requestsTo(inner)).isZero();

    network.paused.clear();
    await()
        .atMost(Waits.PROMPTLY)
        .until(() -> {
          assertWhole(trees.getFirst().drops().ask(CUT, QUERY, deadline(60)));
          return requestsTo(inner) > 0;
        });
  }

  @Test
  void aDeathFoundDeepInTheTreeReachesTheRootAndThenTheOtherReplicas() {
    assertWhole(ask(60));
    Set<String> children =
        network.sent.stream()
            .filter(call -> call.from().equals("n0"))
            .map(FakeNetwork.Sent::to)
            .collect(Collectors.toSet());
    int dead =
        IntStream.range(10, NODES - 2)
            .filter(node -> !children.contains("n" + node))
            .findFirst()
            .orElseThrow();
    network.dead.add("n" + dead);
    Predicate<String> knows =
        node -> requireNonNull(peers.get(node)).detector().hasFailed("n" + dead);

    await()
        .until(() -> {
          assertThat(trees.getFirst().drops().pin(deadline(60))).isEqualTo(CUT);
          return knows.test("n0") && knows.test("n" + (dead + 1)) && knows.test("n" + (dead - 1));
        });
    assertThat(network.members())
        .filteredOn(member -> knows.test(member.id()))
        .hasSizeLessThan(NODES / 4);
  }

  @Test
  void aNodeThatAnswersPingsButNeverFinishesIsHedged() {
    stuck.addAll(List.of("n0", "n17"));
    assertWhole(ask(60));
  }

  @Test
  void aSlowQueryInTheBackgroundIsNotHedged() {
    var flat = new FakeNetwork(FAN_IN + 1, FAN_IN + 1);
    List<AggregationTree> nodes =
        flat.members().stream().map(member -> treeOn(flat, member)).toList();
    var cut = new Coverage(CUT.entries().subList(0, FAN_IN + 1));
    stuck.add("n1");
    var nanos = new AtomicLong();
    var clock = new CountedClock(nanos::get);
    var answer =
        CompletableFuture.supplyAsync(
            () -> nodes.getFirst().backgroundDrops(0).ask(cut, QUERY, Deadline.after(600, clock)),
            Thread::startVirtualThread);
    await().until(() -> flat.sent.size() >= FAN_IN && flat.underWay.get() <= 1);

    nanos.set(Duration.ofSeconds(60).toNanos());
    clock.awaitLooks(answer);

    assertThat(answer).isNotDone();
    finished.complete(false);
    assertThat(answer.join().coverage()).isEqualTo(cut);
  }

  @Test
  void aQueryThatIsSlowEverywhereIsNotAbandoned() {
    network.members().forEach(member -> stuck.add(member.id()));
    var clock = new CountedClock(System::nanoTime);
    Deadline retryUntil = Deadline.after(0.1, clock);
    var answer =
        CompletableFuture.supplyAsync(
            () -> drops.ask(CUT, QUERY, retryUntil, Deadline.after(120, clock)));
    await().until(() -> retryUntil.secondsElapsed() >= 1 && !reading.isEmpty());
    clock.awaitLooks(answer);
    finished.complete(false);
    assertWhole(answer.join());
  }

  /// It would otherwise be waited for until the deadline, two minutes later.
  @Test
  @Timeout(90)
  void aPartitionThatHangsOnEveryReplicaIsLeftOut() {
    stuck.addAll(List.of("n31", "n32", "n33"));
    assertThat(ask(1).coverage().partitions()).doesNotContain(31, 91).contains(0, 30, 32);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 6})
  void aNodeAwaitsNoMoreRepliesThanItHasMemoryForAndOneForEachQuery(int replies) {
    var flat = new FakeNetwork(FAN_IN + 1, FAN_IN + 1);
    var memory = new ReplyMemory(replies * QUERY.maxResultBytes());
    flat.members().forEach(member -> treeOn(flat, member));
    DropSource root = treeOn(flat, flat.members().getFirst(), memory).drops();
    List<PartitionSnapshot> some = SNAPSHOTS.subList(0, FAN_IN + 1);
    var cut = new Coverage(some.stream().map(PartitionSnapshot::entry).toList());
    flat.members().forEach(member -> stuck.add(member.id()));
    // No call is hedged while this clock stands still.
    var clock = new CountedClock(() -> 0);
    int queries = 3;

    List<CompletableFuture<CoveredResult<AuditResult>>> answers =
        IntStream.range(0, queries)
            .mapToObj(_ ->
                CompletableFuture.supplyAsync(
                    () -> root.ask(cut, QUERY, Deadline.after(60, clock)),
                    Thread::startVirtualThread))
            .toList();
    await().until(() -> flat.underWay.get() >= Math.max(queries, replies));
    clock.awaitLooks(answers.getFirst());

    assertThat(flat.sent.stream().filter(it -> it.method().equals(BranchCaller.GATHER.name())))
        .hasSizeLessThanOrEqualTo(replies + queries);
    finished.complete(false);
    answers.forEach(answer -> assertThat(summary(answer.join())).isEqualTo(summary(plainly(some))));
    assertThat(memory.tryReserve(replies * QUERY.maxResultBytes(), false)).isTrue();
  }

  @Test
  void aSmallQueryAsksAllItsChildrenAtOnceWhileLargeOnesHoldTheMemory() {
    var memory = new ReplyMemory(1 << 28);
    assertThat(memory.tryReserve(1 << 28, false)).isTrue();

    FakeNetwork flat = askChildrenThatNeverAnswer(memory);

    await().atMost(Duration.ofSeconds(30)).until(() -> flat.underWay.get() >= FAN_IN);
  }

  /// The clock stands still, so no call is hedged.
  @Test
  void theRepliesThatANodeAwaitsDoNotGrowWithItsQueries() {
    int queries = 40;
    var flat = new FakeNetwork(FAN_IN + 1, FAN_IN + 1);
    flat.members().forEach(member -> treeOn(flat, member));
    AggregationTree root =
        treeOn(flat, flat.members().getFirst(), new ReplyMemory(2 * QUERY.maxResultBytes()));
    flat.members().stream().skip(1).forEach(member -> stuck.add(member.id()));
    var cut = new Coverage(CUT.entries().subList(0, FAN_IN + 1));
    var answers = new ArrayList<CompletableFuture<CoveredResult<AuditResult>>>();
    var clocks = new ArrayList<CountedClock>();
    for (int query = 0; query < queries; query++) {
      var clock = new CountedClock(() -> 0);
      clocks.add(clock);
      // An inner node does not retry either, and must still wait for its turn.
      answers.add(
          inBackground(() -> root.drops().ask(cut, QUERY, deadline(0), Deadline.after(60, clock))));
    }
    await()
        .atMost(Duration.ofSeconds(50))
        .until(() -> clocks.stream().allMatch(clock -> clock.looks.get() > CountedClock.LOOKS));

    assertThat(
            flat.sent.stream().filter(it -> it.method().equals(BranchCaller.GATHER.name())).count())
        .as("the replies awaited")
        .isLessThan(queries / 4);
    finished.complete(false);
    answers.forEach(answer -> assertThat(answer.join().coverage()).isEqualTo(cut));
  }

  @Test
  void nodesWithNoMemoryToSpareDoNotWaitForEachOther() {
    var tight = new FakeNetwork(NODES, PARTITIONS);
    List<AggregationTree> all =
        tight.members().stream().map(it -> treeOn(tight, it, new ReplyMemory(0))).toList();

    IntStream.range(0, 24)
        .mapToObj(query -> all.get(query % 3).drops())
        .map(root -> inBackground(() -> root.ask(CUT, QUERY, deadline(60))))
        .toList()
        .forEach(answer -> assertWhole(answer.join()));
  }

  private static <T> CompletableFuture<T> inBackground(Supplier<T> work) {
    return CompletableFuture.supplyAsync(work, Thread::startVirtualThread);
  }

  /// The clock stands still, so no call is hedged. The query ends with the test.
  private FakeNetwork askChildrenThatNeverAnswer(ReplyMemory memory) {
    var flat = new FakeNetwork(FAN_IN + 1, FAN_IN + 1);
    flat.members().forEach(member -> treeOn(flat, member));
    DropSource root = treeOn(flat, flat.members().getFirst(), memory).drops();
    flat.members().stream().skip(1).forEach(member -> stuck.add(member.id()));
    var cut = new Coverage(CUT.entries().subList(0, FAN_IN + 1));
    Deadline deadline = Deadline.after(60, () -> 0).orWhen(finished::isDone);
    Thread.startVirtualThread(() -> root.ask(cut, QUERY, deadline));
    return flat;
  }

  @Test
  void aDeepTreeWithNoMemoryToSpareStillAnswersAroundDeadAndStuckNodes() {
    var tight = new FakeNetwork(NODES, PARTITIONS);
    List<AggregationTree> all =
        tight.members().stream().map(it -> treeOn(tight, it, new ReplyMemory(0))).toList();
    tight.dead.add("n5");
    stuck.add("n17");

    assertWhole(all.getFirst().drops().ask(CUT, QUERY, deadline(60)));
  }

  @Test
  void noCallLagsUntilAnotherHasEnded() {
    var policy = new HedgePolicy();
    TreeBranch leaf = TreeBranch.leaf("n1", List.of());
    policy.note(30, 0, 10, false);
    assertThat(policy.hedgeAfterSeconds(leaf, true)).isInfinite();
    policy.note(40, 5, 10, false);
    assertThat(policy.hedgeAfterSeconds(leaf, true)).isBetween(80.0, 160.0);
  }

  @Test
  void replicasThatAreBehindOrAnswerForAnotherVersionAreNotCounted() {
    behind.add("n20");
    mistaken.addAll(List.of("n0", "n21"));
    assertWhole(ask(60));
  }

  @Test
  void aPartitionWithNoReplicaIsLeftOutAndAskedAgainUntilOneReturns() {
    network.dead.addAll(List.of("n31", "n32", "n33"));
    var lacking = new ArrayList<>(SNAPSHOTS);
    lacking.removeIf(snapshot -> snapshot.partition() % NODES == 31);
    await().until(() -> ask(1).coverage().entries().size() == lacking.size());
    assertThat(summary(ask(1))).isEqualTo(summary(plainly(lacking)));

    var answer = CompletableFuture.supplyAsync(() -> ask(60));
    network.sent.clear();
    await().until(() -> network.sent.stream().anyMatch(sent -> sent.to().equals("n32")));
    network.dead.remove("n32");
    assertWhole(answer.join());
  }

  /// The clock stands still, so retries would never end.
  @Test
  @Timeout(60)
  void aVersionThatNoReplicaHasAnyLongerIsNotAskedForAgain() {
    purged.addAll(List.of("n31", "n32", "n33"));

    Coverage covered = drops.ask(CUT, QUERY, Deadline.after(60, () -> 0)).coverage();

    assertThat(covered.partitions()).hasSize(PARTITIONS - 2).doesNotContain(31, 91);
  }

  @Test
  void oneThatAReplicaMayYetHaveIsAskedForUntilItDoes() {
    purged.addAll(List.of("n31", "n33"));
    behind.add("n32");

    var answer = CompletableFuture.supplyAsync(() -> ask(60));
    for (int round = 0; round < 3; round++) {
      await().atMost(Duration.ofSeconds(30)).until(() -> reading.remove(new Read("n32", 31)));
    }
    behind.clear();

    assertWhole(answer.join());
  }

  /// Each round looks its replicas up, and the map does not change.
  @Test
  void aPinWaitsForAPartitionThatIsNotPlacedYetAndDoesNotSpin() {
    network.unplaced.add(0);

    assertThat(drops.pin(new TreeSet<>(Set.of(0)), deadline(0.5)).partitions()).isEmpty();

    assertThat(network.unplacedLookups).hasValueLessThan(3);
  }

  /// Nodes wake while their hedges are under way, so that responses overlap.
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void nodesThatPauseAndWakeAtRandomNeverDoubleAPartition(int seed) {
    var random = new Random(seed);
    random.ints(25, 1, NODES).forEach(node -> network.paused.add("n" + node));
    var answer = CompletableFuture.supplyAsync(() -> ask(60));
    await("a call to a paused node that has been hedged")
        .pollInterval(Duration.ofMillis(1))
        .atMost(Duration.ofSeconds(30))
        .until(() ->
            network.sent.stream()
                .filter(sent -> sent.method().equals(BranchCaller.GATHER.name()))
                .filter(sent -> network.paused.contains(sent.to()))
                .anyMatch(sent -> hasFailedOver(sent.to())));
    for (String node : List.copyOf(network.paused)) {
      // Wakes them at different points of the hedges, or at once if those have nothing to do.
      int calls = network.sent.size() + random.nextInt(4);
      await()
          .pollInterval(Duration.ofMillis(1))
          .until(() -> answer.isDone() || network.sent.size() >= calls);
      network.paused.remove(node);
    }
    assertWhole(answer.join());
  }

  /// Whether another replica has read a partition for which this node is the first choice.
  private boolean hasFailedOver(String node) {
    return reading.stream()
        .anyMatch(read ->
            !read.node().equals(node)
                && network.replicas(GroupId.of(read.partition())).getFirst().id().equals(node));
  }

  /// A clock which also shows that the root is still at work.
  private static final class CountedClock implements LongSupplier {
    /// Several rounds of the root's loop, in each of which it decides whether to give up.
    private static final int LOOKS = 200;

    private final AtomicLong looks = new AtomicLong();
    private final LongSupplier nanos;

    CountedClock(LongSupplier nanos) {
      this.nanos = nanos;
    }

    @Override
    public long getAsLong() {
      looks.incrementAndGet();
      return nanos.getAsLong();
    }

    void awaitLooks(CompletableFuture<?> unlessDone) {
      long before = looks.get();
      await().until(() -> unlessDone.isDone() || looks.get() >= before + LOOKS);
    }
  }

  /// A child of the root that has children.
  private String innerNode() {
    assertWhole(trees.getFirst().drops().ask(CUT, QUERY, deadline(60)));
    var children =
        network.sent.stream()
            .filter(sent -> sent.method().equals(BranchCaller.GATHER.name()))
            .collect(groupingBy(FakeNetwork.Sent::from, counting()));
    return network.sent.stream()
        .filter(sent -> sent.from().equals("n0") && children.containsKey(sent.to()))
        .findFirst()
        .orElseThrow()
        .to();
  }

  private long requestsTo(String node) {
    return network.sent.stream()
        .filter(new FakeNetwork.Sent("n0", node, BranchCaller.GATHER.name())::equals)
        .count();
  }

  private CoveredResult<AuditResult> ask(double seconds) {
    return drops.ask(CUT, QUERY, deadline(seconds), deadline(seconds + 120));
  }

  private static void assertWhole(CoveredResult<AuditResult> answer) {
    assertThat(summary(answer)).isEqualTo(summary(plainly(SNAPSHOTS)));
  }

  private static CoveredResult<AuditResult> plainly(List<PartitionSnapshot> snapshots) {
    return snapshots.stream().map(QUERY::run).reduce(QUERY.emptyCoveredResult(), QUERY::merge);
  }

  private static List<Object> summary(CoveredResult<AuditResult> answer) {
    return List.of(answer.coverage(), ByteBuffer.wrap(QUERY.encodeResult(answer.result())));
  }

  private static Deadline deadline(double seconds) {
    return Deadline.after(seconds, System::nanoTime);
  }

  private static PartitionSnapshot snapshot(int partition) {
    double[] coordinates = new Random(partition).doubles(2L * (partition + 1)).toArray();
    return PartitionSnapshot.of(
        partition, partition + 1, List.of(Segment.of(Points.of(Space.EUCLIDEAN_2, coordinates))));
  }

  private AggregationTree treeOn(Member member) {
    return treeOn(network, member);
  }

  private AggregationTree treeOn(FakeNetwork network, Member member) {
    return treeOn(network, member, new ReplyMemory(Long.MAX_VALUE));
  }

  private AggregationTree treeOn(FakeNetwork network, Member member, ReplyMemory replies) {
    return treeOn(network, member, replies, FAN_IN);
  }

  private AggregationTree treeOn(
      FakeNetwork network, Member member, ReplyMemory replies, int fanIn) {
    Peers own = network.peersOf(member.id());
    peers.put(member.id(), own);
    var topology = network.topologyOf(member.id());

    return new AggregationTree(
        topology,
        own,
        new FakePartitions(network, member.id()),
        Executors.newVirtualThreadPerTaskExecutor(),
        Integer.MAX_VALUE,
        fanIn,
        System::nanoTime,
        replies);
  }

  private final class FakePartitions implements PartitionAccess {
    private final FakeNetwork network;
    private final String node;

    FakePartitions(FakeNetwork network, String node) {
      this.network = network;
      this.node = node;
    }

    @Override
    public Optional<Coverage> pin(ShardId shard, Duration deadline) {
      return Optional.of(Coverage.of(SNAPSHOTS.get(shard.partition()).entry()));
    }

    @Override
    public <R> Optional<R> read(
        ShardId shard, long version, Function<PartitionSnapshot, R> reader) {
      int partition = shard.partition();
      assertThat(network.replicas(GroupId.of(partition))).extracting(Member::id).contains(node);
      reading.add(new Read(node, partition));
      if (behind.contains(node)
          || purged.contains(node)
          || (stuck.contains(node) && finished.join())) {
        return Optional.empty();
      }
      PartitionSnapshot snapshot =
          mistaken.contains(node)
              ? PartitionSnapshot.of(partition, version - 1, List.of())
              : SNAPSHOTS.get(partition);
      return Optional.of(reader.apply(snapshot));
    }

    @Override
    public boolean hasCompacted(ShardId shard, long version) {
      return purged.contains(node);
    }
  }
}
