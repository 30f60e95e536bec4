package depot.cluster.jobs;

import static depot.cluster.archive.Requester.ADMINISTRATOR;
import static depot.cluster.archive.Requester.SCHEDULE;
import static depot.cluster.archive.Requester.USER;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import depot.cluster.FakeNetwork;
import depot.cluster.Waits;
import depot.cluster.archive.ArchiveUnavailableException;
import depot.cluster.archive.FakeCatalog;
import depot.cluster.archive.PlanArchive;
import depot.cluster.archive.SamplePlans;
import depot.cluster.catalog.FormatLevels;
import depot.cluster.catalog.Member;
import depot.cluster.catalog.NodeRole;
import depot.cluster.rpc.Peers;
import depot.cluster.rpc.RpcEndpoint;
import depot.cluster.rpc.RpcException;
import depot.cluster.rpc.RpcTransport;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.plan.Certificate;
import depot.plan.Coverage;
import depot.plan.PlanProgress;
import depot.plan.Question;
import depot.plan.Siting;
import depot.plan.SolidDiscs;
import depot.planner.DraftHandover;
import depot.planner.PlanPublisher;
import depot.planner.SearchDraft;
import depot.search.Deadline;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import org.eclipse.jetty.server.Handler;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.json.JsonMapper;

/// Three planners whose work ends, and whose clocks move, when the test says so.
class PlanRequestsTest {
  private static final Question LONG = Question.of(5, 600);
  private static final Question CURVE = Question.sites(List.of(3, 4, 5)).withSeconds(600);
  private static final PlanProgress PROGRESS = new PlanProgress(1, 3, 2);
  private static final RequestState PUBLISHED = new RequestState.Published(SamplePlans.listed(7));

  private record Job(
      int threads,
      Deadline deadline,
      DraftHandover handover,
      CompletableFuture<RequestState> outcome) {}

  @TempDir Path directory;
  private final FakeNetwork network = new FakeNetwork(5, 1);
  private final List<PlanArchive> archives = new ArrayList<>();
  private final List<PlanJobServer> servers = new ArrayList<>();
  private final List<PlanRequests> nodes = new ArrayList<>();
  private final Map<String, Job> jobs = new ConcurrentHashMap<>();
  private volatile boolean ended;
  private volatile long skippedNanos;
  private volatile long skippedNanosOnPlanners;

  @BeforeEach
  void startNodes() throws IOException {
    var catalog = new FakeCatalog();
    for (Member member : network.members()) {
      var topology = network.topologyOf(member.id());
      var peers = network.peersOf(member.id());

      var archive = new PlanArchive(topology, peers, catalog, directory.resolve(member.id()), 0);
      archives.add(archive);
      nodes.add(
          new PlanRequests(topology, peers, archive, () -> skippedNanos, InstantSource.system()));
      if (member.has(NodeRole.PLANNER)) {
        servers.add(
            new PlanJobServer(
                topology,
                peers,
                new PlannerCapacity(16, 0),
                workOn(member.id()),
                () -> skippedNanosOnPlanners));
        servers.getLast().serve();
      }
    }
  }

  @AfterEach
  void endAllWork() {
    ended = true;
    // Ends any search for a planner.
    skippedNanos = Duration.ofDays(1).toNanos();
    jobs.values().forEach(job -> job.outcome().complete(PUBLISHED));
  }

  @Test
  void aQuestionAboveTheClustersFormatLevelIsRefusedUntilThatLevelIsReached() throws Exception {
    int needed = LONG.formatLevel();
    int level = network.formatLevel();
    var refusal = new RequestState.Unanswerable(FormatLevels.notReached(needed, needed - 1));
    network.setFormatLevel(needed - 1);

    assertThat(start(4, "a", LONG)).isEqualTo(refusal);
    assertThat(answer(4, "a", () -> false)).isEqualTo(refusal);
    assertThat(jobs).isEmpty();

    network.setFormatLevel(level);
    assertThat(start(4, "a", LONG)).isInstanceOf(RequestState.Working.class);
  }

  @Test
  void aLateCopyKeepsAFinalRefusalThoughTheClusterCouldTakeItByThen() throws Exception {
    var submission = new PlanRequests.Submission("a", true, LONG, USER, 0, true);
    int level = network.formatLevel();
    network.setFormatLevel(LONG.formatLevel() - 1);
    RequestState refusal = nodes.get(4).start(submission).state();
    network.setFormatLevel(level);

    assertThat(nodes.get(3).start(submission).state())
        .isInstanceOf(RequestState.Unanswerable.class)
        .isEqualTo(refusal);
    assertThat(jobs).isEmpty();
  }

  @Test
  void aLateCopyIsStillForbiddenANameThatHasBecomeFree() throws Exception {
    archives.getFirst().reserveName("n0", "nightly", () -> true);
    Question named = LONG.withName("nightly");
    var copy = new PlanRequests.Submission("a", true, named, USER, 0, true);
    assertThatThrownBy(() -> nodes.get(4).start(copy)).isInstanceOf(NotPermittedException.class);

    archives.getFirst().reserveName("n0", null, () -> true);

    assertThatThrownBy(() -> nodes.get(3).start(copy)).isInstanceOf(NotPermittedException.class);
    // As if its look-up had timed out.
    PlanPublisher late = archives.getFirst().publisherFor("a", USER);
    assertThat(late.publish(SamplePlans.issuedBy(late, SamplePlans.at("nightly", 1)))).isEmpty();
    assertThat(late.lastFailure()).contains("is reserved");
    assertThat(start(4, "b", named)).isInstanceOf(RequestState.Working.class);
  }

