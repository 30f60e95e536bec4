package depot.planner;

import depot.bound.boxes.BoxBoundSearch;
import depot.bound.boxes.TownPacking;
import depot.cut.Cut;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.plan.Question;
import depot.plan.Siting;
import depot.search.Bound;
import depot.search.schedule.GrowingRuns;
import depot.search.schedule.Scheduler;
import depot.solver.capacity.CapacitySearch;
import depot.solver.capacity.CellAssignment;
import depot.spatial.Slack;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/// Finds the fewest new sites that serve enough within a radius and their capacities, and proves a
/// lower bound on their number.
final class CapacitySitesEngine implements Engine {
  private static final int FIRST_SITE_ROUNDS = CapacitySearch.MIN_ROUNDS;
  private static final int FIRST_BOUND_ROUNDS = 60;
  private static final int QUICK_BOUND_ROUNDS = 8;
  private static final int MOVES_PER_ROUND = 5;

  /// With more sites, a run finds its own count.
  private static final int MAX_SITES_FOR_FIXED_COUNTS = 30;

  /// With more greedy sites, each search has time for one run only.
  private static final int MAX_SITES_FOR_SEVERAL_RUNS = 250;

  /// Good sites are about this share of greedy ones.
  private static final double GREEDY_SHARE = 0.6;

  /// Cooling aims at this share of the radius, since freezing lengthens it and every hole that is
  /// left costs a site.
  private static final double AIM = 0.92;

  /// The same where most cells are single places, so that most holes are empty.
  private static final double AIM_AMONG_PLACES = 0.985;

  /// Of the question's seconds, for the final cut and publishing.
  private static final double FINAL_SHARE = 0.08;

  private final SearchContext context;
  private final double radius;
  private final double chord;
  private final BestSoFar best;

  /// That of the best sites.
  private volatile @Nullable AssignedCut assigned;

  /// Cells for about as many sites as it takes.
  private @Nullable CapacityCells cells;

  CapacitySitesEngine(SearchContext context) {
    this.context = context;
    Space space = context.space();
    radius = context.question().radius();
    chord = Math.max(0, space.toChord(radius * Slack.CHORD_SUM) - 4 * space.embeddingError());
    best = context.best();
  }

  /// Completes whatever sites there are, greedily.
  @Override
  public SearchTerms start(SearchStart start) {
    Points kept = start.sites().get();
    CapacityCells coarse =
        CapacityCells.coarsest(context, start.cut(), CountedDrops.byQueries(start.cut()), null)
            .forChord(chord);
    keep(
        new AssignedCut(
            coarse,
            context
                .untimedScheduler()
                .compute(loop ->
                    coarse
                        .assignment(coarse.cells(), kept, chord, loop)
                        .byOpening(Question.MAX_SITES))
                .orElseThrow(this::unreachable)));
    Bound before = best.bound();
    best.forgetBound();
    if (start.keepsBound()) {
      offer(before, coarse);
    }
    cells = coarse.forSites(likelySites());
    if (start.isFinal()) {
      return SearchTerms.NO_SEARCH;
    }
    context.timer().charge("solve");
    return SearchTerms.reserving(context.secondsToPublish(start, FINAL_SHARE));
  }

  @Override
  public void improve(Scheduler scheduler) {
    CapacityCells on = Objects.requireNonNull(cells);
    if (!scheduler.isOver()) {
      scheduler.runSideBySide(0.5, sites -> reduceSites(on, sites), proof -> raiseBound(on, proof));
    }
    requireBound(on);
  }

  @Override
  public Fit absorb(Cut cut, boolean inHaste) {
    keep(
        Objects.requireNonNull(assigned)
            .movedTo(cut, flow -> flow.byOpening(Question.MAX_SITES))
            .orElseThrow(this::unreachable));
    return Fit.GOOD;
  }

  @Override
  public SiteEvaluation audit(Cut cut, boolean inHaste) {
    AssignedCut found = Objects.requireNonNull(assigned);
    return best.proving(
        new CapacityAudit(found.on(), shortened(found)).run(), found.on().allowance().uncovered());
  }

  private void keep(AssignedCut found) {
    assigned = found;
    best.replace(found.solution(), found.on().cut().coverage());
  }

