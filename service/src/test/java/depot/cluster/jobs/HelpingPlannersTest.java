package depot.cluster.jobs;

import static depot.cluster.archive.Requester.USER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import depot.cluster.FakeNetwork;
import depot.cluster.archive.Requester;
import depot.cluster.catalog.FormatLevels;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.plan.Certificate;
import depot.plan.Coverage;
import depot.plan.PlanProgress;
import depot.plan.Question;
import depot.planner.DraftHandover;
import depot.planner.HelpingPlanners;
import depot.planner.HelpingPlanners.Ending;
import depot.planner.HelpingPlanners.Times;
import depot.planner.SearchDraft;
import depot.planner.SearchTask;
import depot.search.Deadline;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/// Three planners whose searches end, and whose clocks move, when the test says so.
class HelpingPlannersTest {
  private static final Question LONG = Question.of(5, 600);
  private static final Coverage CUT = Coverage.of(new Coverage.Entry(0, 3, 9, -7));
  private static final SearchTask TASK = new SearchTask(LONG, 0, CUT);
  private static final Times TIMES = new Times(500, 501);
  private static final RequestState ENDED = new RequestState.Unanswerable("ended");

  private record Job(DraftHandover handover, CompletableFuture<RequestState> outcome) {
    HelpingPlanners helpers() {
      return handover.helpers().orElseThrow();
    }
  }

  private record Helping(PlanJobServer.Help help, CompletableFuture<Ending> ending) {
    boolean isStopped() {
      return help.deadline().cancelled().getAsBoolean();
    }
  }

  private static final class Heard implements HelpingPlanners.Listener {
    final List<String> asked = new ArrayList<>();
    final Map<String, SearchDraft> found = new ConcurrentHashMap<>();
    final Map<String, Ending> ended = new ConcurrentHashMap<>();

    @Override
    public void asked(String planner) {
      asked.add(planner);
    }

    @Override
    public void found(String planner, SearchDraft latest) {
      found.put(planner, latest);
    }

    @Override
    public void ended(String planner, Ending ending) {
      ended.put(planner, ending);
    }
  }

  private FakeNetwork network = new FakeNetwork(4, 1);
  private final List<PlanJobServer> servers = new ArrayList<>();
  private final Map<String, Job> jobs = new ConcurrentHashMap<>();
  private final Map<String, Helping> helping = new ConcurrentHashMap<>();
  private volatile long nanos;

  @AfterEach
  void endAllWork() {
    jobs.values().forEach(job -> job.outcome().complete(ENDED));
    helping.values().forEach(it -> it.ending().complete(Ending.GIVEN_UP));
  }

  @Test
  void idlePlannersSearchTheSameTaskWithOtherSeedsAndOnlyBetterCertificatesTravel()
      throws Exception {
    Heard heard = ask(begin(true), 2);

    assertThat(helper("n1").help().task().cut()).isEqualTo(CUT);
    assertThat(helper("n1").help().task().question()).isEqualTo(LONG.withThreads(16));
    assertThat(helper("n1").help().seed()).isNotEqualTo(helper("n2").help().seed());
    assertThat(Stream.of("n1", "n2").map(node -> helper(node).help()))
        .extracting(help -> help.focus() + " for " + help.deadline().secondsLeft())
        .containsExactly("SITES for 500.0", "BOUND for 501.0");
    finish("n1", draft(5, 1));
    finish("n2", draft(6, 3));

    await().until(() -> heard.ended.size() == 2);
    assertThat(heard.ended).containsValues(Ending.AUDITED).doesNotContainValue(Ending.GIVEN_UP);
    assertThat(heard.found.get("n2")).usingRecursiveComparison().isEqualTo(draft(6, 3));
    assertThat(heard.found.get("n1"))
        .matches(it -> it.radius() == 5 && it.certificate().rows().isEmpty());
  }

  @Test
  void onlyTheFirstHelperInAnotherZoneMayFetchFromNothing() throws Exception {
    network = new FakeNetwork(4, 1, 2);

    var _ = ask(begin(true), 0);

    assertThat(helper("n1").help().isFirstInZone()).isTrue();
    assertThat(helper("n2").help().isFirstInZone()).isFalse();
  }

  @Test
  void plannersOnOneHostDoNotHelpEachOther() throws Exception {
    assertThat(ask(begin(false), 0).asked).isEmpty();
  }

  @Test
  void nobodyIsAskedBelowTheFormatLevel() throws Exception {
    Job job = begin(true);
    network.setFormatLevel(FormatLevels.RELEASE_0_4 - 1);
    assertThat(ask(job, 0).asked).isEmpty();
  }

  @Test
  void aShortQuestionGetsNoHelp() throws Exception {
    var _ = begin(true);
    assertThat(place("short", "n1", Question.of(5, 2)).handover().helpers()).isEmpty();
  }

  @Test
  void aBusyPlannerDeclinesAndAHelperGivesWayToAQuestionOfItsOwn() throws Exception {
    Job job = begin(true);
    var _ = place("b", "n1", LONG);
    Heard heard = ask(job, 0);
    await().until(() -> heard.ended.get("n1") == Ending.GIVEN_UP);
    assertThat(helper("n2").isStopped()).isFalse();

    var _ = place("c", "n2", LONG);

    assertThat(helper("n2").isStopped()).isTrue();
    assertThat(helping).containsOnlyKeys("n2");
  }