  @Test
  void aUserWhoIsForbiddenANameDoesNotEndAnAdministratorsRequestUnderTheSameKey() throws Exception {
    archives.getFirst().reserveName("n0", "nightly", () -> true);
    Question named = LONG.withName("nightly");
    var ofUser = new PlanRequests.Submission("a", true, named, USER, 0, true);
    assertThatThrownBy(() -> nodes.get(4).start(ofUser)).isInstanceOf(NotPermittedException.class);

    var allowed = new PlanRequests.Submission("a", true, named, ADMINISTRATOR, 0, true);

    assertThat(nodes.get(4).start(allowed).state()).isInstanceOf(RequestState.Working.class);
    assertThat(archives.getFirst().trace("a", null).closed()).isFalse();
  }

  @Test
  void aWithdrawalThatAPlannerMissesIsAnnouncedToTheDataNodes() throws Exception {
    start(4, "a", LONG);
    network.dead.add("n0");

    assertThat(nodes.get(4).withdraw("a", USER)).isTrue();

    await().until(() -> network.sent.contains(new FakeNetwork.Sent("n4", "n3", "tree.withdraw")));
  }

  @Test
  void aWarmUpStartsNoJobAndLeavesNoNote() throws Exception {
    nodes.getLast().warmUp(LONG);

    assertThat(nodes.getFirst().list().requests()).isEmpty();
    assertThat(nodes.getFirst().state("warm-up")).isEmpty();
  }

  /// The chain needs the true age: the request may have been withdrawn and forgotten meanwhile.
  @Test
  void aPauseAfterANoteWasReadCountsTowardsTheRequestsAge() throws Exception {
    var working = new RequestState.Working("n0", null);
    var note = new RequestNotes.Note(PlanJob.of(LONG, USER), 0, working);
    archives.get(4).trace("a", JsonMapper.shared().writeValueAsString(note));
    InstantSource pausing =
        () -> {
          skippedNanos = Duration.ofMinutes(5).toNanos();
          return Instant.EPOCH;
        };
    var node =
        new PlanRequests(
            network.topologyOf("n4"),
            network.peersOf("n4"),
            archives.get(4),
            () -> skippedNanos,
            pausing);

    assertThat(node.state("a")).isPresent();

    assertThat(job("a on n0").deadline().secondsElapsed()).isEqualTo(300);
  }

  @Test
  void aPlannerThatPausesOrDiesIsReplacedAndTheClockRunsOn() throws Exception {
    var answer = new FutureTask<>(() -> answer(4, "a", () -> false));
    Thread.startVirtualThread(answer);
    job("a on n0");
    skippedNanos = 100_000_000_000L;
    network.paused.add("n0");
    // A successor with no draft gets none of the 100 seconds back.
    assertThat(job("a on n1").deadline().secondsLeft()).isEqualTo(500);
    network.dead.add("n1");
    job("a on n2").outcome().complete(PUBLISHED);

    assertThat(answer.get()).isEqualTo(PUBLISHED);
  }

  @Test
  void theStandbyGetsTheRequestAndTheLatestDraftThoughAnotherPlannerIsIdle() throws Exception {
    start(3, "a", LONG);
    start(3, "other", Question.of(5, 5));
    job("other on n1");
    SearchDraft first = draft(3, 1);
    offer("a on n0", first);
    // Only the sites are sent now.
    offer(
        "a on n0",
        new SearchDraft(
            first.cut(), draft(2, 1).sites(), 2, first.spareSites(), first.certificate()));
    network.dead.add("n0");

    assertThat(job("a on n1").handover().inherited().orElseThrow())
        .usingRecursiveComparison()
        .isEqualTo(draft(2, 1));
  }

  @Test
  void aPurgeDiscardsTheDraftOfAPlannerThatIsGone() throws Exception {
    var key = Standby.Key.of("b", PlanJob.of(LONG, USER));
    var sites = Optional.of(DraftUpdate.Sites.of(draft(3, 1)));
    var proof = Optional.of(DraftUpdate.Proof.of(draft(3, 1)));
    PlannerClient planner = plannersOf("n0");
    var timeOnly = new DraftUpdate(key, "proof", 100, Optional.empty(), Optional.empty());
    assertThat(planner.update("n1", new DraftUpdate(key, "proof", 100, sites, proof)))
        .hasValue(true);
    assertThat(planner.update("n1", timeOnly)).as("it has the rest").hasValue(true);

    servers.get(1).discardDrafts();

    assertThat(planner.update("n1", timeOnly)).as("it has the rest").hasValue(false);
  }

