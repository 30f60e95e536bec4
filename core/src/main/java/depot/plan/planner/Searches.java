package depot.plan.planner;

import depot.bound.BoundSearch;
import depot.bound.Certificate;
import depot.geometry.Rounding;
import depot.plan.Progress;
import depot.plan.cut.Cut;
import depot.search.Deadline;
import depot.search.Layout;
import depot.search.Sampler;
import depot.search.schedule.Scheduler;
import depot.solver.RadiusSearch;
import java.util.concurrent.CancellationException;
import java.util.function.Consumer;

/// The two anytime searches side by side: one shrinks the radius, the other raises the bound.
final class Searches {
  /// A factor that only rounding keeps from 1, as when one drop is far from every candidate.
  private static final double SETTLED = 1 + 1e-6;

  /// There the search for sites spends much of its time waiting for nets and audits.
  private static final double BOUND_SHARE_ON_A_SURFACE = 5.0 / 8;

  private final Cut cut;
  private final Sampler nets;
  private final double goal;
  private final Deadline clock;
  private final Consumer<Progress> progress;
  private volatile Draft best;
  private volatile double radius;
  private volatile boolean over;

  /// @param radius the audited radius of the draft's sites
  /// @param goal the factor at which both searches stop
  Searches(
      Draft start, double radius, Cut cut, Sampler nets, double goal, Consumer<Progress> progress) {
    this.best = start;
    this.radius = radius;
    this.cut = cut;
    this.nets = new UntilOver(nets);
    this.goal = goal;
    this.clock = cut.clock();
    this.progress = progress;
  }

  /// The best so far, which outlives a search that lost its partitions.
  Draft best() {
    return best;
  }

  double radius() {
    return radius;
  }

  void run(Scheduler scheduler) {
    report();
    scheduler
        .until(() -> best.keeps(Math.max(goal, SETTLED), radius))
        .runSideBySide(
            best.problem().space().axes() == 2 ? BOUND_SHARE_ON_A_SURFACE : 0.5,
            this::shrinkRadius,
            this::raiseBound);
    over = true;
  }

  void shrinkRadius(Scheduler scheduler) {
    Draft start = best;
    if (!scheduler.isOver() && !start.sites().isEmpty() && !start.keeps(SETTLED, radius)) {
      RadiusSearch.improve(
          start.problem(),
          new Layout(start.sites(), radius),
          start.seasoned(),
          nets,
          cut.beside(start.problem().fixed()),
          scheduler,
          this::offer);
    }
  }

  void raiseBound(Scheduler scheduler) {
    if (!scheduler.isOver()) {
      BoundSearch.improve(
          best.problem(), best.certificate(), () -> radius, nets, scheduler, this::offer);
    }
  }

  private synchronized void offer(Layout layout) {
    if (layout.radius() < radius) {
      best = best.with(layout);
      radius = layout.radius();
      report();
    }
  }

  private synchronized void offer(Certificate certificate) {
    best = best.with(certificate);
    report();
  }

  private void report() {
    progress.accept(
        new Progress(
            clock.secondsElapsed(), Rounding.radiusUp(radius), best.certificate().lowerBound()));
  }

  /// A net that comes too late is remembered for the next plan, but indexing it now would take the
  /// cores from the final audit.
  private final class UntilOver implements Sampler {
    private final Sampler source;

    UntilOver(Sampler source) {
      this.source = source;
    }

    @Override
    public Sample sample(double error, int budget) {
      Sample sample = source.sample(error, budget);
      if (over) {
        throw new CancellationException("the search is over");
      }
      return sample;
    }

    @Override
    public int cellsAtHand() {
      return source.cellsAtHand();
    }
  }
}