  @Test
  void aSuccessorFindsTheSearchesOfItsPredecessorUnderWay() throws Exception {
    var _ = ask(begin(true), 0);
    List<Helping> before = List.of(helper("n1"), helper("n2"));
    network.dead.add("n0");
    nanos = 2_000_000_000L;

    Job successor = place("a", "n1", LONG);

    assertThat(successor.helpers().ownSearch(LONG, 0))
        .hasValue(new HelpingPlanners.OwnSearch(CUT, new Times(498, 499)));
    assertThat(successor.helpers().ownSearch(LONG, 7)).isEmpty();
    assertThat(successor.helpers().ownSearch(Question.of(6, 600), 0)).isEmpty();
    Heard heard = ask(successor, 0);
    finish("n1", draft(5, 1));
    finish("n2", draft(6, 3));
    await().until(() -> heard.found.size() == 2);
    assertThat(List.of(helper("n1"), helper("n2"))).isEqualTo(before);
  }

  @Test
  void aSearchOfAnotherCutGivesNothingToASuccessor() throws Exception {
    var _ = ask(begin(true), 0);
    helper("n2").help().drafts().offer(draft(6, 3));
    var heard = new Heard();
    var later = new SearchTask(LONG, 0, Coverage.of(new Coverage.Entry(0, 4, 5, 1)));

    place("a", "n1", LONG).helpers().ask(later, TIMES, () -> 0, heard);

    await().until(() -> heard.ended.get("n2") == Ending.GIVEN_UP);
    assertThat(heard.found).doesNotContainKey("n2");
  }

  @Test
  void aPurgeEndsASearchAndForgetsWhatItHasFound() throws Exception {
    Heard heard = ask(begin(true), 0);
    var _ = helper("n1");

    servers.get(1).discardDrafts();
    helper("n1").help().drafts().offer(draft(5, 1));

    assertThat(helper("n1").isStopped()).isTrue();
    await().until(() -> heard.ended.get("n1") == Ending.GIVEN_UP);
    assertThat(heard.found).isEmpty();
    assertThat(place("a", "n1", LONG).helpers().ownSearch(LONG, 0)).isEmpty();
  }

  @Test
  void helpersStopWhenTheRequestEnds() throws Exception {
    Job job = begin(true);
    var _ = ask(job, 0);
    var _ = helper("n1");

    job.outcome().complete(ENDED);

    await().until(() -> helper("n1").isStopped());
  }

  @Test
  void helpersStopWhenNobodyAsksAboutThemAnyMore() throws Exception {
    Heard heard = ask(begin(true), 0);
    var _ = helper("n1");
    network.dead.add("n1");
    await().until(() -> heard.ended.containsKey("n1"));
    assertThat(helper("n1").isStopped()).isFalse();

    nanos = 11_000_000_000L;

    assertThat(helper("n1").isStopped()).isTrue();
  }

  /// Starts the planners, and the request `a` on the first.
  private Job begin(boolean ownCores) throws InterruptedException {
    for (String node : List.of("n0", "n1", "n2")) {
      servers.add(
          new PlanJobServer(
              network.topologyOf(node),
              network.peersOf(node),
              new PlannerCapacity(16, 0),
              workOn(node),
              () -> nanos,
              ownCores));
      servers.getLast().serve();
    }
    return place("a", "n0", LONG);
  }

  private Job place(String request, String planner, Question question) throws InterruptedException {
    var client =
        new PlanJobClient(
            new PlannerClient(network.topologyOf("n3"), network.peersOf("n3")),
            request,
            PlanJob.of(question, USER),
            Deadline.after(question.seconds(), () -> 0),
            null);
    client.confirm(client.place(Optional.of(planner)));
    return await().until(() -> jobs.get(request + " on " + planner), Objects::nonNull);
  }

  private static Heard ask(Job job, double knownBound) {
    var heard = new Heard();
    job.helpers().ask(TASK, TIMES, () -> knownBound, heard);
    return heard;
  }

  private Helping helper(String node) {
    return await().until(() -> helping.get(node), Objects::nonNull);
  }

  private void finish(String node, SearchDraft draft) {
    helper(node).help().drafts().offer(draft);
    helper(node).ending().complete(Ending.AUDITED);
  }

  private static SearchDraft draft(double radius, double bound) {
    Points points = Points.of(Space.EUCLIDEAN_2, radius, 0, 5, 5);
    return new SearchDraft(
        CUT, points, radius, points, new Certificate(points, new long[] {1, 2}, bound));
  }

  private PlanJobServer.Work workOn(String node) {
    return new PlanJobServer.Work() {
      @Override
      public PlanJobServer.Attempts begin(
          String request,
          Requester requester,
          Question question,
          Deadline deadline,
          long heapBytes,
          Consumer<PlanProgress> progress,
          DraftHandover handover) {
        var job = new Job(handover, new CompletableFuture<>());
        jobs.put(request + " on " + node, job);
        return () -> Optional.of(job.outcome().join());
      }

      @Override
      public Ending help(PlanJobServer.Help help) {
        var begun = new Helping(help, new CompletableFuture<>());
        helping.put(node, begun);
        return begun.ending().join();
      }
    };
  }
}