  @Test
  void theStandbyIsSentADraftForEachValueOfK() throws Exception {
    start(3, "a", CURVE);
    DraftHandover handover = job("a on n0").handover();
    var standby = new Standby(System::nanoTime);
    standby.serve(network.peersOf("n1"));
    var key = Standby.Key.of("a", PlanJob.of(CURVE, USER));

    handover.forK(3).offer(draft(3, 1));
    handover.forK(4).offer(draft(4, 1));

    for (int k : List.of(3, 4)) {
      var held = await().until(() -> standby.take(key.forK(k)), Optional::isPresent);
      assertThat(held.orElseThrow().draft()).usingRecursiveComparison().isEqualTo(draft(k, 1));
    }
  }

  @Test
  void aSuccessorGetsEachDraftForItsOwnValueOfKAndTheLeastTimeLeft() throws Exception {
    start(3, "a", CURVE);
    job("a on n0");
    var key = Standby.Key.of("a", PlanJob.of(CURVE, USER));
    for (int k : List.of(3, 4)) {
      var sites = Optional.of(DraftUpdate.Sites.of(draft(k, 1)));
      var proof = Optional.of(DraftUpdate.Proof.of(draft(k, 1)));
      var update = new DraftUpdate(key.forK(k), "proof", 100 * k, sites, proof);
      await().until(() -> plannersOf("n0").update("n1", update).orElse(false));
    }
    network.dead.add("n0");

    Job successor = job("a on n1");

    assertThat(successor.deadline().secondsLeft()).isBetween(200.0, 350.0);
    DraftHandover handover = successor.handover();
    assertThat(handover.inherited()).isEmpty();
    assertThat(List.of(3, 4, 5).stream().map(k -> handover.forK(k).inherited()).toList())
        .usingRecursiveComparison()
        .isEqualTo(List.of(Optional.of(draft(3, 1)), Optional.of(draft(4, 1)), Optional.empty()));
  }

  @Test
  void anIdlePlannerStartsAfreshIfTheStandbyHasNoSlot() throws Exception {
    start(3, "a", LONG);
    start(3, "other", LONG);
    job("other on n1");
    offer("a on n0", draft(3, 1));
    network.dead.add("n0");

    assertThat(job("a on n2").handover().inherited()).isEmpty();
  }

  @Test
  void aQuestionThatIsAskedAgainAfterItsNodeDiedGetsOnlyTheTimeThatWasLeft() throws Exception {
    var _ = inBackground(() -> answer(0, "a", () -> false));
    job("a on n0");
    skippedNanosOnPlanners = 2_000_000_000L;
    offer("a on n0", draft(3, 1));
    var again = new PlanJobClient(plannersOf("n4"), "a", PlanJob.of(LONG, USER), after(600), null);

    again.confirm(again.place(Optional.of("n1")));

    assertThat(job("a on n1").deadline().secondsLeft()).isEqualTo(598.75);
  }

  /// As when the schedules of two planners differ.
  @Test
  void aDraftServesNoOtherQuestionUnderTheSameId() throws Exception {
    start(3, "a", LONG);
    offer("a on n0", draft(3, 1));
    PlanJob other = PlanJob.of(Question.of(6, 600), USER);

    var client = new PlanJobClient(plannersOf("n4"), "a", other, after(600), null);
    client.confirm(client.place(Optional.of("n1")));

    assertThat(job("a on n1").handover().inherited()).isEmpty();
  }

  @Test
  void aStandbyThatHasRestartedIsSentTheWholeDraftAgain() throws Exception {
    start(3, "a", LONG);
    SearchDraft draft = draft(3, 2);
    offer("a on n0", draft);
    var restarted = new Standby(() -> 0);
    restarted.serve(network.peersOf("n1"));

    await().until(() -> restarted.holds("a"));
    assertThat(restarted.take(Standby.Key.of("a", PlanJob.of(LONG, USER))).orElseThrow().draft())
        .usingRecursiveComparison()
        .isEqualTo(draft);

    await().until(() -> restarted.holds("a"));
    job("a on n0").outcome().complete(new RequestState.Unavailable("gone", List.of(2)));
    await().until(() -> !restarted.holds("a"));
  }

  private PlannerClient plannersOf(String node) {
    return new PlannerClient(network.topologyOf(node), network.peersOf(node));
  }

  /// Returns once the standby has it. One update may be under way, and a third follows the second.
  private void offer(String job, SearchDraft draft) {
    job(job).handover().offer(draft);
    network.sent.clear();
    await()
        .until(() ->
            network.sent.stream().filter(it -> it.method().equals(Standby.UPDATE.name())).count()
                >= 3);
  }

  private static SearchDraft draft(double radius, long version) {
    Points sites = Points.of(Space.EUCLIDEAN_2, radius, 0, 5, 5);
    Points rows = Points.of(Space.EUCLIDEAN_2, 1, 2, 3, 4);
    var discs = new SolidDiscs(rows, new double[] {2, 3}, new double[] {0, 1}, new long[] {5, 6});
    return new SearchDraft(
        Coverage.of(new Coverage.Entry(0, version, 9, -7)),
        sites,
        radius,
        Points.of(Space.EUCLIDEAN_2, 7, 7),
        new Certificate(rows, new long[] {1, 2}, 1.5, discs, Certificate.Centres.ANYWHERE));
  }

  @Test
  void aTakeoverDoesNotMoveTheRefusal() throws Exception {
    var _ = inBackground(() -> answer(4, "a", () -> false));
    job("a on n0");
    skippedNanos = 100_000_000_000L;
    network.dead.add("n0");
    Deadline successors = job("a on n1").deadline();

    assertThat(successors.secondsElapsed()).isEqualTo(100);
  }

