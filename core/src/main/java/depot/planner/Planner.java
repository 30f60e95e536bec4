package depot.planner;

import depot.cut.Cut;
import depot.cut.NetCache;
import depot.cut.RefusalDeadline;
import depot.cut.ScopedDrops;
import depot.plan.Certificate;
import depot.plan.Coverage;
import depot.plan.Plan;
import depot.plan.PlanProgress;
import depot.plan.Question;
import depot.plan.Scope;
import depot.query.DropSource;
import depot.query.NetQuery;
import depot.search.Deadline;
import java.time.InstantSource;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// Answers a question in five steps: pin, summarise, solve, audit, issue.
///
/// @param heapBytes about the most that the searches should take
public record Planner(
    DropSource drops,
    PlanPublisher publisher,
    NetCache cache,
    long heapBytes,
    InstantSource wallClock,
    long seed) {
  /// The searches' memory follows the cells that they are given: see
  /// journal/decisions/sharing-a-planner.md.
  private static final long BYTES_PER_CELL_PER_AXIS = 256;

  private static final int MIN_CELLS = 1 << 16;

  /// Longer than a change of leader takes.
  private static final double HELPERS_QUERY_TIMEOUT_SECONDS = 5;

  /// A planner that caches nothing from other plans.
  public Planner(DropSource drops, PlanPublisher publisher, InstantSource wallClock, long seed) {
    this(drops, publisher, new NetCache(), Runtime.getRuntime().maxMemory(), wallClock, seed);
  }

  /// The largest net that a search may have.
  int maxCells() {
    long bytesPerCell = BYTES_PER_CELL_PER_AXIS * drops.space().axes();
    return Math.clamp(heapBytes / bytesPerCell, MIN_CELLS, NetQuery.MAX_CELLS);
  }

  /// @param deadline the question's seconds, counted from when it was asked
  /// @param earlier a plan to start from, unless the question wants a fresh one
  /// @throws IllegalArgumentException if the question names another space or an unknown partition
  public PlanOutcome answer(
      Question question,
      Deadline deadline,
      @Nullable Plan earlier,
      Consumer<PlanProgress> progress) {
    return answer(question, deadline, earlier, progress, DraftHandover.NONE);
  }

  /// The same, for a planner that may replace another, or be replaced.
  public PlanOutcome answer(
      Question question,
      Deadline deadline,
      @Nullable Plan earlier,
      Consumer<PlanProgress> progress,
      DraftHandover handover) {
    PlanAttempts attempts = begin(question, deadline, earlier, progress, handover);
    return Stream.generate(attempts::next).flatMap(Optional::stream).findFirst().orElseThrow();
  }

  /// The same, for a caller that makes the attempts itself.
  public PlanAttempts begin(
      Question asked,
      Deadline deadline,
      @Nullable Plan earlier,
      Consumer<PlanProgress> progress,
      DraftHandover handover) {
    Question question = asked.askedOn(LocalDate.ofInstant(wallClock.instant(), ZoneOffset.UTC));
    question.requireCompatible(drops.space(), drops.partitionsExpecting(question.scope().only()));
    Plan start = earlier == null ? null : usablePart(earlier, question);
    if (question.maxMoved() < question.k() && start == null && question.from() == null) {
      return () ->
          Optional.of(
              new PlanOutcome.Unanswerable(
                  "moves are limited, but no earlier plan for the same question was found; give the sites to start from"));
    }
    return new PlanExecution(
        within(question.scope()), question, deadline, start, progress, handover);
  }

  /// Runs the search of another planner's question, and gives the handover each better draft.
  ///
  /// @param deadline the end of the search
  /// @param earlier the plan that the task names
  /// @param timeline is given that of the search, for the log
  public HelpingPlanners.Ending help(
      SearchTask task,
      SearchFocus focus,
      Deadline deadline,
      @Nullable Plan earlier,
      DraftHandover handover,
      Consumer<String> timeline) {
    Question question = task.question();
    Planner scoped = within(question.scope());
    var timer = new StepTimer(scoped.drops, deadline);
    Plan start = earlier == null ? null : usablePart(earlier, question);
    if ((start == null ? 0 : start.id()) != task.earlierId()
        || !(PlanSearch.of(scoped, question, start, deadline, timer, _ -> {}, handover)
            instanceof SearchLoop loop)) {
      return HelpingPlanners.Ending.GIVEN_UP;
    }
    Deadline limit = deadline.extendedBy(RefusalDeadline.PROMISED_GRACE_SECONDS);
    try {
      return loop.help(
          focus, new Cut(scoped.drops, task.cut(), limit, HELPERS_QUERY_TIMEOUT_SECONDS));
    } finally {
      timeline.accept(timer.timeline());
    }
  }

  /// What carries over from an earlier plan: all of it, its sites and their ids, or nothing.
  private @Nullable Plan usablePart(Plan earlier, Question question) {
    if (!question.startsWarm()
        || earlier.space() != drops.space()
        || !earlier.question().isOfSameSeries(question)) {
      return null;
    }
    return earlier.question().hasSameDrops(question) ? earlier : ofOtherDrops(earlier);
  }

  /// A plan with a coverage from which no cut descends, so that only its sites and their ids are
  /// used.
  static Plan ofOtherDrops(Plan earlier) {
    return earlier.toBuilder()
        .coverage(Coverage.of(new Coverage.Entry(0, Long.MAX_VALUE, 0)))
        .certificate(Certificate.none(earlier.space()))
        .smallerPlans(List.of())
        .build();
  }

  /// The cached nets are of all the drops, so a narrower scope neither reads nor adds to them.
  private Planner within(Scope scope) {
    return scope.equals(Scope.EVERYTHING)
        ? this
        : new Planner(
            ScopedDrops.of(drops, scope),
            publisher,
            cache.within(scope),
            heapBytes,
            wallClock,
            seed);
  }
}
