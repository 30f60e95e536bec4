package depot.planner;

import depot.cut.Cut;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.search.Solution;
import depot.search.cells.Allowance;
import depot.search.cells.CellBalls;
import depot.search.schedule.GrowingRuns;
import depot.search.schedule.ParallelLoop;
import depot.search.schedule.Scheduler;
import depot.solver.capacity.BottleneckAssignment;
import depot.solver.capacity.CapacitySearch;
import depot.solver.capacity.CellAssignment;
import depot.solver.capacity.SwapSearch;
import depot.solver.partial.PartialCoverSearch;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/// Finds the smallest radius at which k sites serve enough within their capacities.
final class CapacityRadiusEngine implements Engine {
  private static final int FIRST_SITE_ROUNDS = CapacitySearch.MIN_ROUNDS;
  private static final double BOUND_THREAD_SHARE = 0.5;

  /// With more sites, each search has time for one run only.
  static final int MAX_SITES_FOR_SEVERAL_RUNS = 100;

  /// With so few, a search that was cut short can afford one more flow.
  private static final int MAX_SITES_TO_SHORTEN = 10;

  /// With few sites, the best of several runs beats a longer one.
  private static final int MAX_ROUNDS_FOR_FEW_SITES = 1_500;

  /// Before each run, swaps get so many moves for each of its rounds, and at most this share of the
  /// time left.
  private static final int MOVES_PER_ROUND = 5;

  private static final double SWAPPING_SHARE = 0.4;

  /// A first guess at the radius, as a share of that of a greedy cover.
  static final double GREEDY_SHARE = 0.8;

  /// That cover has all the sites, less this share of those that the weight would fill.
  private static final double STACKED_SHARE = 0.6;

  /// Late drops that raise the radius by this factor are worth a short search on the final cut.
  private static final double GROWTH_TO_REPAIR = 1.05;

  /// Warm annealing mends no radius beyond this many times both the earlier and the greedy one.
  private static final double MAX_GROWTH_OF_WARM_START = 1.5;

  /// Sites that ignore the capacities are assigned only within this factor of their own radius.
  private static final double MAX_CHANGE_OF_PLAIN_RADIUS = 1.25;

  /// The flow that takes in late drops grows less exact after this.
  private static final double LATE_FLOW_SECONDS = 0.7;

  /// After a search without queries, that flow makes none to save less than this factor.
  private static final double GROWTH_TO_SPLIT = 1.02;

  /// The final cut's queries take about this share of the time of the first cells.
  private static final double FINAL_SHARE_OF_SUMMARY = 0.7;

  private static final double PUBLISHING_SHARE = 0.03;

  private final SearchContext context;
  private final int k;
  private final BestSoFar best;

  /// That of the best sites.
  private volatile @Nullable AssignedCut assignment;

  private final CapacityRadiusBound bound;
  private final FinalSteps finalSteps;

  /// The cells that the bound is about.
  private @Nullable CapacityCells provedOn;

  /// About the radius that a search will reach, as a chord.
  private double guess;

  /// Where the search on those cells begins.
  private Points firstSites;

  /// Whether the next run begins afresh, since the best sites so far are no good start.
  private boolean restarts;

  /// Whether annealing has had time for all its rounds.
  private boolean hadFullRun;

  private boolean warm;
  private Scheduler overtime;

  CapacityRadiusEngine(SearchContext context) {
    this.context = context;
    this.best = context.best();
    this.overtime = context.untimedScheduler();
    this.k = context.question().k();
    this.bound = new CapacityRadiusBound(context);
    this.finalSteps = new FinalSteps(context, "capacity");
    this.firstSites = Points.of(context.space());
  }

  @Override
  public SearchTerms start(SearchStart start) {
    return start(start, CountedDrops.forSearch(context, start.cut()));
  }

