package depot.planner;

import depot.plan.Plan;
import java.util.List;

/// How a question ended.
public sealed interface PlanOutcome {
  /// A published plan: complete, or partial if the question allowed that and the plan says so.
  record Issued(Plan plan) implements PlanOutcome {}

  /// Something stayed out of reach; asking again may help.
  ///
  /// @param missing the partitions that did not answer; empty if it was publication that failed
  record Unavailable(String reason, List<Integer> missing) implements PlanOutcome {}

  /// These drops have no answer to this question: there are none, or one round cannot keep ε.
  record Unanswerable(String reason) implements PlanOutcome {}
}
