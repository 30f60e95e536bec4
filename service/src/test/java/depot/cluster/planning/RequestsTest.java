package depot.cluster.planning;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import depot.cluster.FakeNetwork;
import depot.cluster.archive.Archive;
import depot.cluster.archive.FakeCatalog;
import depot.cluster.archive.SamplePlans;
import depot.cluster.catalog.Member;
import depot.cluster.catalog.Role;
import depot.cluster.tree.Suspects;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.plan.Progress;
import depot.plan.Publisher;
import depot.plan.Question;
import depot.search.Deadline;
import depot.search.Siting;
import java.io.IOException;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// Three planners whose work ends when the test says so.
class RequestsTest {
  private static final Question NIGHTLY = Question.of(5, 600);
  private static final Progress PROGRESS = new Progress(1, 3, 2);
  private static final RequestState PUBLISHED = new RequestState.Published(SamplePlans.listed(7));

  private record Job(Deadline deadline, CompletableFuture<RequestState> outcome) {}

  @TempDir Path directory;
  private final FakeNetwork network = new FakeNetwork(5, 1);
  private final List<Archive> archives = new ArrayList<>();
  private final List<Desk> desks = new ArrayList<>();
  private final List<Requests> nodes = new ArrayList<>();
  private final Map<String, Job> jobs = new ConcurrentHashMap<>();
  private volatile boolean ended;
  private volatile long skippedNanos;

  @BeforeEach
  void start() throws IOException {
    var catalog = new FakeCatalog();
    for (Member member : network.members()) {
      var topology = network.topologyOf(member.id());
      var wire = network.wireOf(member.id());
      var suspects = new Suspects(topology, wire, System::nanoTime);
      var archive =
          new Archive(topology, wire, catalog, suspects, directory.resolve(member.id()), 0);
      archives.add(archive);
      nodes.add(
          new Requests(
              topology,
              wire,
              suspects,
              archive,
              () -> System.nanoTime() + skippedNanos,
              InstantSource.system()));
      if (member.has(Role.PLANNER)) {
        desks.add(
            new Desk(member.id(), new Capacity(16, 0), workOn(member.id()), System::nanoTime));
        desks.getLast().serve(wire);
      }
    }
  }

  @AfterEach
  void endAllWork() {
    ended = true;
    jobs.values().forEach(job -> job.outcome().complete(PUBLISHED));
  }

  @Test
  void aPlannerThatPausesOrDiesIsReplacedAndTheClockRunsOn() throws Exception {
    var answer = new FutureTask<>(() -> nodes.get(4).answer("a", NIGHTLY));
    Thread.startVirtualThread(answer);
    job("a on n0");
    skippedNanos = 100_000_000_000L;
    network.paused.add("n0");
    // A successor gets back 3.5 of the 100 seconds, and no more.
    assertThat(job("a on n1").deadline().secondsLeft()).isLessThan(503.5);
    network.dead.add("n1");
    job("a on n2").outcome().complete(PUBLISHED);

    assertThat(answer.get()).isEqualTo(PUBLISHED);
  }

  @Test
  void aPlannerThatShutsDownIsReplacedThoughItsPlanFails() throws Exception {
    nodes.get(3).start("a", NIGHTLY);
    Job doomed = job("a on n0");
    desks.getFirst().close();
    doomed.outcome().complete(new RequestState.Failed("its pools are gone"));

    awaitState(3, new RequestState.Working("n1", PROGRESS));
  }

  @Test
  void anyNodeShowsProgressAndThenTheRefusal() throws Exception {
    nodes.get(3).start("a", NIGHTLY);
    awaitState(4, new RequestState.Working("n0", PROGRESS));
    job("a on n0").outcome().complete(new RequestState.Unavailable("gone", List.of(2)));

    awaitState(1, new RequestState.Unavailable("gone", List.of(2)));
    assertThat(jobs).containsOnlyKeys("a on n0");
    assertThat(nodes.get(1).state("b")).isEmpty();
  }

  @Test
  void aPlannerThatWasGivenUpPublishesNothingOnceItsSuccessorHasRefused() throws Exception {
    nodes.get(3).start("a", NIGHTLY);
    job("a on n0");
    network.paused.add("n0");
    job("a on n1").outcome().complete(new RequestState.Unavailable("gone", List.of(2)));
    awaitState(3, new RequestState.Unavailable("gone", List.of(2)));
    network.paused.remove("n0");

    assertNoPlanIsTaken();
  }

  @Test
  void aPlannerThatMissedAWithdrawalPublishesNothing() throws Exception {
    nodes.get(3).start("a", NIGHTLY);
    job("a on n0");
    network.dead.addAll(List.of("n0", "n1", "n2"));
    nodes.get(4).withdraw("a");
    network.dead.clear();

    assertNoPlanIsTaken();
  }

