package depot.planner;

import depot.bound.boxes.BoxBound;
import depot.bound.boxes.BoxBoundSearch;
import depot.bound.boxes.BoxWeights;
import depot.bound.boxes.TownPacking;
import depot.cut.Cut;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.plan.Question;
import depot.search.schedule.GrowingRuns;
import depot.search.schedule.Scheduler;
import depot.solver.capacity.CapacitySearch;
import depot.spatial.Slack;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;

/// Finds the fewest new sites that serve enough within a radius and their capacities, and proves a
/// lower bound on their number.
final class CapacitySitesStrategy implements PlanStrategy {
  private static final int FIRST_SITE_ROUNDS = CapacitySearch.MIN_ROUNDS;

  private static final int QUICK_BOUND_ROUNDS = 8;
  private static final int MOVES_PER_ROUND = 5;

  /// With more sites, a run finds its own count.
  private static final int MAX_SITES_FOR_FIXED_COUNTS = 30;

  /// Good sites are about this share of greedy ones.
  private static final double GREEDY_SHARE = 0.6;

  /// Annealing leaves the rest of its time to the exact assignment.
  private static final double ANNEALING_SHARE = 0.8;

  /// Cooling aims at this share of the radius, since freezing lengthens it and every hole that is
  /// left costs a site.
  private static final double AIM = 0.92;

  /// The same where most cells are single places, so that most holes are empty.
  private static final double AIM_AMONG_PLACES = 0.985;

  /// Of the question's seconds, for the final cut and publishing.
  private static final double FINAL_SHARE = 0.08;

  private final StrategyContext context;
  private final double chord;
  private final SiteCountDraft<AssignedCut, BoxBound> draft;

  CapacitySitesStrategy(StrategyContext context) {
    this.context = context;
    Space space = context.space();
    double radius = context.question().radius();
    chord = Math.max(0, space.toChord(radius * Slack.CHORD_SUM) - 4 * space.embeddingError());
    draft = new SiteCountDraft<>(context, BoxWeights.none(space));
  }

  @Override
  public void search(Cut cut, double pinSeconds) {
    CapacityCells on = startOn(cut);
    context.timer().charge("solve");
    double reserve =
        Math.min(pinSeconds, 0.1)
            + FINAL_SHARE * Math.min(context.question().seconds(), Question.DEFAULT_SECONDS);
    try {
      draft.improve(reserve, sites -> reduceSites(on, sites), proof -> raiseBound(on, proof));
      requireBound(on);
    } finally {
      context.timer().charge("search");
    }
  }

  @Override
  public SiteEvaluation evaluate(Cut cut) {
    if (!draft.holdsOn(cut)) {
      requireBound(startOn(cut));
    }
    AssignedCut found =
        draft
            .best()
            .movedTo(cut, flow -> flow.byOpening(Question.MAX_SITES))
            .orElseThrow(this::unreachable);
    draft.replace(found);
    return draft.withBound(
        new CapacityAudit(found.on(), found.assigned()).run(), found.on().allowance());
  }

  /// Completes whatever sites there are on a cut, greedily, and returns cells for about that many.
  private CapacityCells startOn(Cut cut) {
    Points kept = draft.startingSitesOn(cut);
    CapacityCells coarse = CapacityCells.coarsest(context, cut, null).forChord(chord);
    var found =
        new AssignedCut(
            coarse,
            context
                .untimedScheduler()
                .compute(loop ->
                    coarse
                        .assignment(coarse.cells(), kept, chord, loop)
                        .byOpening(Question.MAX_SITES))
                .orElseThrow(this::unreachable));
    BoxBound bound = draft.holdsOn(cut) ? draft.bound() : BoxWeights.none(context.space());
    draft.replace(found);
    draft.replaceBound(bound, SiteCountDraft.sitesProved(bound, coarse.allowance()));
    return coarse.forSites(likelySites());
  }

  private UnanswerableException unreachable() {
    return new UnanswerableException(
        "no choice of up to %s allowed sites was found that serves enough within the radius and the capacities; raise one of those"
            .formatted(Question.MAX_SITES));
  }

  private void reduceSites(CapacityCells on, Scheduler scheduler) {
    CapacitySearch search = on.siteSearch();
    var random = new SplittableRandom(context.planner().seed());
    int likely = likelySites();
    var failed = new AtomicInteger();
    long places =
        IntStream.range(0, on.cells().size()).filter(cell -> on.cells().reach(cell) == 0).count();
    double aim = 2 * places > on.cells().size() ? AIM_AMONG_PLACES : AIM;
    GrowingRuns.run(
        draft.hasManySites() ? GrowingRuns.UNLIMITED : FIRST_SITE_ROUNDS,
        scheduler.share(ANNEALING_SHARE * ANNEALING_SHARE).until(() -> draft.sites().size() <= 1),
        rounds -> {
          Scheduler run = scheduler.share(ANNEALING_SHARE);
          int fewer = draft.sites().size() - 1;
          // Few sites are tried halfway to the greatest count that has failed.
          int tried =
              Math.clamp((Math.max(failed.get(), draft.leastSites()) + fewer + 1) / 2, 1, fewer);
          CapacitySearch.Result found =
              fewer > MAX_SITES_FOR_FIXED_COUNTS
                  ? search.annealForRadius(
                      CapacitySearch.someOf(draft.sites(), Math.min(fewer, likely), random),
                      aim * chord,
                      rounds,
                      run)
                  : search.anneal(
                      CapacitySearch.someOf(draft.sites(), tried, random),
                      chord,
                      false,
                      rounds,
                      run);
          run.compute(loop ->
                  on.assignment(
                          found.cells(),
                          on.swapSearch(random)
                              .within(
                                  chord,
                                  found.sites(),
                                  MOVES_PER_ROUND * (long) rounds,
                                  scheduler,
                                  loop)
                              .orElse(found.sites()),
                          chord,
                          loop)
                      .byOpening(fewer))
              .ifPresent(assigned -> draft.offer(new AssignedCut(on, assigned)));
          if (draft.sites().size() > tried) {
            failed.set(tried);
          }
        });
  }

  private void raiseBound(CapacityCells on, Scheduler scheduler) {
    scheduler.runAbortably(loop -> {
      packTowns(on);
      BoxBoundSearch search =
          on.boundSearch(
              likelySites(), context.question().radius(), weights -> offer(weights, on), loop);
      draft.raiseBound(() -> search, scheduler, loop);
    });
  }

  private void requireBound(CapacityCells on) {
    if (2 * draft.leastSites() < draft.sites().size()) {
      packTowns(on);
      Scheduler untimed = context.untimedScheduler();
      untimed.runAbortably(loop ->
          on.boundSearch(
                  likelySites(), context.question().radius(), weights -> offer(weights, on), loop)
              .raiseSites(draft.openRadius(), QUICK_BOUND_ROUNDS, untimed, loop));
    }
  }

  private void packTowns(CapacityCells on) {
    offer(
        TownPacking.forRadius(
            on.cells(),
            context.fixed(),
            on.limits().capacities(),
            on.allowance().uncovered(),
            draft.openRadius()),
        on);
  }

  private int likelySites() {
    return Math.max(1, (int) (GREEDY_SHARE * draft.sites().size()));
  }

  private void offer(BoxBound proof, CapacityCells on) {
    draft.offerBound(proof, SiteCountDraft.sitesProved(proof, on.allowance()));
  }
}
