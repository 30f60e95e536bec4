package depot.planner;

import depot.bound.boxes.BoxBound;
import depot.bound.boxes.BoxBoundSearch;
import depot.bound.boxes.BoxWeights;
import depot.bound.boxes.TownPacking;
import depot.cut.Cut;
import depot.geometry.Points;
import depot.plan.Plan;
import depot.search.Deadline;
import depot.search.Solution;
import depot.search.cells.CellBalls;
import depot.search.schedule.GrowingRuns;
import depot.search.schedule.ParallelLoop;
import depot.search.schedule.Scheduler;
import depot.solver.capacity.CapacitySearch;
import depot.solver.capacity.CellAssignment;
import depot.solver.capacity.SwapSearch;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/// Finds the smallest radius at which k sites serve enough within their capacities.
final class CapacityRadiusStrategy implements PlanStrategy {
  private static final int FIRST_SITE_ROUNDS = CapacitySearch.MIN_ROUNDS;

  private static final int QUICK_BOUND_ROUNDS = 8;
  private static final int LAST_RESORT_BOUND_ROUNDS = 200;
  private static final double BOUND_THREAD_SHARE = 0.5;

  /// With few sites, the best of several runs beats a longer one.
  private static final int MAX_ROUNDS_FOR_FEW_SITES = 1_500;

  /// Before each run, swaps get so many moves for each of its rounds, and at most this share of the
  /// time left.
  private static final int MOVES_PER_ROUND = 5;

  private static final double SWAPPING_SHARE = 0.4;

  /// Annealing leaves the rest of its time to the exact assignment.
  private static final double ANNEALING_SHARE = 0.8;

  /// With many sites, the exact radius is at least about this multiple of the annealer's estimate.
  /// To rule out less would take more splits than all the rest.
  private static final double MIN_EXACT_RATIO = 1.005;

  /// A first guess at the radius, as a share of that of a greedy cover.
  private static final double GREEDY_SHARE = 0.8;

  /// That cover has all the sites, less this share of those that the weight would fill.
  private static final double STACKED_SHARE = 0.6;

  /// Late drops that raise the radius by this factor are worth a short search on the final cut.
  private static final double GROWTH_TO_REPAIR = 1.05;

  /// The work on the final cut takes about this many times as long as fetching the first cells.
  private static final double FINAL_STEP_PER_SUMMARY = 2;

  /// A slower fetch met cold code, or a failure.
  private static final double MAX_FINAL_STEP_SHARE = 0.2;

  private final StrategyContext context;
  private final int k;
  private final RadiusDraft<AssignedCut, BoxBound> draft;

  /// The cells that the bound is about.
  private @Nullable CapacityCells provedOn;

  /// About the radius that a search will reach, as a chord.
  private double guess;

  private double summarySeconds;

  /// About how long a run of the fewest rounds takes, with its assignment.
  private volatile double shortestRunSeconds;

  CapacityRadiusStrategy(StrategyContext context) {
    this.context = context;
    this.k = context.question().k();
    this.draft = new RadiusDraft<>(context, BoxWeights.none(context.space()));
  }

  @Override
  public void search(Cut cut, double pinSeconds) {
    CapacityCells on = cellsOf(cut);
    summarySeconds = context.timer().charge("summarise");
    double reserve =
        Math.min(finalStepSeconds(), MAX_FINAL_STEP_SHARE * context.question().seconds())
            + context.secondsToPublishBoxes(pinSeconds);
    try {
      Points start = startOn(on);
      context.timer().charge("solve");
      improve(on, start, context.deadline().secondsLeft() - reserve);
    } finally {
      context.timer().charge("search");
    }
  }

  @Override
  public SiteEvaluation evaluate(Cut cut) {
    if (!draft.holdsOn(cut) || !carryOver(cut)) {
      CapacityCells on = cellsOf(cut);
      double seconds =
          context.question().seconds() > 0 && draft.mayRepair() ? draft.beginRepair() : 0;
      improve(on, startOn(on), seconds);
    }
    AssignedCut found = draft.best().orElseThrow();
    SiteEvaluation evaluation = new CapacityAudit(found.on(), found.assigned()).run();
    if (evaluation.radius() > 0) {
      requireBound(found.on());
    }
    return draft.withBound(evaluation);
  }

  @Override
  public boolean meetsGuarantees(Plan plan) {
    return draft.meetsGuarantees(plan);
  }

