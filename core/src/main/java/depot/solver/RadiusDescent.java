package depot.solver;

import depot.search.schedule.DescentSchedule;
import depot.search.schedule.Scheduler;
import depot.search.schedule.StepSize;
import depot.solver.cover.CoverSearch;
import depot.solver.repair.ConstraintGeneration;
import depot.solver.repair.DescentPolicy;
import depot.solver.state.SearchState;
import depot.solver.state.TentativeSolution;

/// Lowers the radius step by step, each step a [CoverSearch] on the working set.
///
/// The drops outside the working set make the true radius longer. So [ConstraintGeneration] takes
/// over whenever the [DescentSchedule] says, and always before the end.
final class RadiusDescent {
  private final SearchState state;
  private final DescentPolicy policy;
  private final Scheduler span;
  private final ConstraintGeneration generation;
  private final DescentSchedule schedule;
  private CoverSearch search;

  /// The last sites that covered the working set.
  private TentativeSolution current;

  /// Where the next step starts. After a narrow failure, these are better than the current sites.
  private double[][] latest;

  /// Whether the current sites come from constraint generation.
  private boolean audited;

  RadiusDescent(SearchState state, double[][] sites, DescentPolicy policy, Scheduler span) {
    this.state = state;
    this.policy = policy;
    this.span = span;
    generation = new ConstraintGeneration(state, policy, span);

    search = new CoverSearch(state);
    current = new TentativeSolution(sites, state.radiusOf(sites));
    latest = sites;
    schedule = new DescentSchedule(state.schedule(), generation.schedule(), span);
  }

  /// Goes straight to a radius that is thought to be within reach, and generates constraints there.
  ///
  /// @param goal a smaller radius, towards which the sites are tightened while there is time
  void jumpTo(double target, double goal) {
    current = generation.cover(current, target, search);
    generateConstraints(Math.min(goal, current.radius()), ConstraintGeneration.TOLERANCE, true);
  }

  /// Descends for the whole span with no audit, on a net that a finer one is about to replace.
  double[][] runWithoutAudits() {
    var step = new StepSize(StepSize.MAX, span);
    while (!span.isOver() && current.radius() > 0) {
      lower(step, span);
    }
    return current.sites();
  }

  /// Descends for the whole span, and returns the last sites that covered the working set.
  double[][] run(double firstStep) {
    var step = new StepSize(firstStep, span);
    while (!span.isOver() && state.incumbent().radius() > 0) {
      double before = current.radius();
      if (state.refine()) {
        restartOnFinerNet();
        step = new StepSize(shareLostSince(before), span);
        continue;
      }
      switch (schedule.next(audited)) {
        case DescentSchedule.LowerRadius(Scheduler part) -> lower(step, part);
        case DescentSchedule.GenerateConstraints(boolean last) -> {
          // While steps are long, the next one would undo any finer work.
          generateConstraints(
              before, Math.max(ConstraintGeneration.TOLERANCE, step.share() / 3), last);
          step = new StepSize(Math.max(step.share(), shareLostSince(before) / 2), span);
        }
      }
    }
    return current.sites();
  }

  /// The share by which an earlier radius fell short of the current one.
  private double shareLostSince(double earlier) {
    return current.radius() > 0 ? 1 - earlier / current.radius() : 0;
  }

  private void restartOnFinerNet() {
    schedule.netRefined();
    audited = false;
    search = new CoverSearch(state);
    latest = current.sites();
    current = new TentativeSolution(latest, state.radiusOf(latest));
  }

  private void lower(StepSize step, Scheduler part) {
    double target = current.radius() * (1 - step.share());
    Scheduler attempt = step.beginAttempt(part, () -> search.reset(latest, target));
    boolean covered = search.run(policy.moves(), attempt::isOver);
    // A long step that leaves uncovered drops everywhere has only made the sites worse.
    boolean worse = search.openBuckets() > latest.length && step.share() > StepSize.SMALL;
    boolean usable = !worse && policy.allowed().test(search.sites());
    latest = usable ? search.sites() : current.sites();
    if (covered && usable) {
      step.succeeded(attempt);
      current = new TentativeSolution(latest, Math.min(target, state.radiusOf(latest)));
      audited = false;
    } else if (!usable || !part.isOver()) {
      step.failed();
    }
  }

  private void generateConstraints(double goal, double tolerance, boolean last) {
    schedule.endCycle(() -> current = generation.run(current, goal, search, tolerance, last));
    latest = current.sites();
    audited = true;
  }
}