  @Test
  void aPlannerStopsWorkThatIsOverdueThoughNobodyTellsIt() throws Exception {
    start(3, "a", LONG);
    Deadline deadline = job("a on n0").deadline();
    skippedNanosOnPlanners = 605_000_000_000L;
    assertThat(deadline.cancelled().getAsBoolean()).isFalse();

    skippedNanosOnPlanners = 610_000_000_000L;
    assertThat(deadline.cancelled().getAsBoolean()).isTrue();
  }

  @Test
  void aQuestionIsRefusedAtItsDeadlineThoughItsPlannerWorksOn() throws Exception {
    Future<RequestState> plain = inBackground(() -> answer(4, "b", () -> false));
    job("b on n0");
    start(3, "a", LONG);
    skippedNanos = 610_000_000_000L;

    assertThat(plain.get()).isEqualTo(PlanJobClient.overdue(new RequestState.Working("n0", null)));
    await()
        .ignoreExceptions()
        .until(() -> nodes.get(3).state("a").orElseThrow() instanceof RequestState.Unavailable);
    assertNoPlanIsTaken();
  }

  /// The calls say that the request is new, as they did when they were sent.
  @Test
  void aPlannerThatReadsItsCallsOnlyAfterTheRefusalStartsNoPlan() throws Exception {
    RpcTransport wire = network.transportOf("n4");
    var unread = new CopyOnWriteArrayList<Callable<byte[]>>();
    var toPausedPlanners =
        new RpcTransport() {
          @Override
          public byte[] send(RpcEndpoint to, String method, byte[] request, Duration timeout)
              throws RpcException {
            if (method.equals(PlanJobServer.POLL.name())) {
              unread.add(() -> wire.send(to, method, request, timeout));
              skippedNanos = 610_000_000_000L;
            }
            throw new RpcException(RpcException.Kind.NO_REPLY, "paused");
          }

          @Override
          public void handle(String method, Handler<byte[], byte[]> handler) {}
        };
    var peers =
        new Peers(
            "n4",
            toPausedPlanners,
            id -> network.member(id).map(Member::endpoint),
            () -> {},
            System::nanoTime);
    var node =
        new PlanRequests(
            network.topologyOf("n4"),
            peers,
            archives.get(4),
            () -> skippedNanos,
            InstantSource.system());
    assertThat(
            node.answer(new PlanRequests.Submission("a", false, LONG, USER), () -> false).state())
        .isInstanceOf(RequestState.Unavailable.class);

    skippedNanosOnPlanners = skippedNanos;
    unread.getFirst().call();
    unread.getFirst().call();

    await().during(Duration.ofSeconds(1)).untilAsserted(() -> assertThat(jobs).isEmpty());
  }

  /// The catalog ignores its timeout here, as a thread that is stuck on a disk would.
  @Test
  void theNodeThatIsAskedRefusesOnItsOwnTimerWhateverHangs() throws Exception {
    var never = new CompletableFuture<Optional<byte[]>>();
    var topology = network.topologyOf("n4");
    var peers = network.peersOf("n4");
    var archive =
        new PlanArchive(
            topology, peers, new FakeCatalog().withLog((_, _, _) -> never.join()), directory, 0);
    var node = new PlanRequests(topology, peers, archive, System::nanoTime, InstantSource.system());
    var almostDue = new PlanRequests.Submission("a", true, LONG, USER, 609.8, false);

    assertThat(node.answer(almostDue, () -> false).state())
        .matches(RequestState::mayHavePlan)
        .isInstanceOfSatisfying(
            RequestState.Unavailable.class,
            refusal ->
                assertThat(refusal.reason()).contains("no planner has taken", "depot status"));
    assertThatThrownBy(() -> node.start(almostDue)).isInstanceOf(ArchiveUnavailableException.class);
    assertThatThrownBy(() -> node.state("a")).isInstanceOf(ArchiveUnavailableException.class);
  }

  @Test
  void aQuestionThatIsSentToTwoNodesIsPlannedOnceThoughAnotherPlannerIsIdleByThen()
      throws Exception {
    start(3, "other", LONG);
    start(3, "a", LONG);
    job("a on n1");
    job("other on n0").outcome().complete(PUBLISHED);
    await().atMost(Waits.PROMPTLY).until(() -> nodes.get(4).list().requests().size() == 1);

    assertThat(start(4, "a", LONG))
        .isInstanceOfSatisfying(
            RequestState.Working.class, working -> assertThat(working.planner()).isEqualTo("n1"));
    assertThat(jobs).containsOnlyKeys("other on n0", "a on n1");
  }

  @Test
  void aPlannerThatShutsDownIsReplacedThoughItsPlanFails() throws Exception {
    start(3, "a", LONG);
    Job doomed = job("a on n0");
    servers.getFirst().close();
    doomed.outcome().complete(new RequestState.Failed("its pools are gone"));

    awaitState(3, new RequestState.Working("n1", PROGRESS));
  }

