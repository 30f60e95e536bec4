package depot.planner;

import depot.cut.Cut;
import depot.plan.Goal;
import depot.plan.Plan;
import depot.plan.Question;

/// How one kind of question is solved. What it has found outlives any one cut.
interface PlanStrategy {
  /// These drops have no answer to the question.
  final class UnanswerableException extends RuntimeException {
    UnanswerableException(String reason) {
      super(reason);
    }
  }

  /// Works on an early cut, for as long as the question allows.
  default void search(Cut cut, double pinSeconds) {}

  /// The same, for a strategy that can tell how its search will end.
  default void search(Cut cut, double pinSeconds, SearchListener listener) {
    search(cut, pinSeconds);
  }

  /// Audits the result on the final cut, and repairs it until the guarantee holds.
  SiteEvaluation evaluate(Cut cut);

  /// The same, but it spends no audit on better sites. Sites that have been evaluated stay as they
  /// are if the guarantees allow, so that the nodes can use what they remember of that audit.
  default SiteEvaluation evaluateInHaste(Cut cut) {
    return evaluate(cut);
  }

  /// Whether a plan keeps what its question was promised beforehand. One that does not is a bug,
  /// and is never published. These are the promises under [depot.plan.NearestSite].
  default boolean meetsGuarantees(Plan plan) {
    Question question = plan.question();
    int added = plan.sites().size() - plan.fixedSites();
    return switch (question.goal()) {
      case Goal.MinRadius goal ->
          plan.factor() <= question.guaranteedFactor()
              && plan.lowerBound() <= plan.radius()
              && added <= goal.k();
      case Goal.MinSites goal ->
          plan.radius() <= goal.radius() * (1 + 1e-6) && plan.leastSites() <= added;
      case Goal.Score _ -> added == 0;
    };
  }
}
