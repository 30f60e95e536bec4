package depot.cluster.jobs;

import static depot.cluster.archive.Requester.SCHEDULE;
import static depot.cluster.archive.Requester.USER;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import depot.KnownBug;
import depot.cluster.FakeNetwork;
import depot.cluster.archive.ArchiveBackup;
import depot.cluster.archive.ArchiveUnavailableException;
import depot.cluster.archive.FakeCatalog;
import depot.cluster.archive.PlanArchive;
import depot.cluster.archive.PlanListing;
import depot.cluster.catalog.Catalog;
import depot.cluster.catalog.CatalogOnNetwork;
import depot.cluster.catalog.FormatLevels;
import depot.cluster.catalog.Member;
import depot.cluster.partition.Marks;
import depot.cluster.partition.PartitionAccess;
import depot.cluster.rpc.JsonCodec;
import depot.cluster.rpc.Peers;
import depot.cluster.tree.AggregationTree;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.index.Segment;
import depot.plan.Capacity;
import depot.plan.Coverage;
import depot.plan.Plan;
import depot.plan.Question;
import depot.plan.Scope;
import depot.plan.ShardId;
import depot.planner.DraftHandover;
import depot.planner.PlanPublisher;
import depot.query.CoveredResult;
import depot.query.LocalDropSource;
import depot.query.PartitionSnapshot;
import depot.search.Deadline;
import depot.server.api.PlanRoutes;
import depot.server.api.RequestRoutes;
import depot.server.api.RouteFixture;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.json.JsonMapper;

/// A real planner and archive, with a catalog that fails when the test says so.
@Timeout(120)
class PlanJobRunnerTest {
  /// The first draft answers it, with time to spare.
  private static final Question QUICK = Question.of(3, 600).withFactor(2.05);

  private static final String PLANS = "plans";
  private static final long LARGE_ID = 40_000_000_000L;
  private static final ArchiveBackup.Ids IDS_OF_A_BACKUP =
      new ArchiveBackup.Ids(3, 9, Map.of(), Optional.empty());

  @TempDir Path directory;
  private final FakeNetwork network = new FakeNetwork(3, 1);
  private volatile FakeCatalog catalog = new FakeCatalog();
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final List<Peers> peers = new ArrayList<>();
  private final List<PlanArchive> archives = new ArrayList<>();
  private final List<PlanJobRunner> runners = new ArrayList<>();
  private final List<Segment> batches = new CopyOnWriteArrayList<>(List.of(batch(1)));
  private final AtomicLong skippedNanos = new AtomicLong();
  private final AtomicLong stalledNanos = new AtomicLong();
  private volatile Duration lookUpTime = Duration.ZERO;
  private volatile Function<byte[], Optional<byte[]>> log = this::commit;

  @BeforeEach
  void startNodes() {
    startNodes((_, _) -> catalog.withLog((_, command, timeout) -> submit(command, timeout)));
  }

  private void startNodes(BiFunction<String, Peers, Catalog> catalogOfNode) {
    List.of(peers, archives, runners).forEach(List::clear);
    for (Member member : network.members()) {
      var topology = network.topologyOf(member.id());
      peers.add(network.peersOf(member.id()));
      var archive =
          new PlanArchive(
              topology,
              peers.getLast(),
              catalogOfNode.apply(member.id(), peers.getLast()),
              directory.resolve(member.id()),
              1 << 30);
      archives.add(archive);
      var tree =
          new AggregationTree(
              topology, peers.getLast(), new Batches(), threads, 1, 2, System::nanoTime);
      runners.add(new PlanJobRunner(tree, archive, InstantSource.system()));
    }
  }

  @AfterEach
  void awaitCopies() {
    network.members().forEach(member -> network.dead.add(member.id()));
    await().until(() -> network.underWay.get() == 0);
    threads.shutdown();
  }

  @Test
  void aWithdrawnRequestEndsAtItsFirstReservationAndStoresNothing() throws Exception {
    withdraw();

    assertThat(answer("a", QUICK)).isEqualTo(new RequestState.Withdrawn());
    assertThat(network.sent).noneMatch(call -> call.method().equals("archive.put"));
  }

  @Test
  void aPlannerThatMissedAWithdrawalStopsThoughItIsFarFromPublishing() throws Exception {
    withdraw();
    log = command -> is("reserve", command) ? Optional.empty() : commit(command);

    assertThat(answer("a", Question.of(50, 3_600))).isEqualTo(new RequestState.Withdrawn());
  }