  private void assertNoPlanIsTaken() {
    Publisher publisher = archives.getFirst().publisherFor("a");
    try (Publisher.Turn turn = publisher.awaitTurn(after(60)).orElseThrow()) {
      assertThat(turn.publish(SamplePlans.at(null, 1))).isEmpty();
    }
    // The third copy of the body is made in the background, and would race the directory's removal.
    network.members().forEach(member -> network.dead.add(member.id()));
    await().until(() -> network.underWay.get() == 0);
  }

  @Test
  void aRequestThatWasToldToTryAgainIsTriedAgain() throws Exception {
    for (RequestState end :
        List.of(
            new RequestState.Busy("no seat"),
            new RequestState.Unavailable("gone", List.of(2)),
            PUBLISHED)) {
      var answer = new FutureTask<>(() -> nodes.get(4).answer("a", NIGHTLY));
      Thread.startVirtualThread(answer);
      job("a on n0");
      Objects.requireNonNull(jobs.remove("a on n0")).outcome().complete(end);
      assertThat(answer.get()).isEqualTo(end);
    }
    assertThat(nodes.get(4).answer("a", NIGHTLY)).isEqualTo(PUBLISHED);
    assertThat(jobs).isEmpty();
  }

  @Test
  void aLargeQuestionOutlivesItsPlannerThoughOnlyOneNodeHasIt() throws Exception {
    var among = new Siting.Among(new Points(Space.GEO, new double[20_000]));
    nodes.get(3).start("a", new Question(5, 60, 1, 0.1, among, false, false, false, 0, null));
    awaitState(4, new RequestState.Working("n0", PROGRESS));
    network.dead.add("n0");
    job("a on n1");

    awaitState(4, new RequestState.Working("n1", PROGRESS));
  }

  @Test
  void aWithdrawnRequestStopsItsPlanner() throws Exception {
    nodes.get(3).start("a", NIGHTLY);
    Job job = job("a on n0");
    nodes.get(4).withdraw("a");

    assertThat(job.deadline().passed()).isTrue();
    awaitState(3, new RequestState.Withdrawn());
  }

  @Test
  void idlePlannersAreUsedFirstAndOverloadIsRefused() throws Exception {
    var states = new ArrayList<RequestState>();
    for (int request = 0; request < 100; request++) {
      states.add(nodes.get(3).start("r" + request, NIGHTLY));
    }

    List.of("r0 on n0", "r1 on n1", "r2 on n2").forEach(this::job);
    assertThat(states).filteredOn(RequestState.Busy.class::isInstance).hasSize(100 - 3 * 32);
  }

  @Test
  void whatIfsNeitherStarveTheNightlyPlanNorWaitForIt() throws InterruptedException {
    var capacity = new Capacity(16, 4L << 30);
    Question whatIf = Question.of(5, 1);
    for (int seat = 0; seat < 3; seat++) {
      assertThat(capacity.await(whatIf, after(1), after(0))).isPresent();
    }

    assertThat(capacity.await(NIGHTLY, after(600), after(0)).orElseThrow().threads()).isEqualTo(16);
    assertThat(capacity.await(whatIf, after(1), after(0)).orElseThrow().threads()).isOne();
    assertThat(capacity.await(whatIf, after(1), after(0))).isEmpty();
  }

  @Test
  void aPartialPlanIsSeatedWhileOthersFillThePlanner() throws InterruptedException {
    var capacity = new Capacity(16, 0);
    var partial = new Question(5, 1, 1, 0.1, Siting.ANYWHERE, true, false, false, 0, null);
    assertThat(capacity.await(Question.of(5, 1), after(1), after(0))).isPresent();
    assertThat(capacity.await(Question.of(5, 1), after(1), after(0))).isEmpty();
    assertThat(capacity.await(partial, after(1), after(0))).isPresent();
  }

  @Test
  void allTheSeatsTogetherLeaveAQuarterOfTheHeapFree() throws InterruptedException {
    for (long heapBytes : new long[] {1L << 28, 1L << 31, 1L << 34, 1L << 37}) {
      var capacity = new Capacity(16, heapBytes);
      long granted = 0;
      for (int plan = 0; plan < 20; plan++) {
        Question question = plan % 2 == 0 ? NIGHTLY : Question.of(5, 1);
        granted +=
            capacity.await(question, after(1), after(0)).map(Capacity.Seat::heapBytes).orElse(0L);
      }
      assertThat(granted).isEqualTo(heapBytes / 4 * 3);
    }
  }

  private Desk.Work workOn(String node) {
    return (request, _, deadline, _, progress) -> {
      var job = new Job(deadline, new CompletableFuture<>());
      jobs.put(request + " on " + node, job);
      progress.accept(PROGRESS);
      return ended ? PUBLISHED : job.outcome().join();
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
    return Deadline.after(seconds, System::nanoTime);
  }
}