  /// Sites are opened at the radius that was asked for, and may then do with a shorter one.
  private CellAssignment shortened(AssignedCut found) {
    return found.assigned().sites().size() > MAX_SITES_FOR_SEVERAL_RUNS
        ? found.assigned()
        : found.shortened(context.untimedScheduler()).assigned();
  }

  private UnanswerableException unreachable() {
    return new UnanswerableException(
        "no choice of up to %s allowed sites was found that serves enough within the radius and the capacities; raise one of those%s"
            .formatted(
                Question.MAX_SITES,
                context.question().siting() instanceof Siting.Among
                    ? ", or let each candidate take more depots with --per-candidate (over HTTP, \"perCandidate\")"
                    : ""));
  }

  private void reduceSites(CapacityCells on, Scheduler scheduler) {
    CapacitySearch search = on.siteSearch();
    var random = new SplittableRandom(context.planner().seed());
    int likely = likelySites();
    Scheduler overtime = scheduler.during(CapacityOvertime.forSites(context));
    var failed = new AtomicInteger();
    long places =
        IntStream.range(0, on.cells().size()).filter(cell -> on.cells().reach(cell) == 0).count();
    double aim = 2 * places > on.cells().size() ? AIM_AMONG_PLACES : AIM;
    search.allowFirstRun(overtime.share(CapacitySearch.ANNEALING_SHARE));
    GrowingRuns.run(
        sites().size() > MAX_SITES_FOR_SEVERAL_RUNS ? GrowingRuns.UNLIMITED : FIRST_SITE_ROUNDS,
        scheduler
            .share(CapacitySearch.ANNEALING_SHARE * CapacitySearch.ANNEALING_SHARE)
            .until(() -> sites().size() <= 1),
        rounds -> {
          Scheduler run = scheduler.share(1);
          int fewer = sites().size() - 1;
          // Few sites are tried halfway to the greatest count that has failed.
          int tried =
              Math.clamp((Math.max(failed.get(), best.leastSites()) + fewer + 1) / 2, 1, fewer);
          CapacitySearch.Result found =
              fewer > MAX_SITES_FOR_FIXED_COUNTS
                  ? search.annealForRadius(
                      CapacitySearch.someOf(sites(), Math.min(fewer, likely), random),
                      aim * chord,
                      rounds,
                      run)
                  : search.anneal(
                      CapacitySearch.someOf(sites(), tried, random), chord, false, rounds, run);
          overtime
              .tryCompute(loop ->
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
                      .dueBy(run)
                      .byOpening(fewer))
              .flatMap(flow -> flow)
              .map(flow -> new AssignedCut(on, flow))
              .ifPresent(fewest -> {
                if (best.offer(fewest.solution())) {
                  assigned = fewest;
                }
              });
          if (sites().size() > tried) {
            failed.set(tried);
          }
        });
  }

  private void raiseBound(CapacityCells on, Scheduler scheduler) {
    scheduler.runAbortably(loop -> {
      packTowns(on);
      BoxBoundSearch search =
          on.boundSearch(likelySites(), radius, weights -> offer(weights, on), loop);
      GrowingRuns.run(
          sites().size() > MAX_SITES_FOR_SEVERAL_RUNS ? GrowingRuns.UNLIMITED : FIRST_BOUND_ROUNDS,
          scheduler,
          rounds -> search.raiseSites(openRadius(), rounds, scheduler.share(1), loop));
    });
  }

  private void requireBound(CapacityCells on) {
    if (2 * best.leastSites() < sites().size()) {
      packTowns(on);
      Scheduler untimed = context.untimedScheduler();
      untimed.runAbortably(loop ->
          on.boundSearch(likelySites(), radius, weights -> offer(weights, on), loop)
              .raiseSites(openRadius(), QUICK_BOUND_ROUNDS, untimed, loop));
    }
  }

  private void packTowns(CapacityCells on) {
    offer(
        TownPacking.forRadius(
            on.cells(),
            context.fixed(),
            on.limits().capacities(),
            on.allowance().uncovered(),
            openRadius()),
        on);
  }

  /// An open ball of this radius holds the closed one that was asked for.
  private double openRadius() {
    return radius * (1 + Slack.CHECKABLE);
  }

  private Points sites() {
    return best.sites();
  }

  private int likelySites() {
    return Math.max(1, (int) (GREEDY_SHARE * sites().size()));
  }

  private void offer(Bound proof, CapacityCells on) {
    best.offer(proof, proof.sitesAllowing(on.allowance().uncovered()));
  }
}
