package depot.planner;

import depot.cut.Cut;
import depot.plan.Certificate;
import depot.plan.Plan;
import depot.plan.PlanProgress;
import depot.plan.Question;
import depot.search.Deadline;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/// The work on a question between its first cut and its last. What it has found outlives any one
/// cut.
sealed interface PlanSearch permits SearchLoop, CurveSearch {
  /// @param earlier the plan to start from, if there is one
  /// @param deadline the end of the question's seconds
  static PlanSearch of(
      Planner planner,
      Question question,
      @Nullable Plan earlier,
      Deadline deadline,
      StepTimer timer,
      Consumer<PlanProgress> progress,
      DraftHandover handover) {
    int valuesOfK = question.smallerKs().size() + 1;
    BiFunction<Question, Deadline, SearchLoop> loop =
        (one, share) -> {
          DraftHandover own = valuesOfK == 1 ? handover : handover.forK(one.k());
          Model model = Model.of(one, planner.drops().space());
          var reports = new SearchReports(model, deadline, progress, own);
          return new SearchLoop(
              new SearchContext(
                  planner,
                  one,
                  model,
                  Origin.of(one, model.space(), earlier, own),
                  new BestSoFar(model, reports),
                  reports,
                  share,
                  timer,
                  valuesOfK),
              own.helpers());
        };
    return valuesOfK == 1
        ? loop.apply(question, deadline)
        : new CurveSearch(question, deadline, k -> handover.forK(k).inherited().isPresent(), loop);
  }

  /// Works on an early cut, for as long as the question allows.
  void search(Cut cut, double pinSeconds, SearchListener listener);

  /// Fits the result to a final cut, and audits it there.
  ///
  /// @param inHaste to spend no audit on better sites. Sites that have been evaluated then stay as
  ///   they are if the guarantees allow, so that the nodes can use what they remember of that audit
  SiteEvaluation evaluate(Cut cut, boolean inHaste);

  /// Waits for the planners that are still searching for a bound. Empty unless one has a
  /// certificate that holds on a final cut.
  ///
  /// @param limit ends the wait sooner than the question's time would
  default Optional<Certificate> awaitCertificate(Cut cut, Deadline limit) {
    return Optional.empty();
  }
}