  /// Fits the best assignment to a cut that has all of its drops. Says whether that will do.
  private boolean carryOver(Cut cut) {
    AssignedCut searched = draft.best().orElseThrow();
    AssignedCut moved = searched.movedTo(cut, flow -> flow.byLengthening(k)).orElse(null);
    if (moved == null || !moved.on().limits().equals(searched.on().limits())) {
      return false;
    }
    draft.replace(moved);
    // A search that ended after the question's refusal would turn a true plan into none.
    return !draft.mayRepair()
        || summarySeconds + shortestRunSeconds + finalStepSeconds() > cut.clock().secondsLeft()
        || moved.assigned().chord() <= GROWTH_TO_REPAIR * searched.assigned().chord();
  }

  private double finalStepSeconds() {
    return Math.min(FINAL_STEP_PER_SUMMARY * summarySeconds, PlanExecution.MAX_CUT_AGE_SECONDS);
  }

  private CapacityCells cellsOf(Cut cut) {
    return CapacityCells.coarsest(context, cut, provedOn == null ? null : provedOn.limits())
        .forSites(k);
  }

  /// Keeps the bound only if it holds for a cut, and returns the sites from which to search there.
  private Points startOn(CapacityCells on) {
    Points given = draft.startingSitesOn(on.cut());
    if (provedOn != null
        && !(on.limits().equals(provedOn.limits())
            && on.cut().descendsFrom(provedOn.cut().coverage())
            && beatsK(draft.bound(), on))) {
      draft.forgetBound();
    }
    provedOn = on;
    boolean warm = draft.isWarmStart(given);
    return context
        .untimedScheduler()
        .compute(loop -> {
          int covering =
              Math.clamp(
                  (long) (k - STACKED_SHARE * on.limits().sitesToHold(on.allowance().needed())),
                  Math.clamp(given.size(), 1, k),
                  k);
          Solution cover = on.coverSearch().resized(given, covering, loop);
          guess = context.space().toChord(cover.radius()) * GREEDY_SHARE;
          Points start =
              on.siteSearch()
                  .filledUp(cover.sites(), k - k / CapacitySearch.SITES_PER_SPARE, loop.random());
          Optional<CellAssignment> assigned = withRadiusZero(on, loop);
          if (assigned.isEmpty() && (warm || guess == 0 || !draft.hasManySites())) {
            assigned = Optional.of(assign(on, on.cells(), warm ? cover.sites() : start, 0, loop));
            guess = assigned.orElseThrow().chord() * (warm ? 1 : GREEDY_SHARE);
          }
          draft.restart(
              given,
              assigned.map(it -> new AssignedCut(on, it)),
              warm && cover.sites().equals(given));
          return start;
        });
  }

  private Optional<CellAssignment> withRadiusZero(CapacityCells on, ParallelLoop loop) {
    CellBalls cells = on.cells();
    long atPlaces =
        IntStream.range(0, cells.size())
            .filter(cell -> cells.reach(cell) == 0)
            .mapToLong(cells::weight)
            .sum();
    return atPlaces < on.allowance().needed()
        ? Optional.empty()
        : on.assignment(cells, Points.of(context.space()), 0, loop).byOpening(k);
  }

  /// Ends with an assignment, however little time there is.
  private void improve(CapacityCells on, Points start, double seconds) {
    Scheduler scheduler = draft.untilProved(seconds);
    boolean timed = !scheduler.isOver();
    if (timed) {
      scheduler.runSideBySide(
          BOUND_THREAD_SHARE,
          sites -> shrinkRadius(on, start, sites),
          proof -> raiseBound(on, proof));
    }
    if (draft.best().isEmpty() || (!timed && !draft.isWarm())) {
      anneal(on, on.siteSearch(), start, FIRST_SITE_ROUNDS, context.untimedScheduler());
    }
    if (draft.radius() > 0) {
      requireBound(on);
    }
  }

  private void shrinkRadius(CapacityCells on, Points start, Scheduler scheduler) {
    CapacitySearch search = on.siteSearch();
    var random = new SplittableRandom(context.planner().seed());
    GrowingRuns.run(
        draft.firstSiteRounds(FIRST_SITE_ROUNDS),
        scheduler.share(ANNEALING_SHARE * ANNEALING_SHARE),
        rounds -> {
          AssignedCut last = draft.best().orElse(null);
          Points from =
              last == null
                  ? start
                  : search.filledUp(
                      draft.isWarm()
                          ? last.newSites()
                          : CapacitySearch.withoutAFew(last.newSites(), random),
                      start.size(),
                      random);
          swap(
              on, search, random, MOVES_PER_ROUND * (long) rounds, scheduler.share(SWAPPING_SHARE));
          anneal(
              on,
              search,
              from,
              draft.hasManySites() ? rounds : Math.min(rounds, MAX_ROUNDS_FOR_FEW_SITES),
              scheduler.share(ANNEALING_SHARE));
        });
  }

