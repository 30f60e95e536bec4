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
import depot.plan.Settings;
import depot.query.DropSource;
import depot.query.NetQuery;
import depot.search.Deadline;
import java.time.InstantSource;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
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

  /// No cut descends from it.
  static final Coverage OF_OTHER_DROPS = Coverage.of(new Coverage.Entry(0, Long.MAX_VALUE, 0));

  private static final String NO_SITES_TO_START_FROM =
      "moves are limited, but no earlier plan for the same question was found; give the sites to start from";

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
    return begin(question, deadline, earlier, progress, handover).toEnd();
  }

  /// The same, for a caller that makes the attempts itself.
  public PlanAttempts begin(
      Question asked,
      Deadline deadline,
      @Nullable Plan earlier,
      Consumer<PlanProgress> progress,
      DraftHandover handover) {
    Question question = dated(asked);
    Plan start = earlier == null ? null : usablePart(earlier, question);
    if (question.needsBase()) {
      return refusing(
          question
              .settings()
              .find(Settings.BASE_PLAN)
              .map(id ->
                  "there is no plan %s to start from; it may have expired, or been deleted"
                      .formatted(id))
              .orElse("no base plan was found whose sites could be closed; name one"));
    }
    if (question.limitsMoves() && start == null && question.from() == null) {
      return refusing(NO_SITES_TO_START_FROM);
    }
    return new PlanExecution(
        within(question.scope()), question, deadline, start, Optional.empty(), progress, handover);
  }

  /// The same for a what-if, which starts from the plan of another question.
  ///
  /// @throws IllegalArgumentException unless the question [allows one][Question#allowsBase]
  public PlanAttempts beginFrom(
      Basis basis,
      Question asked,
      Deadline deadline,
      Consumer<PlanProgress> progress,
      DraftHandover handover) {
    asked.requireBaseAllowed();
    WhatIf whatIf;
    try {
      whatIf = WhatIf.of(dated(asked), basis, this);
    } catch (UnanswerableException unfit) {
      return refusing(String.valueOf(unfit.getMessage()));
    }
    Question question = whatIf.question();
    if (question.limitsMoves() && whatIf.asEarlier().isEmpty()) {
      return refusing(NO_SITES_TO_START_FROM);
    }
    return new PlanExecution(
        within(question.scope()),
        question,
        deadline,
        null,
        Optional.of(whatIf),
        progress,
        handover);
  }

  private Question dated(Question asked) {
    Question question = asked.askedOn(LocalDate.ofInstant(wallClock.instant(), ZoneOffset.UTC));
    question.requireCompatible(drops.space(), drops.partitionsExpecting(question.scope().only()));
    return question;
  }

  private static PlanAttempts refusing(String reason) {
    return () -> Optional.of(new PlanOutcome.Unanswerable(reason));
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
        || !(PlanSearch.of(
                scoped, question, start, Optional.empty(), deadline, timer, _ -> {}, handover)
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
        .coverage(OF_OTHER_DROPS)
        .certificate(Certificate.none(earlier.space()))
        .smallerPlans(List.of())
        .build();
  }

  /// The cached nets are of all the drops, so a narrower scope neither reads nor adds to them.
  Planner within(Scope scope) {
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
