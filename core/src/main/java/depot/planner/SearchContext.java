package depot.planner;

import depot.cut.Cut;
import depot.cut.NetFetcher;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.plan.Question;
import depot.search.Deadline;
import depot.search.schedule.Scheduler;

/// What a [SearchLoop] and its [Engine] work with.
///
/// @param question for one value of k. Its rules are read only from the model
/// @param deadline the end of its seconds
/// @param valuesOfK how many are evaluated on the final cut. They share its time for repairs and
///   proofs
record SearchContext(
    Planner planner,
    Question question,
    Model model,
    Origin origin,
    BestSoFar best,
    SearchReports reports,
    Deadline deadline,
    StepTimer timer,
    int valuesOfK) {
  private static final double MAX_FINAL_PIN_SECONDS = 0.1;

  Space space() {
    return model.space();
  }

  Points fixed() {
    return model.fixed();
  }

  /// The final pin, and a share of the question's seconds, which counts no more than the default.
  double secondsToPublish(SearchStart start, double share) {
    return Math.min(start.pinSeconds(), MAX_FINAL_PIN_SECONDS)
        + share * Math.min(question.seconds(), Question.DEFAULT_SECONDS);
  }

  /// Nets that are brought up to the cut.
  NetFetcher nets(Cut cut) {
    return new NetFetcher(cut, planner.cache(), planner.maxCells());
  }

  /// Nets that hold every new place, but whose fine levels may lack the newest drops.
  NetFetcher coarselyUpdatedNets(Cut cut) {
    return NetFetcher.updatingCoarseLevels(cut, planner.cache(), planner.maxCells());
  }

  /// Nets that may lack the newest drops, and are quicker to get.
  NetFetcher cachedNets(Cut cut) {
    return NetFetcher.fromCache(cut, planner.cache(), planner.maxCells());
  }

  /// The question's threads, for work that ends by itself and that a plan cannot do without.
  Scheduler untimedScheduler() {
    return Scheduler.unlimited(question.effectiveThreads(), planner.seed())
        .unless(deadline.cancelled());
  }

  /// The question's threads, for some seconds from now.
  Scheduler scheduler(double seconds) {
    return new Scheduler(question.effectiveThreads(), deadline.fromNow(seconds), planner.seed());
  }
}