  private SearchTerms start(SearchStart start, CountedDrops drops) {
    CapacityLimits earlier = provedOn == null ? null : provedOn.limits();
    CapacityCells on = CapacityCells.coarsest(context, start.cut(), drops, earlier).forSites(k);
    SearchTerms terms =
        start.isFinal()
            ? SearchTerms.NO_SEARCH
            : SearchTerms.reserving(
                finalSteps.expectedSeconds(
                        drops, FINAL_SHARE_OF_SUMMARY * context.timer().charge("summarise"))
                    + context.secondsToPublish(start, PUBLISHING_SHARE));
    overtime =
        start.isFinal() ? CapacityOvertime.onFinalCut(context) : CapacityOvertime.forSites(context);
    firstSites = startOn(on, start);
    if (!drops.resolve(context.space().toDistance(guess), on.allowance())) {
      return start(start, CountedDrops.byQueries(start.cut()));
    }
    if (start.isFinal()) {
      return terms;
    }
    context.timer().charge("solve");
    return on.limits().areOf(drops.weight())
        ? terms.handingOver(on.laterAllowance().uncovered())
        : terms;
  }

  /// Keeps as much of the best assignment as still fits.
  @Override
  public Fit absorb(Cut cut, boolean inHaste) {
    AssignedCut searched = Objects.requireNonNull(assignment);
    finalSteps.begin();
    AssignedCut moved = moved(searched, cut).orElse(null);
    if (moved == null || !moved.on().limits().equals(searched.on().limits())) {
      return Fit.NONE;
    }
    keep(moved, moved.on(), false);
    return moved.assigned().chord() <= GROWTH_TO_REPAIR * searched.assigned().chord()
        ? Fit.GOOD
        : Fit.POOR;
  }

  @Override
  public SiteEvaluation audit(Cut cut, boolean inHaste) {
    // A repair on this cut may have searched the fine cells of an earlier one.
    AssignedCut found = moved(Objects.requireNonNull(assignment), cut).orElseThrow();
    SiteEvaluation evaluation = new CapacityAudit(found.on(), found.assigned()).run();
    finalSteps.end();
    if (evaluation.radius() > 0) {
      requireBound(found.on());
    }
    return best.proving(evaluation, found.on().allowance().uncovered());
  }

  private Optional<AssignedCut> moved(AssignedCut searched, Cut cut) {
    double content =
        searched.on().drops().fine().isEmpty() ? 0 : GROWTH_TO_SPLIT * searched.assigned().chord();
    return searched.movedTo(
        cut,
        flow ->
            flow.dueBy(context.scheduler(LATE_FLOW_SECONDS)).contentWith(content).byLengthening(k));
  }

  /// Replaces the best assignment, with another or with none.
  private void keep(@Nullable AssignedCut other, CapacityCells on, boolean isSeen) {
    assignment = other;
    if (other == null) {
      best.forgetSites(on.cut().coverage());
    } else {
      best.replace(other.solution(), on.cut().coverage());
    }
    best.setSeen(isSeen);
  }

  /// Keeps the bound only if it holds for a cut, and returns the sites from which to search there.
  private Points startOn(CapacityCells on, SearchStart start) {
    Points given = start.sites().get();
    if (provedOn != null
        && !(on.limits().equals(provedOn.limits())
            && on.cut().descendsFrom(provedOn.cut().coverage())
            && bound.holdsOn(on))) {
      bound.forget();
    }
    boolean first = provedOn == null;
    provedOn = on;

    return context
        .untimedScheduler()
        .compute(loop -> startFrom(given, start.radius(), first, on, loop));
  }

  /// @param known the radius that the sites had on their own drops, or 0
  private Points startFrom(
      Points given, double known, boolean first, CapacityCells on, ParallelLoop loop) {
    Space space = context.space();
    PartialCoverSearch.Start fitted =
        on.coverSearch().startFrom(given, coveringSites(on, given.size()), known, loop);
    Solution cover = fitted.toAnneal();
    warm = fitted.keepsGiven() && given.size() > 0.9 * k && given.size() < 1.1 * k;
    guess = space.toChord(cover.radius()) * GREEDY_SHARE;
    Points start =
        on.siteSearch()
            .filledUp(cover.sites(), k - k / CapacitySearch.SITES_PER_SPARE, loop.random());
    Optional<CellAssignment> assigned = withRadiusZero(on, loop);
    if (assigned.isEmpty() && (warm || guess == 0 || k <= MAX_SITES_FOR_SEVERAL_RUNS)) {
      assigned =
          Optional.of(
              assign(on, on.cells(), warm ? cover.sites() : start, 0, overtime.share(0.5))
                  .assigned());
      guess = assigned.orElseThrow().chord() * (warm ? 1 : GREEDY_SHARE);
    }
    AssignedCut own = assigned.map(it -> new AssignedCut(on, it)).orElse(null);
    keep(own, on, first && warm && cover.sites().equals(given));
    if (fitted.keepsGiven() && !(warm && isFarWorseThanFresh(on, known, loop))) {
      return start;
    }
    Points fresh = startFrom(Points.of(space), 0, first, on, loop);
    if (own != null && space.toDistance(own.assigned().chord()) <= best.radius()) {
      keep(own, on, first && cover.sites().equals(given));
      restarts = true;
    }
    return fresh;
  }

