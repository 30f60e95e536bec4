package depot.planner;

import depot.cut.Cut;
import depot.cut.NetFetcher;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.plan.Plan;
import depot.plan.PlanProgress;
import depot.plan.Question;
import depot.search.Deadline;
import depot.search.schedule.Scheduler;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/// What every [PlanStrategy] is given.
///
/// @param earlier the plan to start from, if there is one
/// @param deadline the end of the question's seconds
/// @param valuesOfK how many are evaluated on the final cut. They share its time for repairs and
///   proofs
record StrategyContext(
    Planner planner,
    Question question,
    @Nullable Plan earlier,
    Deadline deadline,
    StepTimer timer,
    Consumer<PlanProgress> progress,
    DraftHandover handover,
    int valuesOfK) {
  /// For one of the question's values of k, and its share of the time.
  StrategyContext forOneK(Question one, Deadline share) {
    return new StrategyContext(
        planner, one, earlier, share, timer, progress, handover.forK(one.k()), valuesOfK);
  }

  Space space() {
    return planner.drops().space();
  }

  Points fixed() {
    return question.fixedIn(space());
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
