package depot.planner;

import depot.search.Deadline;

/// Times an engine's work on a final cut, for later plans. A search on fine cells makes no queries
/// from which it could tell.
final class FinalSteps {
  private static final double FIRST_SECONDS = 2;
  private static final double MAX_SHARE = 0.35;

  private final SearchContext context;
  private final String engine;
  private Deadline begun;

  FinalSteps(SearchContext context, String engine) {
    this.context = context;
    this.engine = engine;
    this.begun = context.deadline();
  }

  /// @param byQueries what the search's own queries suggest
  double expectedSeconds(CountedDrops drops, double byQueries) {
    double each = context.planner().cache().finalSeconds(engine).orElse(FIRST_SECONDS);
    return drops.fine().isEmpty()
        ? byQueries
        : Math.min(each, MAX_SHARE * context.question().seconds());
  }

  void begin() {
    begun = context.deadline().fromNow(0);
  }

  void end() {
    context.planner().cache().rememberFinalSeconds(engine, begun.secondsElapsed());
  }
}