  @Test
  void anyNodeShowsProgressAndThenTheRefusal() throws Exception {
    start(3, "a", LONG);
    awaitState(4, new RequestState.Working("n0", PROGRESS));
    job("a on n0").outcome().complete(new RequestState.Unavailable("gone", List.of(2)));

    awaitState(1, new RequestState.Unavailable("gone", List.of(2)));
    assertThat(jobs).containsOnlyKeys("a on n0");
    assertThat(nodes.get(1).state("b")).isEmpty();
  }

  @Test
  void aPlannerThatWasGivenUpPublishesNothingOnceItsSuccessorHasRefused() throws Exception {
    start(3, "a", LONG);
    job("a on n0");
    network.paused.add("n0");
    job("a on n1").outcome().complete(new RequestState.Unavailable("gone", List.of(2)));
    awaitState(3, new RequestState.Unavailable("gone", List.of(2)));
    network.paused.remove("n0");

    assertNoPlanIsTaken();
  }

  @Test
  void thePlanOfAPlannerThatWasGivenUpIsHandedOverThoughItsSuccessorRanOutOfTime()
      throws Exception {
    var answer = inBackground(() -> answer(4, "a", () -> false));
    job("a on n0");
    network.paused.add("n0");
    Job successors = job("a on n1");
    PlanPublisher publisher = archives.get(2).publisherFor("a", USER);
    assertThat(publisher.publish(SamplePlans.issuedBy(publisher, SamplePlans.at(null, 1))))
        .isPresent();
    skippedNanos = Duration.ofMillis(609_701).toNanos();
    successors.outcome().complete(new RequestState.Unavailable("late", List.of()));

    assertThat(answer.get()).isInstanceOf(RequestState.Published.class);
    network.members().forEach(member -> network.dead.add(member.id()));
    await().until(() -> network.underWay.get() == 0);
  }

  @Test
  void aPlannerThatMissedAWithdrawalPublishesNothing() throws Exception {
    start(3, "a", LONG);
    job("a on n0");
    network.dead.addAll(List.of("n0", "n1", "n2"));
    nodes.get(4).withdraw("a", USER);
    network.dead.clear();

    assertNoPlanIsTaken();
  }

  @Test
  void askingAboutARequestWhosePlanWasDeletedDoesNotRunItAgain() throws Exception {
    start(3, "a", LONG);
    PlanPublisher publisher = archives.getFirst().publisherFor("a", USER);
    assertThat(publisher.publish(SamplePlans.issuedBy(publisher, SamplePlans.at("mistake", 1))))
        .isPresent();
    job("a on n0").outcome().complete(PUBLISHED);
    await().until(() -> nodes.get(3).state("a").orElseThrow() instanceof RequestState.Published);
    archives.getFirst().delete(1);
    network.dead.add("n0");

    assertThat(nodes.get(4).state("a")).contains(new RequestState.Withdrawn());
    assertThat(jobs).containsOnlyKeys("a on n0");
    await().until(() -> network.underWay.get() == 0);
  }

  private void assertNoPlanIsTaken() {
    PlanPublisher publisher = archives.getFirst().publisherFor("a", USER);
    assertThat(publisher.publish(SamplePlans.issuedBy(publisher, SamplePlans.at(null, 1))))
        .isEmpty();
    // The third copy of the body is made in the background, and would race the directory's removal.
    network.members().forEach(member -> network.dead.add(member.id()));
    await().until(() -> network.underWay.get() == 0);
  }

  @Test
  void aRequestThatWasToldToTryAgainIsTriedAgain() throws Exception {
    for (RequestState end :
        List.of(
            new RequestState.Unanswerable("no drops yet"),
            new RequestState.Unavailable("gone", List.of(2)),
            new RequestState.Busy("no slot"),
            PUBLISHED)) {
      network.dead.clear();
      if (end instanceof RequestState.Busy) {
        // Only this refusal moves a request to another planner.
        network.dead.addAll(List.of("n1", "n2"));
      }
      var answer = new FutureTask<>(() -> answer(4, "a", () -> false));
      Thread.startVirtualThread(answer);
      job("a on n0");
      Objects.requireNonNull(jobs.remove("a on n0")).outcome().complete(end);
      assertThat(answer.get()).isEqualTo(end);
    }
    // The planner remembers a plan that this test's chain does not list, as after a deletion.
    assertThat(answer(4, "a", () -> false)).isEqualTo(new RequestState.Withdrawn());
    assertThat(jobs).isEmpty();
  }

  /// As when the catalog did not answer the lookup, and another planner had published the plan.
  @Test
  void aReplayThatOnlyTheChainRecognisesIsMarkedToo() throws Exception {
    var submission = new PlanRequests.Submission("a", true, LONG, USER);
    var result = new FutureTask<>(() -> nodes.get(4).answer(submission, () -> false));
    Thread.startVirtualThread(result);
    job("a on n0").outcome().complete(new RequestState.Published(SamplePlans.listed(7), true));

    assertThat(result.get().replayed()).isTrue();
  }

  @Test
  void aLargeQuestionOutlivesItsPlannerThoughOnlyOneNodeHasIt() throws Exception {
    var among = new Siting.Among(new Points(Space.GEO, new double[20_000]));
    start(3, "a", Question.of(5, 60).withSiting(among));
    awaitState(4, new RequestState.Working("n0", PROGRESS));
    network.dead.add("n0");
    job("a on n1");

    awaitState(4, new RequestState.Working("n1", PROGRESS));
  }