  @Test
  void aSuccessorThatCannotPublishGivesThePlanOfTheFirstPlanner() throws Exception {
    long first = planOf(answer("a", QUICK)).id();
    log = command -> is("trace-request", command) ? commit(command) : Optional.empty();

    assertThat(planOf(answer("a", QUICK)).id()).isEqualTo(first);
  }

  @Test
  void aPlanUnderANameThatWasReservedMeanwhileIsTriedOnce() throws Exception {
    archives.getFirst().reserveName("n0", "nightly", () -> true);

    assertThat(answer("a", QUICK.withName("nightly")))
        .isInstanceOf(RequestState.Unanswerable.class);
  }

  /// With no seconds, the search begins without the earlier plan, and must begin again.
  @ParameterizedTest
  @ValueSource(ints = {0, 600})
  void aPauseOfTheCatalogDoesNotLoseTheEarlierPlan(int seconds) throws Exception {
    Question question = Question.of(3, seconds).withFactor(2.05);
    long first = planOf(answer("first", question)).id();
    failLookUpsOfTheEarlierPlan(2);

    assertThat(planOf(answer("a", question)).movement())
        .isNotNull()
        .extracting(Plan.Movement::fromPlan)
        .isEqualTo(first);
  }

  @Test
  void norDoesItRefuseALimitOnMoves() throws Exception {
    planOf(answer("first", QUICK));
    failLookUpsOfTheEarlierPlan(2);

    assertThat(answer("a", QUICK.withMaxMoved(1))).isInstanceOf(RequestState.Published.class);
  }

  /// Publishing would have waited that long for its own commit.
  @Test
  void aCatalogThatTakesFiveSecondsForTheLookUpRefusesNoPlan() throws Exception {
    lookUpTime = Duration.ofSeconds(5);

    assertThat(answer("a", Question.of(3, 0))).isInstanceOf(RequestState.Published.class);
  }

  /// The node that was asked may not have heard of the old refusal in time to reopen the request.
  @Test
  void aRequestThatIsStillClosedIsNotGivenTheReasonOfAnEarlierRefusal() throws Exception {
    var old = new RequestState.Unanswerable("there are no drops to plan for");
    var note = new RequestNotes.Note(PlanJob.of(QUICK, USER), 0, old);
    archives.getLast().close("a", JsonMapper.shared().writeValueAsString(note));

    assertThat(answer("a", QUICK)).isInstanceOf(RequestState.Unavailable.class);
  }

  /// The restore does not know of the plan's partition, as if that was added after it began.
  @Test
  void noPlanTakesAnIdThatARestoreHasYetToBringBack() throws Exception {
    beginRestoreOfAnotherPartition();

    assertThat(answer("a", QUICK))
        .isInstanceOf(RequestState.Unavailable.class)
        .asString()
        .contains("a restore has not finished");

    archives.getFirst().backup().restore(IDS_OF_A_BACKUP, 0);
    assertThat(planOf(answer("b", QUICK)).id()).isGreaterThan(IDS_OF_A_BACKUP.newestPlan());
  }

  /// The backup is of a cluster that was itself restored.
  @Test
  void norOnceItHasBroughtBackALargeOne() throws Exception {
    restoreALargePlan();

    assertThat(answer("a", QUICK))
        .isInstanceOf(RequestState.Unavailable.class)
        .asString()
        .contains("a restore has not finished");

    var ids = new ArchiveBackup.Ids(LARGE_ID + 1, 9, Map.of("", LARGE_ID), Optional.empty());
    archives.getFirst().backup().restore(ids, 0);
    assertThat(planOf(answer("b", QUICK)).id()).isGreaterThan(ids.newestPlan());
  }

  @Test
  void norOnceAllThatItHasBroughtBackAreDeleted() throws Exception {
    restoreALargePlan();
    archives.getFirst().delete(LARGE_ID);

    RequestState end = answer("a", QUICK);

    assertThat(end).isInstanceOf(RequestState.Unavailable.class);
  }

  @Test
  void plansGoOnBesideARestoreFromFiles() throws Exception {
    archives.getFirst().beginLevel3();
    beginRestoreOfAnotherPartition();
    archives.getFirst().backup().restore(IDS_OF_A_BACKUP, 0);
    Question scoped = QUICK.withScope(new Scope(List.of(0), List.of(), List.of()));

    long first = planOf(answer("a", scoped)).id();

    assertThat(planOf(answer("b", scoped)).id()).isEqualTo(first + 1);
  }

