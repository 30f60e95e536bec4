package depot.cluster.jobs;

import depot.plan.Plan;
import depot.plan.Question;
import depot.planner.DraftHandover;
import depot.planner.PlanOutcome;
import depot.planner.SearchDraft;
import depot.spatial.Rounding;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/// Searches for the scheduled question before it is asked, in rounds that each go on from the last.
/// While the factor changes they grow longer, and once it does not the search rests. See
/// journal/decisions/background-search.md.
///
/// Only the thread of a [BackgroundPlanner] uses it.
final class BackgroundSearch {
  private static final double MIN_FACTOR_CHANGE = 0.0005;
  private static final int ROUND_GROWTH = 3;

  /// In multiples of the shortest round.
  private static final int MAX_ROUND = 27;

  /// Plans without publishing.
  interface Round {
    PlanOutcome run(Question question, @Nullable Plan earlier, DraftHandover drafts);
  }

  private final PlannerMemory memory;
  private final double shortestSeconds;

  /// The length of the next round; 0 at rest.
  private int nextRound;

  BackgroundSearch(PlannerMemory memory, double shortestSeconds) {
    this.memory = memory;
    this.shortestSeconds = shortestSeconds;
  }

  boolean isResting() {
    return nextRound == 0;
  }

  /// The drops, the question or its last published plan may have changed.
  void wake() {
    nextRound = Math.max(1, nextRound);
  }

  /// @param purges the [PlannerMemory#purges] from before the earlier plan was read
  void runRound(
      Question question,
      @Nullable Plan earlier,
      long purges,
      BooleanSupplier stopped,
      Round round) {
    Optional<SearchDraft> before =
        memory.preparedFor(question, earlier).filter(draft -> !draft.sites().isEmpty());
    int length = before.isEmpty() ? 1 : nextRound;
    // A round that fails is not repeated until something changes.
    nextRound = 0;
    var drafts = new LatestDraft();
    PlanOutcome outcome =
        round.run(
            question.withSeconds(length * shortestSeconds).withAllowPartial(false),
            earlier,
            drafts.withPrepared(memory.preparedFor(question, earlier)));
    double factorBefore = before.map(BackgroundSearch::factorOf).orElse(Double.POSITIVE_INFINITY);
    Optional<SearchDraft> found = Optional.empty();
    if (stopped.getAsBoolean()) {
      nextRound = length;
      // Half of a first round is a worse start than none.
      found = drafts.latest.filter(it -> before.isPresent() && factorOf(it) < factorBefore);
    } else if (outcome instanceof PlanOutcome.Issued(Plan plan)) {
      found = drafts.latest;
      boolean changed =
          found.filter(it -> Math.abs(factorOf(it) - factorBefore) > MIN_FACTOR_CHANGE).isPresent();
      boolean goesOn = changed && length < MAX_ROUND && plan.factor() > question.factor();
      nextRound = goesOn ? ROUND_GROWTH * length : 0;
    }
    found.ifPresent(draft ->
        memory.keep(new PreparedAnswer(question, PreparedAnswer.idOf(earlier), draft), purges));
  }

  private static double factorOf(SearchDraft draft) {
    return Rounding.factorUp(draft.radius(), draft.certificate().lowerBound());
  }

  private static final class LatestDraft implements DraftHandover {
    volatile Optional<SearchDraft> latest = Optional.empty();

    @Override
    public Optional<SearchDraft> inherited() {
      return Optional.empty();
    }

    @Override
    public void offer(SearchDraft draft) {
      latest = Optional.of(draft);
    }
  }
}
