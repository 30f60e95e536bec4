package depot.planner;

import static depot.planner.CapacityRadiusEngine.GREEDY_SHARE;
import static depot.planner.CapacityRadiusEngine.MAX_SITES_FOR_SEVERAL_RUNS;

import depot.bound.boxes.BoxBoundSearch;
import depot.search.Bound;
import depot.search.schedule.GrowingRuns;
import depot.search.schedule.Scheduler;
import java.util.function.DoubleSupplier;

/// The searches for the lower bound of a [CapacityRadiusEngine].
final class CapacityRadiusBound {
  private static final int FIRST_BOUND_ROUNDS = 60;
  private static final int QUICK_BOUND_ROUNDS = 8;
  private static final int LAST_RESORT_BOUND_ROUNDS = 200;

  private final SearchContext context;
  private final int k;
  private final BestSoFar best;
  private boolean hasSearched;

  CapacityRadiusBound(SearchContext context) {
    this.context = context;
    this.k = context.question().k();
    this.best = context.best();
  }

  boolean holdsOn(CapacityCells on) {
    return beatsK(best.bound(), on);
  }

  /// Whether a [#search] has had time for a result.
  boolean hasSearched() {
    return hasSearched;
  }

  void forget() {
    best.forgetBound();
    hasSearched = false;
  }

  void search(CapacityCells on, DoubleSupplier likelyRadius, Scheduler scheduler) {
    scheduler.runAbortably(loop -> {
      loop.abortIfOver();
      if (k <= MAX_SITES_FOR_SEVERAL_RUNS) {
        on.packTowns(k, best.radius(), false).ifPresent(packing -> offer(packing, on));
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
                  Math.max(best.bound().radius(), GREEDY_SHARE * likelyRadius.getAsDouble()),
                  best::radius,
                  rounds,
                  scheduler.share(1),
                  loop));
    });
  }

  void proveAfresh(CapacityCells on) {
    forget();
    proveQuickly(on);
    Scheduler untilProved =
        context.untimedScheduler().until(() -> best.bound().radius() > 0 || on.cut().isCancelled());
    untilProved.runAbortably(loop -> {
      loop.abortIfOver();
      BoxBoundSearch search = on.boundSearch(k, best.radius(), weights -> offer(weights, on), loop);
      search.proveOutOfReach(loop);
      search.raiseRadius(
          best.radius() / 2, best::radius, LAST_RESORT_BOUND_ROUNDS, untilProved, loop);
    });
    if (!holdsOn(on)) {
      on.packTowns(k, best.radius(), true).ifPresent(packing -> offer(packing, on));
    }
    if (!holdsOn(on)) {
      on.candidateShortage(k, best.radius()).ifPresent(shortage -> offer(shortage, on));
    }
    if (!holdsOn(on)) {
      PlainSearches.anyBound(context, on.cut(), on.allowance()).ifPresent(it -> offer(it, on));
    }
    if (!holdsOn(on)) {
      throw new UnanswerableException(
          "no lower bound could be proved, since %s depots at the drops' own places hold almost exactly their weight; change k or the capacity a little"
              .formatted(k));
    }
  }

  /// A few rounds, which end with their overtime if there is any bound by then.
  void proveQuickly(CapacityCells on) {
    Scheduler quick = CapacityOvertime.forBound(context, () -> best.bound().radius() > 0);
    quick.runAbortably(loop -> {
      BoxBoundSearch search = on.boundSearch(k, best.radius(), weights -> offer(weights, on), loop);
      search.proveOutOfReach(loop);
      search.raiseRadius(
          GREEDY_SHARE * best.radius(), best::radius, QUICK_BOUND_ROUNDS, quick, loop);
      if (best.bound().radius() < best.radius() / 2 && !quick.isOver()) {
        on.packTowns(k, best.radius(), false).ifPresent(packing -> offer(packing, on));
      }
    });
  }

  private boolean beatsK(Bound proof, CapacityCells on) {
    return proof.sitesAllowing(on.allowance().uncovered()) > k;
  }

  void offer(Bound proof, CapacityCells on) {
    if (beatsK(proof, on)) {
      best.offer(proof);
    }
  }
}