  /// The catalog is new, and its restore has brought back one plan so far.
  private void restoreALargePlan() throws Exception {
    planOf(answer("old", QUICK));
    PlanListing old = archives.getFirst().latest(null).first().orElseThrow();
    byte[] body = archives.getFirst().backup().body(old).orElseThrow();
    await().until(() -> network.underWay.get() == 0);
    catalog = new FakeCatalog();
    startNodes();
    archives.getFirst().beginLevel3();
    beginRestoreOfAnotherPartition();
    var entry = new ArchiveBackup.Entry(LARGE_ID, old.publishedAt(), "old", old.header().body());
    archives.getFirst().backup().restore(entry, body);
  }

  private void beginRestoreOfAnotherPartition() {
    commit(
        "{\"command\":\"records\",\"records\":{\"action\":\"begin-restore\",\"partitions\":[1]}}"
            .getBytes(UTF_8));
  }

  @Test
  void aRestoreFindsAPlanThatTookOneOfItsIdsAsItBegan() throws Exception {
    planOf(answer("a", QUICK));
    ArchiveBackup backup = archives.getFirst().backup();
    var same = new ArchiveBackup.Entry(1, Instant.EPOCH, "a", "");
    var other = new ArchiveBackup.Entry(1, Instant.EPOCH, "old", "");

    assertThat(backup.planInPlaceOf(List.of(same), IDS_OF_A_BACKUP)).isEmpty();
    assertThat(backup.planInPlaceOf(List.of(other), IDS_OF_A_BACKUP)).contains(1L);
  }

  @Test
  void anEarlierPlanThatIsLostForGoodIsNotWaitedFor() throws Exception {
    loseFirstPlan();

    assertThat(planOf(answer("a", QUICK)).movement()).isNull();
  }

  /// The living nodes' copies are gone, and nobody can tell whether the dead one's is.
  @Test
  void aSeriesGoesOnThoughItsLastPlanIsOnlyOnADeadNode() throws Exception {
    loseFirstPlan();
    network.dead.add("n2");

    var lookup = new EarlierPlanLookup(archives.getFirst(), QUICK, PlanPublisher.ALONE);
    var _ = lookup.find(Deadline.after(0, System::nanoTime));

    KnownBug.expectFailure(
        "K38",
        "whose ids the sites keep, cannot be read",
        () -> assertThat(lookup.failure()).isEmpty());
  }

  /// Calls to a machine that is switched off end only at their timeout.
  @Test
  void norIsAHolderThatWasRemovedAndIsSilent() throws Exception {
    loseFirstPlan();
    network.removed.add("n2");
    network.paused.add("n2");

    await()
        .atMost(Duration.ofMinutes(1))
        .ignoreException(ArchiveUnavailableException.class)
        .until(() -> archives.getFirst().earlier(QUICK).isEmpty());
  }

  /// With no seconds, the search begins before it is known that there is no earlier plan.
  @ParameterizedTest
  @ValueSource(ints = {0, 600})
  void theSitesOfADeletedPlanLendTheirIdsToNone(int seconds) throws Exception {
    Question question = Question.of(3, seconds).withFactor(2.05);
    Plan first = planOf(answer("first", question));
    archives.getLast().delete(first.id());
    failLookUpsOfTheEarlierPlan(2);

    Plan second = planOf(answer("a", question));
    assertThat(second.labels()).allMatch(label -> label.id() >= first.nextSiteId());
    assertThat(planOf(answer("b", question.withFresh(true))).labels())
        .allMatch(label -> label.id() >= second.nextSiteId());
  }

  @Test
  void aDefaultQuestionIsAnsweredDuringAnUpgrade() throws Exception {
    network.setFormatLevel(FormatLevels.OLDEST_SERVED);

    assertThat(planOf(answer("a", Question.of(1, 1))).sites().size()).isOne();
  }

