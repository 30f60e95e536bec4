package depot.planner;

import java.util.Optional;

/// The attempts to publish a plan for one question. They share one search, so a later attempt only
/// pins again and audits what has changed. The question's deadline limits their number.
@FunctionalInterface
public interface PlanAttempts {
  /// Makes an attempt. Empty if a partition failed or the plan was not published, and there is time
  /// for another.
  Optional<PlanOutcome> next();

  /// For the log: when each step so far has ended, and when each planner's results came.
  default String timeline() {
    return "";
  }
}
