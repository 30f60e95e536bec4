package depot.plan.planner;

import depot.search.Deadline;
import depot.search.Effort;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/// Shares an effort between a search for sites and one for a bound. If either fails, both stop.
final class SideBySide {
  private SideBySide() {}

  static void run(Effort effort, Consumer<Effort> sites, Consumer<Effort> bound) {
    run(effort, 0.5, sites, bound);
  }

  /// @param boundShare of the threads: at least a half, and under one
  static void run(
      Effort effort, double boundShare, Consumer<Effort> sites, Consumer<Effort> bound) {
    var failed = new AtomicBoolean();
    Deadline deadline = effort.deadline().orWhen(failed::get);
    if (effort.threads() == 1) {
      sites.accept(new Effort(1, deadline.fromNow(deadline.secondsLeft() / 2), effort.seed()));
      bound.accept(new Effort(1, deadline.fromNow(deadline.secondsLeft()), effort.seed()));
      return;
    }
    var forBound = new Effort((int) (boundShare * effort.threads()), deadline, effort.seed());
    var forSites = new Effort(effort.threads() - forBound.threads(), deadline, effort.seed());
    CompletableFuture.allOf(
            start("bound", () -> bound.accept(forBound), failed),
            start("sites", () -> sites.accept(forSites), failed))
        .join();
  }

  private static CompletableFuture<Void> start(String name, Runnable search, AtomicBoolean failed) {
    return CompletableFuture.runAsync(
            search, Thread.ofPlatform().daemon().name("search-" + name)::start)
        .whenComplete((_, failure) -> failed.compareAndSet(false, failure != null));
  }
}