  @Test
  void aPlanStatesItsLimitOnCandidatesOnlyOnceEveryNodeKnowsOfThat() throws Exception {
    Points plots = Points.of(Space.EUCLIDEAN_2, 0.5, 0.5, 9, 9);
    Question question = Question.of(2, 0).withCandidates(plots).withCapacity("300").withFresh(true);
    for (int level : List.of(FormatLevels.RELEASE_0_3, FormatLevels.RELEASE_0_4)) {
      network.setFormatLevel(level);

      Plan plan = planOf(answer("at level " + level, question));

      boolean states = level == FormatLevels.RELEASE_0_4;
      assertThat(plan.radius()).as("each plot has one depot").isGreaterThan(10);
      assertThat(plan.details(Capacity.Outcome.class).orElseThrow().perCandidate())
          .isEqualTo(states ? 1 : 0);
      assertThat(plan.lowerBound() > 1).as("the bound counts on the limit").isEqualTo(states);
    }
  }

  private void loseFirstPlan() throws Exception {
    String body = ((RequestState.Published) answer("first", QUICK)).plan().header().body();
    for (Member member : network.members()) {
      Path file = directory.resolve(member.id()).resolve(body);
      await().until(() -> Files.exists(file));
    }
    await().until(() -> network.underWay.get() == 0);
    for (Member member : network.members()) {
      Files.delete(directory.resolve(member.id()).resolve(body));
    }
    for (PlanArchive archive : archives) {
      archive.maintainIfDue();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aWaitingClientIsNotHandedAPlanWhoseEntryCommittedLate(boolean underAnotherLeader)
      throws Exception {
    PlanRequests node = nodeWhoseFirstPlanCommitsLate(underAnotherLeader);
    var submission = new PlanRequests.Submission("a", true, QUICK, USER);

    assertThatThrownBy(() -> node.answer(submission, () -> false))
        .isInstanceOf(ArchiveUnavailableException.class)
        .hasMessageContainingAll("plan 1 is published", "new Idempotency-Key");

    var anew = new PlanRequests.Submission("b", true, QUICK, USER);
    Plan plan = planOf(node.answer(anew, () -> false).state());
    assertThat(plan.coverage().entries().getFirst().version())
        .as("the version covered")
        .isEqualTo(2);
  }

  @Test
  void aClientThatPollsIsToldTheAgeOfAPlanWhoseEntryCommittedLate() throws Exception {
    PlanRequests node = nodeWhoseFirstPlanCommitsLate(true);
    planOf(answer("a", QUICK));
    try (var http = routesOf(node)) {
      var reply =
          await()
              .atMost(Duration.ofSeconds(50))
              .until(() -> http.get("/v1/requests/a").join(), it -> it.statusCode() == 303);

      assertThat(Double.parseDouble(reply.headers().firstValue("Depot-Cut-Age").orElse("0")))
          .isGreaterThanOrEqualTo(30);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "\"\""})
  void anEmptyKeyReplaysNoPlan(String key) throws Exception {
    try (var http = routesOf(node())) {
      assertThat(post(http, key).headers().firstValue("Location")).contains("/v1/plans/1");
      batches.add(batch(2));

      assertThat(post(http, key).headers().firstValue("Location")).contains("/v1/plans/2");
    }
  }

  @Test
  void a503ThatAPlanMayFollowHasNoStateAndItsKeyGetsThatPlan() throws Exception {
    try (var http = routesOf(node())) {
      List<byte[]> uncommitted = stallAtTheFirstPlan();

      HttpResponse<String> inDoubt = post(http, "key");

      assertThat(inDoubt.statusCode()).isEqualTo(503);
      assertThat(inDoubt.body()).contains("may still appear").doesNotContain("\"state\"");
      commit(uncommitted.getFirst());
      log = this::commit;
      HttpResponse<String> again = post(http, "key");
      assertThat(again.headers().firstValue("Location")).contains("/v1/plans/1");
      assertThat(again.headers().firstValue("Idempotent-Replayed")).contains("true");
    }
  }

  private static HttpResponse<String> post(RouteFixture http, String key) {
    String question = "{\"k\": 3, \"seconds\": 600, \"factor\": 2.05}";
    return http.postJson("/v1/plans", question, "Idempotency-Key", key).join();
  }

  private RouteFixture routesOf(PlanRequests node) throws IOException {
    var drops = new LocalDropSource(Space.EUCLIDEAN_2, List.of(), ForkJoinPool.commonPool());
    var plans = new PlanRoutes(archives.getFirst());
    return new RouteFixture(
        new RequestRoutes(node, plans, drops, 600, InstantSource.system(), UUID::randomUUID)
            ::addTo);
  }

  @Test
  void aFreshPlanIsHandedOverByANodeThatNeverHeardFromTheLeaderThatListedIt() throws Exception {
    assertThat(answerOnAnotherNodeAfterALongSearch(catalog::replaceLeader))
        .isInstanceOf(RequestState.Published.class);
  }

  /// A reading that is half a minute ahead stands for a reply that took as long.
  @Test
  void andByOneWhoseFirstReplyFromThatLeaderWaitedForItsElection() throws Exception {
    catalog.advance(Duration.ofSeconds(30));
    assertThat(archives.getLast().leaderTime(Duration.ZERO)).isPresent();
    catalog.advance(Duration.ofSeconds(-30));

    assertThat(answerOnAnotherNodeAfterALongSearch(() -> {}))
        .isInstanceOf(RequestState.Published.class);
  }

  private RequestState answerOnAnotherNodeAfterALongSearch(Runnable onceListed) throws Exception {
    node();
    log =
        command -> {
          Optional<byte[]> reply = commit(command);
          if (is("publish", command)) {
            stalledNanos.addAndGet(Duration.ofMinutes(5).toNanos());
            onceListed.run();
          }
          return reply;
        };
    return answerOnAnotherNode(QUICK);
  }

  /// It still answers the node that was asked, so the idle planner does not take over.
  @Test
  void aPlannerThatIsCutOffFromTheCatalogsLeaderAloneStillPublishes() throws Exception {
    startNodes(new CatalogOnNetwork(network, "n1", directory)::join);
    node();
    new PlanJobServer(
            network.topologyOf("n1"),
            peers.get(1),
            new PlannerCapacity(1, 1 << 30),
            runners.get(1),
            this::slowNanos)
        .serve();
    network.cutLinks.add(Set.of("n0", "n1"));

    RequestState end = answerOnAnotherNode(Question.of(3, 0));

    assertThat(end).isInstanceOf(RequestState.Published.class);
  }

  private RequestState answerOnAnotherNode(Question question) throws Exception {
    return new PlanRequests(
            network.topologyOf("n2"),
            peers.getLast(),
            archives.getLast(),
            () -> slowNanos() + stalledNanos.get(),
            InstantSource.system())
        .answer(new PlanRequests.Submission("a", false, question, USER), () -> false)
        .state();
  }

  /// The time that passes in the look-up stands for the moment at which a plan turns 10 s old.
  @Test
  void aKeyThatIsSentAgainJustAsItsPlanGrowsOldGetsNoSecondPlan() throws Exception {
    PlanRequests node = node();
    var submission = new PlanRequests.Submission("a", true, QUICK, USER);
    long first = planOf(answer("a", QUICK)).id();
    var stalled = new AtomicBoolean();
    log =
        command -> {
          if (is("trace-request", command) && !stalled.getAndSet(true)) {
            stall();
          }
          return commit(command);
        };

    assertThat(planOf(node.answer(submission, () -> false).state()).id()).isEqualTo(first);
    assertThat(stalled).isTrue();
  }

  @Test
  void aKeyWhoseEntryCommittedLateHasOnePlan() throws Exception {
    PlanRequests node = nodeWhoseFirstPlanCommitsLate(false);
    var submission = new PlanRequests.Submission("a", true, QUICK, USER);
    var _ = catchThrowable(() -> node.answer(submission, () -> false));

    PlanRequests.SubmissionResult again = node.answer(submission, () -> false);

    assertThat(archives.getFirst().latest(null).newestId()).as("plans made").isOne();
    assertThat(planOf(again.state()).id()).isOne();
    assertThat(again.replayed()).isTrue();
  }

  /// The look-up is optional, and gives up after a second.
  @Test
  void aKeyThatIsSentAgainWhileTheCatalogIsSlowGetsNoSecondPlan() throws Exception {
    PlanRequests node = node();
    var submission = new PlanRequests.Submission("a", true, QUICK, USER);
    planOf(node.answer(submission, () -> false).state());
    failFirstLookUpOfARequest(this::stall);

    var _ = catchThrowable(() -> node.answer(submission, () -> false));

    assertThat(archives.getFirst().latest(null).newestId()).isOne();
  }

  @Test
  void norIsAnAsynchronousOnePlannedAgainOrTakenForNew() throws Exception {
    PlanRequests node = node();
    long first = planOf(answer("a", QUICK)).id();
    failFirstLookUpOfARequest(() -> {});

    var again = node.start(new PlanRequests.Submission("a", true, QUICK, USER));

    assertThat(again.replayed()).isTrue();
    assertThat(planOf(again.state()).id()).isEqualTo(first);
  }

  /// A node that has just woken may get no answer to its look-up.
  @Test
  void aFinalRefusalStandsThoughItsLookUpFails() throws Exception {
    PlanRequests node = node();
    var refusal = new RequestState.Unanswerable("there are no drops");
    var notes = new RequestNotes(archives.getFirst(), InstantSource.system());
    var _ = notes.close("a", null, PlanJob.of(QUICK, USER), refusal);
    failFirstLookUpOfARequest(() -> {});

    var copy = new PlanRequests.Submission("a", true, QUICK, USER, 0, true);

    assertThat(node.start(copy).state()).isEqualTo(refusal);
    assertThat(node.answer(copy, () -> false).state()).isEqualTo(refusal);
    assertThat(archives.getFirst().latest(null).newestId()).isZero();
  }

  @Test
  void noNoteGetsAPositionAndAPurgeCleansThoseOfAnEarlierRelease() throws Exception {
    PlanArchive archive = archives.getFirst();
    var notes = new RequestNotes(archive, InstantSource.system());
    String reason = "of partitions [1, 2], the candidate site at %s is off the map";
    String position = "[39.123457, -9.8E-5]";
    PlanJob job = PlanJob.of(QUICK, USER);
    var _ =
        notes.close("new", null, job, new RequestState.Unanswerable(reason.formatted(position)));
    var _ =
        archive.close(
            "old", notes.finalNote(job, new RequestState.Unanswerable(reason)).formatted(position));
    assertThat(archive.trace("new", null).note())
        .contains("[1, 2]", "off the map")
        .doesNotContain("39.12");
    assertThat(archive.trace("old", null).note()).contains(position);

    archive.forgetQuestions(List.of());

    assertThat(archive.trace("old", null).note()).contains("off the map").doesNotContain("39.12");
  }

  private void failFirstLookUpOfARequest(Runnable meanwhile) {
    var failed = new AtomicBoolean();
    log =
        command -> {
          if (is("trace-request", command) && !failed.getAndSet(true)) {
            meanwhile.run();
            return Optional.empty();
          }
          return commit(command);
        };
  }

  @Test
  void aDateWhoseEntryCommittedLateGetsNoSecondPlan() throws Exception {
    var night = new PlanRequests.Submission("nightly-2020-01-04", true, QUICK, SCHEDULE);

    planOf(nodeWhoseFirstPlanCommitsLate(false).answer(night, () -> false).state());

    assertThat(archives.getFirst().latest(null).newestId()).isOne();
  }

  private PlanRequests nodeWhoseFirstPlanCommitsLate(boolean underAnotherLeader) throws Exception {
    var stalled = new AtomicBoolean();
    log =
        command -> {
          Optional<byte[]> reply = commit(command);
          if (is("publish", command) && !stalled.getAndSet(true)) {
            stall();
            if (underAnotherLeader) {
              catalog.replaceLeader();
            }
            batches.add(batch(2));
            return Optional.empty();
          }
          return reply;
        };
    return node();
  }

  private PlanRequests node() throws Exception {
    archives.getFirst().beginLevel3();
    var capacity = new PlannerCapacity(1, 1 << 30);
    new PlanJobServer(
            network.topologyOf("n0"),
            peers.getFirst(),
            capacity,
            runners.getFirst(),
            this::slowNanos)
        .serve();
    return new PlanRequests(
        network.topologyOf("n0"),
        peers.getFirst(),
        archives.getFirst(),
        () -> slowNanos() + stalledNanos.get(),
        InstantSource.system());
  }

  /// Half a minute passes, and the node that is asked reads the leader's clock as every node does.
  private void stall() {
    stalledNanos.addAndGet(Duration.ofSeconds(30).toNanos());
    catalog.advance(Duration.ofSeconds(30));
    assertThat(archives.getFirst().leaderTime(Duration.ZERO)).isPresent();
  }

  /// The question's time ends while the catalog is silent. Returns the plans' uncommitted entries.
  private List<byte[]> stallAtTheFirstPlan() {
    var uncommitted = new CopyOnWriteArrayList<byte[]>();
    log =
        command -> {
          if (is("publish", command)) {
            uncommitted.add(command);
            skippedNanos.set(Duration.ofSeconds(610).toNanos());
          }
          return uncommitted.isEmpty() ? commit(command) : Optional.empty();
        };
    return uncommitted;
  }

  @Test
  void aRequestWhoseEntryIsUncommittedIsNotCalledRefused() throws Exception {
    List<byte[]> uncommitted = stallAtTheFirstPlan();
    RequestState end = answer("a", QUICK);
    assertThat(JsonCodec.decode(JsonCodec.encode(end), RequestState.class).mayHavePlan()).isTrue();

    log = this::commit;
    commit(uncommitted.getFirst());

    Optional<PlanListing> listed = archives.getFirst().trace("a", null).first();
    KnownBug.expectFailure(
        "KL15",
        "containing value: PlanListing[id=1,",
        () -> assertThat(listed).as("the late plan").isEmpty());
  }

  @Test
  void aPlanThatIsDeletedBeforeItsPlannerHearsOfItIsNotMadeAgain() throws Exception {
    var deleted = new AtomicBoolean();
    log =
        command -> {
          Optional<byte[]> reply = commit(command);
          if (is("publish", command) && !deleted.getAndSet(true)) {
            assertThatCode(() -> archives.getLast().delete(1)).doesNotThrowAnyException();
            return Optional.empty();
          }
          return reply;
        };

    RequestState end = answer("a", QUICK);

    assertThat(archives.getFirst().latest(null).newestId()).as("plans made").isOne();
    assertThat(end).isEqualTo(new RequestState.Withdrawn());
  }

  private void withdraw() throws ArchiveUnavailableException {
    var note = new RequestNotes.Note(PlanJob.of(QUICK, USER), 0, new RequestState.Withdrawn());
    archives.getLast().close("a", JsonMapper.shared().writeValueAsString(note));
  }

  private void failLookUpsOfTheEarlierPlan(int times) {
    var left = new AtomicInteger(times);
    log =
        command ->
            is("earlier-in-series", command) && left.getAndDecrement() > 0
                ? Optional.empty()
                : commit(command);
  }

  private Optional<byte[]> submit(byte[] command, Duration timeout) {
    return is("earlier-in-series", command) && timeout.compareTo(lookUpTime) < 0
        ? Optional.empty()
        : log.apply(command);
  }

  private Optional<byte[]> commit(byte[] command) {
    return catalog.submit(PLANS, command, Duration.ZERO);
  }

  private static boolean is(String kind, byte[] command) {
    return new String(command, UTF_8).startsWith("{\"command\":\"" + kind + '"');
  }

  /// Runs at a tenth of the speed, so that a slow machine refuses nothing.
  private long slowNanos() {
    return System.nanoTime() / 10 + skippedNanos.get();
  }

  private RequestState answer(String request, Question question) {
    Deadline deadline = Deadline.after(question.seconds(), this::slowNanos);
    try (PlanJobServer.Attempts attempts =
        runners
            .getFirst()
            .begin(
                request,
                USER,
                question.withThreads(1),
                deadline,
                128 << 20,
                _ -> {},
                DraftHandover.NONE)) {
      return Stream.generate(attempts::next).flatMap(Optional::stream).findFirst().orElseThrow();
    }
  }

  private Plan planOf(RequestState state) throws ArchiveUnavailableException {
    assertThat(state).isInstanceOf(RequestState.Published.class);
    return archives.getFirst().read(((RequestState.Published) state).plan(), Duration.ofMinutes(1));
  }

  private static Segment batch(long seed) {
    return Segment.of(Points.of(Space.EUCLIDEAN_2, new Random(seed).doubles(1_000).toArray()));
  }

  /// One partition, whose version is the number of its batches.
  private final class Batches implements PartitionAccess {
    @Override
    public Optional<Coverage> pin(ShardId shard, Duration timeout) {
      return read(shard, batches.size(), snapshot -> Coverage.of(snapshot.entry()));
    }

    @Override
    public Optional<CoveredResult<Marks>> compare(
        ShardId shard, Optional<Marks.Mark> pinned, Marks marks, Duration timeout) {
      return pin(shard, timeout).map(current -> new CoveredResult<>(current, Marks.NONE));
    }

    @Override
    public <R> Optional<R> read(
        ShardId shard, long version, Function<PartitionSnapshot, R> reader) {
      List<Segment> covered = List.copyOf(batches).subList(0, (int) version);
      return Optional.of(reader.apply(PartitionSnapshot.of(shard.partition(), version, covered)));
    }
  }
}
