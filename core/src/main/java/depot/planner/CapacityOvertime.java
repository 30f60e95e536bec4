package depot.planner;

import depot.search.schedule.Scheduler;
import java.util.function.BooleanSupplier;

/// How late a search under a capacity may be. Together these are half of the time after which a
/// cluster refuses the question.
final class CapacityOvertime {
  private static final double SITES_SECONDS = 4;
  private static final double BOUND_SECONDS = 1;

  /// The final cut ages meanwhile.
  private static final double FINAL_SEARCH_SECONDS = 3;

  private CapacityOvertime() {}

  /// From now until a little after the question's time.
  static Scheduler forSites(SearchContext context) {
    return context.scheduler(context.deadline().secondsLeft() + SITES_SECONDS);
  }

  static Scheduler onFinalCut(SearchContext context) {
    return context.scheduler(FINAL_SEARCH_SECONDS);
  }

  /// For a few rounds, which are cut short only if there is a bound without them.
  static Scheduler forBound(SearchContext context, BooleanSupplier hasBound) {
    Scheduler overtime = context.scheduler(BOUND_SECONDS);
    return context.untimedScheduler().until(() -> overtime.isOver() && hasBound.getAsBoolean());
  }
}
