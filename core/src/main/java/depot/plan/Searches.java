package depot.plan;

import depot.bound.BoundSearch;
import depot.bound.Certificate;
import depot.geometry.Rounding;
import depot.search.Deadline;
import depot.search.Effort;
import depot.search.Layout;
import depot.search.Sampler;
import depot.solver.RadiusSearch;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/// The two anytime searches side by side: one shrinks the radius, the other raises the bound.
final class Searches {
  private final Cut cut;
  private final Sampler nets;
  private final double goal;
  private final Deadline clock;
  private final Consumer<Progress> progress;
  private volatile Draft best;
  private volatile double radius;
  private volatile boolean failed;

  /// @param radius the audited radius of the draft's sites
  /// @param goal the factor at which both searches stop
  Searches(
      Draft start, double radius, Cut cut, Sampler nets, double goal, Consumer<Progress> progress) {
    this.best = start;
    this.radius = radius;
    this.cut = cut;
    this.nets = nets;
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

  void run(Effort effort) {
    report();
    Deadline deadline = effort.deadline().orWhen(() -> failed || best.keeps(goal, radius));
    if (effort.threads() == 1) {
      shrinkRadius(new Effort(1, deadline.fromNow(deadline.secondsLeft() / 2), effort.seed()));
      raiseBound(new Effort(1, deadline.fromNow(deadline.secondsLeft()), effort.seed()));
      return;
    }
    int forBound = effort.threads() / 2;
    var bound = start("bound", () -> raiseBound(new Effort(forBound, deadline, effort.seed())));
    var sites =
        start(
            "sites",
            () -> shrinkRadius(new Effort(effort.threads() - forBound, deadline, effort.seed())));
    CompletableFuture.allOf(bound, sites).join();
  }

  private CompletableFuture<Void> start(String name, Runnable search) {
    return CompletableFuture.runAsync(
            search, Thread.ofPlatform().daemon().name("search-" + name)::start)
        .whenComplete((_, failure) -> {
          if (failure != null) {
            failed = true;
          }
        });
  }

  void shrinkRadius(Effort effort) {
    Draft start = best;
    if (!effort.deadline().passed()) {
      RadiusSearch.improve(
          start.problem(),
          new Layout(start.sites(), radius),
          start.seasoned(),
          nets,
          cut,
          effort,
          this::offer);
    }
  }

  private void raiseBound(Effort effort) {
    if (!effort.deadline().passed()) {
      BoundSearch.improve(
          best.problem(), best.certificate(), () -> radius, nets, effort, this::offer);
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
}