  private void swap(
      CapacityCells on,
      CapacitySearch search,
      SplittableRandom random,
      long moves,
      Scheduler scheduler) {
    SwapSearch swaps = on.swapSearch(random);
    scheduler.runAbortably(loop -> {
      for (double before = Double.POSITIVE_INFINITY;
          draft.radius() > 0 && draft.radius() < before; ) {
        before = draft.radius();
        AssignedCut last = draft.best().orElseThrow();
        swaps
            .within(
                draft.shareToBeat() * last.assigned().chord() / RadiusDraft.OPTIMAL_FACTOR,
                search.filledUp(last.newSites(), k, random),
                moves,
                scheduler,
                loop)
            .ifPresent(
                sites -> draft.offer(new AssignedCut(on, assign(on, on.cells(), sites, 0, loop))));
      }
    });
  }

  private void anneal(
      CapacityCells on, CapacitySearch search, Points start, int rounds, Scheduler scheduler) {
    if (draft.radius() == 0) {
      return;
    }
    Deadline watch = context.deadline().fromNow(0);
    CapacitySearch.Result found =
        search.anneal(
            start,
            Math.min(guess, context.space().toChord(draft.radius())),
            draft.isWarm(),
            rounds,
            scheduler);
    double optionalSeconds =
        watch.secondsElapsed()
            * Math.max(0, 1 - (double) CapacitySearch.MIN_ROUNDS / found.rounds());
    double least = draft.hasManySites() ? MIN_EXACT_RATIO * found.chord() : 0;
    draft.offer(
        new AssignedCut(
            on, scheduler.compute(loop -> assign(on, found.cells(), found.sites(), least, loop))));
    shortestRunSeconds = watch.secondsElapsed() - optionalSeconds;
  }

  /// Where drops may yet arrive, it leaves them a quarter of the spare sites.
  private CellAssignment assign(
      CapacityCells on, CellBalls cells, Points sites, double chord, ParallelLoop loop) {
    int kept =
        on.cut().drops().acceptsWrites() ? Math.ceilDiv(k / CapacitySearch.SITES_PER_SPARE, 4) : 0;
    return on.assignment(cells, on.siteSearch().withRoom(sites, k), chord, loop)
        .byLengthening(k - kept)
        .orElseThrow();
  }

  private void raiseBound(CapacityCells on, Scheduler scheduler) {
    scheduler.runAbortably(loop -> {
      if (!draft.hasManySites()) {
        packTowns(on);
      }
      BoxBoundSearch search =
          on.boundSearch(k, likelyRadius(), weights -> offer(weights, on), loop);
      draft.raiseBound(
          search,
          () -> Math.max(draft.bound().radius(), GREEDY_SHARE * likelyRadius()),
          scheduler,
          loop);
    });
  }

  private void requireBound(CapacityCells on) {
    if (beatsK(draft.bound(), on)) {
      return;
    }
    draft.forgetBound();
    provedOn = on;
    Scheduler untimed = context.untimedScheduler();
    untimed.runAbortably(loop -> {
      BoxBoundSearch search =
          on.boundSearch(k, draft.radius(), weights -> offer(weights, on), loop);
      search.proveOutOfReach(loop);
      search.raiseRadius(
          GREEDY_SHARE * draft.radius(), draft::radius, QUICK_BOUND_ROUNDS, untimed, loop);
      if (draft.bound().radius() < draft.radius() / 2) {
        packTowns(on);
      }
      search.raiseRadius(
          draft.radius() / 2,
          draft::radius,
          LAST_RESORT_BOUND_ROUNDS,
          untimed.until(() -> beatsK(draft.bound(), on) || on.cut().isCancelled()),
          loop);
    });
    if (!beatsK(draft.bound(), on)) {
      throw new UnanswerableException(
          "no lower bound could be proved, since %s depots at the drops' own places hold almost exactly their weight; change k or the capacity a little"
              .formatted(k));
    }
  }

  private void packTowns(CapacityCells on) {
    TownPacking.forK(
            on.cells(),
            context.fixed(),
            on.limits().capacities(),
            on.allowance().uncovered(),
            k,
            draft.radius())
        .ifPresent(packing -> offer(packing, on));
  }

  private boolean beatsK(BoxBound proof, CapacityCells on) {
    return proof.sitesAllowing(on.allowance().uncovered()) > k;
  }

  private double likelyRadius() {
    return Math.min(draft.radius(), context.space().toDistance(guess));
  }

  private void offer(BoxBound proof, CapacityCells on) {
    if (beatsK(proof, on)) {
      draft.offerBound(proof);
    }
  }
}