  @Test
  void aWithdrawnRequestStopsItsPlanner() throws Exception {
    start(3, "a", LONG);
    Job job = job("a on n0");
    nodes.get(4).withdraw("a", USER);

    assertThat(job.deadline().passed()).isTrue();
    awaitState(3, new RequestState.Withdrawn());
  }

  @Test
  void aPlainRequestEndsWhenTheLastClientUnderItsKeyHasLeftAndMayThenBeAskedAgain()
      throws Exception {
    var firstLeft = new AtomicBoolean();
    var secondLeft = new AtomicBoolean();
    var polls = new AtomicInteger();
    Future<RequestState> first = inBackground(() -> answer(3, "a", firstLeft::get));
    Job job = job("a on n0");
    Future<RequestState> second =
        inBackground(() -> answer(4, "a", () -> polls.incrementAndGet() > 0 && secondLeft.get()));
    await().until(() -> polls.get() > 1);

    firstLeft.set(true);
    first.get();
    assertThat(job.deadline().passed()).isFalse();
    secondLeft.set(true);
    second.get();
    assertThat(job.deadline().passed()).isTrue();
    assertThat(nodes.get(1).list().requests()).isEmpty();

    jobs.remove("a on n0");
    job.outcome().complete(new RequestState.Unavailable("cancelled", List.of()));
    Future<RequestState> again = inBackground(() -> answer(4, "a", () -> false));
    job("a on n0").outcome().complete(PUBLISHED);
    assertThat(again.get()).isEqualTo(PUBLISHED);
  }

  @Test
  void aPlainRequestEndsWhenItsNodeFallsSilentButOneLeftToRunGoesOn() throws Exception {
    var stalled = new CompletableFuture<Boolean>();
    var polls = new AtomicInteger();
    start(3, "left to run", LONG);
    var _ = inBackground(() -> answer(4, "a", () -> polls.incrementAndGet() > 2 && stalled.join()));
    await().until(() -> polls.get() > 2);
    assertThat(job("a on n1").deadline().passed()).isFalse();

    skippedNanosOnPlanners = 6_000_000_000L;
    assertThat(job("a on n1").deadline().passed()).isTrue();
    assertThat(job("left to run on n0").deadline().passed()).isFalse();
    stalled.complete(true);
  }

  @Test
  void aCancelledPlainRequestGetsNoPlanEvenIfItIsAskedAgain() throws Exception {
    Future<RequestState> waiting = inBackground(() -> answer(3, "a", () -> false));
    Job job = job("a on n0");
    assertThat(nodes.get(4).withdraw("a", USER)).isTrue();

    assertThat(job.deadline().passed()).isTrue();
    assertThat(waiting.get()).isEqualTo(new RequestState.Withdrawn());
    assertThat(answer(4, "a", () -> false)).isEqualTo(new RequestState.Withdrawn());
    assertThat(nodes.get(4).withdraw("unknown", USER)).isFalse();
    assertNoPlanIsTaken();
  }

  @Test
  void onlyAnAdministratorAsksUnderTheSchedulesNameOrCancelsSuchARequest() throws Exception {
    archives.getFirst().reserveName("n0", "nightly", () -> true);
    var named = Question.of(5, 600).withName("nightly");
    PlanRequests node = nodes.get(4);
    assertThatThrownBy(() -> node.start(new PlanRequests.Submission("a", false, named, USER)))
        .isInstanceOf(NotPermittedException.class);

    node.start(new PlanRequests.Submission("what-if", false, LONG, ADMINISTRATOR));
    node.start(new PlanRequests.Submission("a", false, named, ADMINISTRATOR));
    assertThat(node.list().requests())
        .extracting(open -> open.id() + " as " + open.requester())
        .containsExactly("a as ADMINISTRATOR", "what-if as USER");
    assertThatThrownBy(() -> node.withdraw("a", USER)).isInstanceOf(NotPermittedException.class);
    assertThat(node.withdraw("a", ADMINISTRATOR)).isTrue();
  }

  /// The what-if that holds the only long slot does not even stop when it is told to.
  @Test
  void theScheduleTakesTheCoresOfAFullPlannerAndTheWhatIfResumesAfterIt() throws Exception {
    network.dead.addAll(List.of("n1", "n2"));
    start(3, "r0", LONG);
    Job whatIf = job("r0 on n0");
    skippedNanosOnPlanners = 1_000_000_000L;
    for (int request = 1; request < 32; request++) {
      start(3, "r" + request, LONG);
    }
    assertThat(start(3, "one too many", LONG)).isInstanceOf(RequestState.Busy.class);

    var submission = new PlanRequests.Submission("night", true, Question.of(5, 10), SCHEDULE);
    var night = inBackground(() -> nodes.get(4).answer(submission, () -> false).state());
    await().atMost(Waits.PROMPTLY).until(() -> whatIf.deadline().passed());
    skippedNanosOnPlanners = 2_000_000_000L;
    assertThat(job("night on n0").threads()).isEqualTo(16);

    jobs.remove("r0 on n0");
    whatIf.outcome().complete(new RequestState.Unavailable("cancelled", List.of()));
    await()
        .untilAsserted(() ->
            assertThat(nodes.get(4).list().requests())
                .hasSize(33)
                .filteredOn(OpenRequest::isRunning)
                .extracting(OpenRequest::id)
                .containsExactly("night"));
    assertThat(nodes.get(4).list().unreachablePlanners()).containsExactly("n1", "n2");
    job("night on n0").outcome().complete(PUBLISHED);
    assertThat(night.get()).isEqualTo(PUBLISHED);
    assertThat(job("r0 on n0").threads()).isEqualTo(16);
    assertThat(job("r0 on n0").deadline().passed()).isFalse();
  }