  /// A new town may have a site near, and still lack the depots that its weight takes.
  private boolean isFarWorseThanFresh(CapacityCells on, double known, ParallelLoop loop) {
    return best.radius() > MAX_GROWTH_OF_WARM_START * known
        && best.radius()
            > MAX_GROWTH_OF_WARM_START
                * on.coverSearch()
                    .resized(Points.of(context.space()), coveringSites(on, 0), loop)
                    .radius();
  }

  private int coveringSites(CapacityCells on, int given) {
    return Math.clamp(
        (long) (k - STACKED_SHARE * on.limits().sitesToHold(on.allowance().needed())),
        Math.clamp(given, 1, k),
        k);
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

  @Override
  public void improve(Scheduler scheduler) {
    CapacityCells on = Objects.requireNonNull(provedOn);
    Points start = firstSites;
    Allowance later = on.laterAllowance();
    hadFullRun = false;
    if (!scheduler.isOver()) {
      PlainSearches.runBefore(
          context,
          on.cut(),
          later,
          warm ? best.sites() : Points.of(context.space()),
          (found, sites) -> offerPlain(found, on, sites),
          scheduler,
          BOUND_THREAD_SHARE,
          sites -> shrinkRadius(on, start, sites),
          proof -> bound.search(on, this::likelyRadius, proof));
    }
    boolean untimed = context.question().seconds() == 0;
    boolean unproved = !bound.holdsOn(on);
    if (isFarFromBound()) {
      PlainSearches.quickBound(context, on.cut(), later)
          .ifPresent(proved -> bound.offer(proved, on));
    }
    if (isFarFromBound() && !warm) {
      offer(on.bisected(start, k));
    }
    if (restarts || (!warm && (untimed || (!hadFullRun && isFarFromBound())))) {
      restarts = false;
      anneal(
          on,
          on.siteSearch(),
          start,
          FIRST_SITE_ROUNDS,
          overtime.share(CapacitySearch.ANNEALING_SHARE));
    }
    // Sites that were bisected, or opened late in a flow, may do with a shorter chord.
    if (assignment != null
        && best.radius() > 0
        && (on.areFew() || (k <= MAX_SITES_TO_SHORTEN && !hadFullRun))) {
      offer(Objects.requireNonNull(assignment).shortened(overtime));
    }
    if (best.radius() > 0) {
      if (!bound.holdsOn(on)) {
        requireBound(on);
      } else if ((unproved && untimed) || (!bound.hasSearched() && isFarFromBound())) {
        bound.proveQuickly(on);
      }
    }
  }

  /// Whether the plan lacks the factor that it would be guaranteed without the capacity.
  private boolean isFarFromBound() {
    return best.radius() > context.question().guaranteedFactor() * best.bound().radius();
  }

  /// Returns the sites' radius within the capacities; infinity if that is much above their own.
  private double offerPlain(Solution found, CapacityCells on, Scheduler scheduler) {
    double chord = context.space().toChord(found.radius());
    double least = on.allowance().uncovered() == 0 ? chord : chord / MAX_CHANGE_OF_PLAIN_RADIUS;
    Optional<AssignedCut> fitted =
        scheduler
            .share(0.5)
            .tryCompute(loop ->
                on.assignment(on.cells(), found.sites(), least, loop)
                    .byLengthening(k, MAX_CHANGE_OF_PLAIN_RADIUS * chord))
            .flatMap(assigned -> assigned)
            .map(assigned -> new AssignedCut(on, assigned));
    fitted.ifPresent(this::offer);
    return fitted.map(it -> it.solution().radius()).orElse(Double.POSITIVE_INFINITY);
  }

  private void shrinkRadius(CapacityCells on, Points start, Scheduler scheduler) {
    CapacitySearch search = on.siteSearch();
    search.reportEstimatesTo(best::preview);
    if (!warm && k > MAX_SITES_FOR_SEVERAL_RUNS) {
      // A run that is cut short is worth little, and another would follow it.
      search.allowFirstRun(overtime.share(CapacitySearch.ANNEALING_SHARE));
    }
    var random = new SplittableRandom(context.planner().seed());
    GrowingRuns.run(
        k > MAX_SITES_FOR_SEVERAL_RUNS && context.question().factor() == 1
            ? GrowingRuns.UNLIMITED
            : FIRST_SITE_ROUNDS,
        scheduler.share(CapacitySearch.ANNEALING_SHARE * CapacitySearch.ANNEALING_SHARE),
        rounds -> {
          AssignedCut last = assignment;
          Points from =
              last == null || restarts
                  ? start
                  : search.filledUp(
                      warm ? last.newSites() : CapacitySearch.withoutAFew(last.newSites(), random),
                      start.size(),
                      random);
          restarts = false;
          swap(
              on, search, random, MOVES_PER_ROUND * (long) rounds, scheduler.share(SWAPPING_SHARE));
          anneal(
              on,
              search,
              from,
              k > MAX_SITES_FOR_SEVERAL_RUNS ? rounds : Math.min(rounds, MAX_ROUNDS_FOR_FEW_SITES),
              scheduler.share(1));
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
          best.radius() > 0 && best.radius() < before; ) {
        before = best.radius();
        AssignedCut last = Objects.requireNonNull(assignment);
        swaps
            .within(
                best.gainNeeded() * last.assigned().chord() / Model.OPTIMAL_FACTOR_ON_CELLS,
                search.filledUp(last.newSites(), k, random),
                moves,
                scheduler,
                loop)
            .ifPresent(sites -> offer(assign(on, on.cells(), sites, 0, scheduler)));
      }
    });
  }

