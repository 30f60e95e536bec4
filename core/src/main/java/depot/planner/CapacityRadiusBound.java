package depot.planner;

import static depot.planner.CapacityRadiusStrategy.GREEDY_SHARE;
import static depot.planner.CapacityRadiusStrategy.MAX_SITES_FOR_SEVERAL_RUNS;

import depot.bound.boxes.BoxBound;
import depot.bound.boxes.BoxBoundSearch;
import depot.bound.boxes.BoxWeights;
import depot.search.schedule.GrowingRuns;
import depot.search.schedule.Scheduler;
import java.util.function.DoubleSupplier;

/// The best lower bound of a [CapacityRadiusStrategy], and the searches for one.
final class CapacityRadiusBound {
  private static final int FIRST_BOUND_ROUNDS = 60;
  private static final int QUICK_BOUND_ROUNDS = 8;
  private static final int LAST_RESORT_BOUND_ROUNDS = 200;

  private final StrategyContext context;
  private final int k;
  private final DoubleSupplier radius;
  private final BoxDrafts drafts;
  private final Runnable onRise;
  private volatile BoxBound bound;
  private boolean hasSearched;

  /// @param radius that of the best assignment
  CapacityRadiusBound(
      StrategyContext context, DoubleSupplier radius, BoxDrafts drafts, Runnable onRise) {
    this.context = context;
    this.k = context.question().k();
    this.radius = radius;
    this.drafts = drafts;
    this.onRise = onRise;
    this.bound = BoxWeights.none(context.space());
  }

  BoxBound best() {
    return bound;
  }

  boolean holdsOn(CapacityCells on) {
    return beatsK(bound, on);
  }

  /// Whether a [#search] has had time for a result.
  boolean hasSearched() {
    return hasSearched;
  }

  void forget() {
    bound = BoxWeights.none(context.space());
    hasSearched = false;
  }

  void search(CapacityCells on, DoubleSupplier likelyRadius, Scheduler scheduler) {
    scheduler.runAbortably(loop -> {
      loop.abortIfOver();
      if (k <= MAX_SITES_FOR_SEVERAL_RUNS) {
        on.packTowns(k, radius.getAsDouble(), false).ifPresent(packing -> offer(packing, on));
      }
      BoxBoundSearch search =
          on.boundSearch(
              k,
              likelyRadius.getAsDouble(),
              weights -> {
                hasSearched |= weights.sites() > k;
                offer(weights, on);
              },
              loop);
      search.proveOutOfReach(loop);
      GrowingRuns.run(
          k > MAX_SITES_FOR_SEVERAL_RUNS ? GrowingRuns.UNLIMITED : FIRST_BOUND_ROUNDS,
          scheduler,
          rounds ->
              search.raiseRadius(
                  Math.max(bound.radius(), GREEDY_SHARE * likelyRadius.getAsDouble()),
                  radius,
                  rounds,
                  scheduler.share(1),
                  loop));
    });
  }

  void proveAfresh(CapacityCells on) {
    forget();
    proveQuickly(on);
    Scheduler untilProved =
        context.untimedScheduler().until(() -> bound.radius() > 0 || on.cut().isCancelled());
    untilProved.runAbortably(loop -> {
      loop.abortIfOver();
      BoxBoundSearch search =
          on.boundSearch(k, radius.getAsDouble(), weights -> offer(weights, on), loop);
      search.proveOutOfReach(loop);
      search.raiseRadius(
          radius.getAsDouble() / 2, radius, LAST_RESORT_BOUND_ROUNDS, untilProved, loop);
    });
    if (!holdsOn(on)) {
      on.packTowns(k, radius.getAsDouble(), true).ifPresent(packing -> offer(packing, on));
    }
    if (!holdsOn(on)) {
      on.candidateShortage(k, radius.getAsDouble()).ifPresent(shortage -> offer(shortage, on));
    }
    if (!holdsOn(on)) {
      PlainSearches.anyBound(context, on.cut(), on.allowance()).ifPresent(it -> offer(it, on));
    }
    if (!holdsOn(on)) {
      throw new PlanStrategy.UnanswerableException(
          "no lower bound could be proved, since %s depots at the drops' own places hold almost exactly their weight; change k or the capacity a little"
              .formatted(k));
    }
  }

  /// A few rounds, which end with their overtime if there is any bound by then.
  void proveQuickly(CapacityCells on) {
    Scheduler quick = CapacityOvertime.forBound(context, () -> bound.radius() > 0);
    quick.runAbortably(loop -> {
      BoxBoundSearch search =
          on.boundSearch(k, radius.getAsDouble(), weights -> offer(weights, on), loop);
      search.proveOutOfReach(loop);
      search.raiseRadius(
          GREEDY_SHARE * radius.getAsDouble(), radius, QUICK_BOUND_ROUNDS, quick, loop);
      if (bound.radius() < radius.getAsDouble() / 2 && !quick.isOver()) {
        on.packTowns(k, radius.getAsDouble(), false).ifPresent(packing -> offer(packing, on));
      }
    });
  }

  private boolean beatsK(BoxBound proof, CapacityCells on) {
    return proof.sitesAllowing(on.allowance().uncovered()) > k;
  }

  void offer(BoxBound proof, CapacityCells on) {
    if (proof.radius() > bound.radius() && beatsK(proof, on)) {
      bound = proof;
      onRise.run();
    }
    drafts.offer(proof);
  }
}