  @Test
  void theScheduleGetsAllCoresBesideLongWhatIfsAndLaterOnesGetOneThread() throws Exception {
    var capacity = new PlannerCapacity(16, 32L << 30);
    PlannerCapacity.Slot first = capacity.await(LONG, USER, after(600), after(0)).orElseThrow();
    PlannerCapacity.Slot second = capacity.await(LONG, USER, after(600), after(0)).orElseThrow();
    PlannerCapacity.Slot night =
        capacity.await(Question.of(5, 10), SCHEDULE, after(10), after(0)).orElseThrow();

    assertThat(night.threads()).isEqualTo(16);
    assertThat(List.of(first, second)).allMatch(PlannerCapacity.Slot::isPreempted);
    assertThat(capacity.await(Question.of(5, 5), USER, after(5), after(0)).orElseThrow().threads())
        .isOne();
    assertThat(capacity.await(LONG, USER, after(600), after(0))).isEmpty();
    assertThat(night.isPreempted()).isFalse();
  }

  @Test
  void usersWhoFillANodeLeaveRoomForAnAdministrator() throws Exception {
    start(3, "a", LONG);
    var waiting = new ArrayList<Future<RequestState>>();
    while (waiting.size() < 257) {
      waiting.add(inBackground(() -> answer(4, "a", () -> false)));
    }
    await().atMost(Duration.ofMinutes(1)).until(() -> waiting.stream().anyMatch(Future::isDone));

    var own = new PlanRequests.Submission("b", false, LONG, ADMINISTRATOR);
    var answer = inBackground(() -> nodes.get(4).answer(own, () -> false).state());
    await().atMost(Duration.ofMinutes(1)).until(() -> answer.isDone() || jobs.size() > 1);
    endAllWork();

    assertThat(answer.get()).isEqualTo(PUBLISHED);
  }

  @Test
  void usersWhoFillAPlannerLeaveAnAdministratorItsNextSlot() throws Exception {
    network.dead.addAll(List.of("n1", "n2"));
    start(3, "r0", LONG);
    Job running = job("r0 on n0");
    for (int request = 1; request < 32; request++) {
      start(3, "r" + request, LONG);
    }
    skippedNanosOnPlanners = 1_000_000_000L;

    var own = new PlanRequests.Submission("own", true, LONG, ADMINISTRATOR);
    assertThat(nodes.get(4).start(own).state()).isInstanceOf(RequestState.Working.class);
    await().atMost(Duration.ofMinutes(1)).until(() -> isQueued("own"));
    assertThat(running.deadline().passed()).as("pre-empted").isFalse();
    running.outcome().complete(PUBLISHED);

    await().atMost(Duration.ofMinutes(1)).until(() -> jobs.size() > 1);
    assertThat(jobs).containsOnlyKeys("r0 on n0", "own on n0");
  }

  private static boolean isQueued(String request) {
    return Thread.getAllStackTraces().entrySet().stream()
        .filter(thread -> thread.getKey().getName().equals("plan-" + request))
        .filter(thread -> Arrays.toString(thread.getValue()).contains("Object.wait"))
        .flatMap(thread -> Arrays.stream(thread.getValue()))
        .anyMatch(frame -> frame.getClassName().equals(PlannerCapacity.class.getName()));
  }

  @Test
  void aFloodOfReplaysAsksTheCatalogAFewAtATimeAndTakesNoTurnOfAnAdministrator() throws Exception {
    var mayAnswer = new CompletableFuture<Void>();
    var lookups = new AtomicInteger();
    var catalog = new FakeCatalog();
    var slow =
        catalog.withLog((table, command, timeout) -> {
          if (new String(command, UTF_8).contains("replay")) {
            lookups.incrementAndGet();
            mayAnswer.join();
          }
          return catalog.submit(table, command, timeout);
        });
    var topology = network.topologyOf("n4");
    var peers = network.peersOf("n4");
    var archive = new PlanArchive(topology, peers, slow, directory.resolve("slow"), 0);
    var node = new PlanRequests(topology, peers, archive, System::nanoTime, InstantSource.system());
    var replay = new PlanRequests.Submission("replay", true, LONG, USER);
    ended = true;
    try {
      for (int client = 0; client < 64; client++) {
        var _ = inBackground(() -> node.answer(replay, () -> true).state());
      }
      await().atMost(Duration.ofMinutes(1)).until(() -> lookups.get() == 64);
      var further = inBackground(() -> node.answer(replay, () -> true).state());
      await().atMost(Duration.ofMinutes(1)).until(() -> further.isDone() || lookups.get() > 64);

      assertThat(lookups).hasValue(64);
      assertThat(further.get()).isInstanceOf(RequestState.Busy.class);
      var own = new PlanRequests.Submission("b", true, LONG, ADMINISTRATOR);
      assertThat(node.start(own).state()).isNotInstanceOf(RequestState.Busy.class);
    } finally {
      mayAnswer.complete(null);
    }
  }