  private void anneal(
      CapacityCells on, CapacitySearch search, Points start, int rounds, Scheduler scheduler) {
    if (best.radius() == 0 || scheduler.isOver()) {
      return;
    }
    CapacitySearch.Result found =
        search.anneal(
            start,
            Math.min(guess, context.space().toChord(best.radius())),
            warm,
            rounds,
            scheduler);
    hadFullRun |= found.isFull();
    double least = k > MAX_SITES_FOR_SEVERAL_RUNS ? found.chord() : 0;
    offer(assign(on, found.cells(), found.sites(), least, scheduler));
  }

  /// By a flow, unless that outlasts the overtime. Where drops may yet arrive, it leaves them a
  /// quarter of the spare sites.
  private AssignedCut assign(
      CapacityCells on, CellBalls cells, Points sites, double chord, Scheduler due) {
    int kept =
        on.cut().drops().acceptsWrites() ? Math.ceilDiv(k / CapacitySearch.SITES_PER_SPARE, 4) : 0;
    return due.during(overtime)
        .tryCompute(loop -> {
          Points enough = on.siteSearch().withRoom(sites, k);
          BottleneckAssignment flow =
              chord > 0
                  ? on.assignmentOfAnnealed(cells, enough, chord, loop)
                  : on.assignment(cells, enough, 0, loop);
          return flow.dueBy(due).byLengthening(k - kept).orElseThrow();
        })
        .map(assigned -> new AssignedCut(on, assigned))
        .orElseGet(() -> on.bisected(sites, k));
  }

  private void requireBound(CapacityCells on) {
    if (!bound.holdsOn(on)) {
      provedOn = on;
      bound.proveAfresh(on);
    }
  }

  private double likelyRadius() {
    return Math.min(best.radius(), context.space().toDistance(guess));
  }

  private synchronized void offer(AssignedCut found) {
    if (best.offer(found.solution())) {
      assignment = found;
    }
  }
}