  @Test
  void idlePlannersAreUsedFirstAndOverloadIsRefused() throws Exception {
    var states = new ArrayList<RequestState>();
    for (int request = 0; request < 100; request++) {
      states.add(start(3, "r" + request, LONG));
    }

    List.of("r0 on n0", "r1 on n1", "r2 on n2").forEach(this::job);
    assertThat(states).filteredOn(RequestState.Busy.class::isInstance).hasSize(100 - 3 * 32);
  }

  @Test
  void aWhatIfGoesToTheBusyPlannerThatWouldGiveItMostThreads() throws Exception {
    start(3, "r0", LONG);
    start(3, "r1", Question.of(5, 6));
    start(3, "r2", LONG);
    List.of("r0 on n0", "r1 on n1", "r2 on n2").forEach(this::job);

    for (String id : List.of("a", "b", "c")) {
      assertThat(((RequestState.Working) start(3, id, Question.of(5, 2))).planner())
          .isEqualTo("n1");
      assertThat(job(id + " on n1").threads()).isEqualTo(4);
      job(id + " on n1").outcome().complete(PUBLISHED);
      await().atMost(Waits.PROMPTLY).until(() -> servers.get(1).openRequests().length == 1);
    }
  }

  @Test
  void aRequestThatFoundNoSlotMovesOnceToAPlannerThatHasOne() throws Exception {
    var end = inBackground(() -> answer(4, "a", () -> false));
    var noSlot = new RequestState.Busy("no slot");

    job("a on n0").outcome().complete(noSlot);
    job("a on n1").outcome().complete(noSlot);

    assertThat(end.get()).isEqualTo(noSlot);
    assertThat(jobs).containsOnlyKeys("a on n0", "a on n1");
  }

  @Test
  void shortPlansNeitherStarveALongOneNorWaitForIt() throws InterruptedException {
    var capacity = new PlannerCapacity(16, 4L << 30);
    Question whatIf = Question.of(5, 1);
    for (int slot = 0; slot < 3; slot++) {
      assertThat(capacity.await(whatIf, USER, after(1), after(0))).isPresent();
    }

    assertThat(capacity.await(LONG, USER, after(600), after(0)).orElseThrow().threads())
        .isEqualTo(16);
    assertThat(capacity.await(whatIf, USER, after(1), after(0)).orElseThrow().threads()).isOne();
    assertThat(capacity.await(whatIf, USER, after(1), after(0))).isEmpty();
  }

  @Test
  void aPartialPlanGetsASlotWhileOthersFillThePlanner() throws InterruptedException {
    var capacity = new PlannerCapacity(16, 0);
    var partial = Question.of(5, 1).withAllowPartial(true);
    assertThat(capacity.await(Question.of(5, 1), USER, after(1), after(0))).isPresent();
    assertThat(capacity.await(Question.of(5, 1), USER, after(1), after(0))).isEmpty();
    assertThat(capacity.await(partial, USER, after(1), after(0))).isPresent();
  }

  @Test
  void allTheSlotsTogetherLeaveAQuarterOfTheHeapFree() throws InterruptedException {
    for (long heapBytes : new long[] {1L << 28, 1L << 31, 1L << 34, 1L << 37}) {
      var capacity = new PlannerCapacity(16, heapBytes);
      long granted = 0;
      for (int plan = 0; plan < 20; plan++) {
        Question question = plan % 2 == 0 ? LONG : Question.of(5, 1);
        granted +=
            capacity
                .await(question, USER, after(1), after(0))
                .map(PlannerCapacity.Slot::heapBytes)
                .orElse(0L);
      }
      assertThat(granted).isEqualTo(heapBytes / 4 * 3);
    }
  }

  private RequestState answer(int node, String id, BooleanSupplier clientDisconnected)
      throws InterruptedException, IOException {
    return nodes
        .get(node)
        .answer(new PlanRequests.Submission(id, true, LONG, USER), clientDisconnected)
        .state();
  }

  private RequestState start(int node, String id, Question question)
      throws InterruptedException, IOException {
    return nodes.get(node).start(new PlanRequests.Submission(id, true, question, USER)).state();
  }

  private static Future<RequestState> inBackground(Callable<RequestState> call) {
    var task = new FutureTask<>(call);
    Thread.startVirtualThread(task);
    return task;
  }

  private PlanJobServer.Work workOn(String node) {
    return (request, _, question, deadline, _, progress, handover) -> {
      var job = new Job(question.threads(), deadline, handover, new CompletableFuture<>());
      jobs.put(request + " on " + node, job);
      progress.accept(PROGRESS);
      return () -> Optional.of(ended ? PUBLISHED : job.outcome().join());
    };
  }

  private Job job(String name) {
    await().until(() -> jobs.containsKey(name));
    return Objects.requireNonNull(jobs.get(name));
  }

  private void awaitState(int node, RequestState expected) {
    await().untilAsserted(() -> assertThat(nodes.get(node).state("a")).hasValue(expected));
  }

  private static Deadline after(double seconds) {
    return Deadline.after(seconds, () -> 0);
  }
}
