package depot.planner;

import depot.cut.Cut;
import depot.cut.MomentFetcher;
import depot.geometry.Points;
import depot.geometry.Weights;
import depot.plan.Coverage;
import depot.plan.Goal;
import depot.plan.Siting;
import depot.search.Solution;
import depot.search.schedule.Scheduler;
import depot.solver.median.MedianProblem;
import depot.solver.median.MedianSearch;
import depot.solver.median.ProvedPrices;
import java.util.Arrays;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/// The least mean trip or the least cost, each drop being served by the nearest site.
///
/// It reads every drop twice: for the cells that it searches on, and for the sum of the distances.
/// The final cut then costs only the late drops, since the nodes remember that sum.
final class LeastTotalEngine implements Engine {
  /// The cells that one thread can use in a second, and the limits on them.
  private static final int CELLS_PER_THREAD_SECOND = 10_000;

  private static final int MIN_CELLS_PER_SITE = 60;
  private static final int MAX_CELLS_PER_SITE = 400;
  private static final int MIN_CELLS = 10_000;
  private static final int MAX_CELLS = 600_000;

  /// A cell's diagonal is at most the longest trip over this.
  private static final double CELLS_PER_LONGEST_TRIP = 12;

  /// The audited value may exceed the search's estimate by about this factor.
  private static final double VALUE_ERROR = 1.0005;

  /// No search goes on beyond this factor.
  private static final double OPTIMAL_FACTOR = 1.0001;

  /// The sums, the tally and the bound on the radius take a little longer than the cells did.
  private static final double RESERVE_PER_FETCH_SECOND = 1.25;

  private static final double RESERVE_SHARE = 0.04;

  private final SearchContext context;
  private final Goal.LeastTotal goal;
  private final BestSoFar best;
  private final LongestTrip limit;
  private final MedianProblem problem;

  /// New sites that keep every trip of the start's cut within the limit, if there is one.
  private Points reaching;

  private @Nullable Start start;
  private @Nullable ProvedPrices prices;
  private @Nullable SiteEvaluation audited;
  private LeastTotalAudit figures;

  /// @param known sites from an earlier cut
  private record Start(Cut cut, MomentFetcher cells, Points known) {}

  LeastTotalEngine(SearchContext context, Goal.LeastTotal goal) {
    this.context = context;
    this.goal = goal;
    this.limit = new LongestTrip(context, goal);
    this.best = context.best();
    this.figures = new LeastTotalAudit(context, goal);
    this.reaching = Points.of(context.space());
    Points candidates =
        context.model().siting() instanceof Siting.Among among
            ? among.candidates()
            : Points.of(context.space());
    var costs = new double[Math.max(1, candidates.size())];
    if (goal instanceof Goal.MinCost cost) {
      Arrays.setAll(costs, site -> cost.ofCandidate(site) / cost.perUnitOfLength(context.space()));
    }
    problem =
        new MedianProblem(
            goal.k() > 0 ? goal.k() : Integer.MAX_VALUE,
            context.fixed(),
            candidates,
            costs,
            goal.longestTrip(),
            0);
  }

  @Override
  public SearchTerms start(SearchStart from) {
    Points known = best.hasSites() ? from.sites().get() : Points.of(context.space());
    if (problem.limitsTrips()) {
      reaching = limit.sitesWithin(known, from.cut(), from.isFinal());
      known = reaching;
    }
    context.timer().charge("solve");
    double seconds = from.isFinal() ? 0 : context.deadline().secondsLeft();
    MomentFetcher cells =
        MomentFetcher.fetch(
            from.cut(),
            sizes -> cellsWanted(sizes, seconds),
            goal.longestTrip() / CELLS_PER_LONGEST_TRIP);
    start = new Start(from.cut(), cells, known);
    audited = null;
    figures = new LeastTotalAudit(context, goal);
    best.forgetSites(from.cut().coverage());
    return from.isFinal()
        ? SearchTerms.NO_SEARCH
        : SearchTerms.reserving(
            RESERVE_PER_FETCH_SECOND * context.timer().charge("summarise")
                + context.secondsToPublish(from, RESERVE_SHARE));
  }

  @Override
  public Fit absorb(Cut cut, boolean inHaste) {
    if (isSame(best.source(), cut)) {
      return Fit.GOOD;
    }
    Optional<Points> sites = limit.completed(best.sites(), cut);
    if (sites.isPresent() && sites.get().size() > best.sites().size()) {
      audited = null;
      figures = new LeastTotalAudit(context, goal);
      best.replace(new Solution(sites.get(), Double.MAX_VALUE), cut.coverage());
    }
    return sites.isPresent() ? Fit.GOOD : Fit.NONE;
  }

  private int cellsWanted(double[] sizes, double seconds) {
    long sites =
        (long) Math.max(problem.expectedSites(sizes), reaching.size()) + problem.fixed().size();
    double affordable =
        seconds
            * context.question().effectiveThreads()
            * CELLS_PER_THREAD_SECOND
            / (problem.limitsTrips() ? 3 : 1);
    return Math.clamp(
        Math.clamp(
            (long) affordable,
            MIN_CELLS_PER_SITE * sites,
            MAX_CELLS_PER_SITE * sites + 10L * MIN_CELLS),
        MIN_CELLS,
        Math.max(
            MIN_CELLS,
            Math.min(MAX_CELLS, context.planner().maxCells() / 2) / context.valuesOfK()));
  }

  @Override
  public void improve(Scheduler scheduler) {
    Start from = Objects.requireNonNull(start);
    MedianSearch.Result found =
        MedianSearch.run(
            problem.leavingOut(
                (double)
                        context
                            .model()
                            .allowance(from.cells.cells().boxes().totalWeight())
                            .uncovered()
                    / Weights.UNIT),
            from.cells.cells(),
            from.known,
            Math.max(context.model().factor() / VALUE_ERROR, OPTIMAL_FACTOR),
            scheduler.unless(from.cut::isCancelled));
    prices = found.prices();
    Points sites = limit.completed(found.sites(), from.cut).orElse(reaching);
    best.replace(new Solution(sites, Double.MAX_VALUE), from.cut.coverage());
  }

  /// Sums on the cut that was searched, before the final one begins to age.
  @Override
  public void polish() {
    var _ = audit(Objects.requireNonNull(start).cut, false);
    context.timer().charge("audit");
  }

  @Override
  public SiteEvaluation audit(Cut cut, boolean inHaste) {
    if (audited != null && isSame(audited.coverage(), cut)) {
      return audited;
    }
    audited = figures.of(best.sites(), cut, leftOut -> claim(cut, leftOut));
    Points sites = audited.sites();
    int[] added = IntStream.range(context.fixed().size(), sites.size()).toArray();
    best.replace(new Solution(sites.select(added), audited.radius()), cut.coverage());
    return audited;
  }

  /// @param leftOut in thousandths
  private ProvedPrices.Claim claim(Cut cut, long leftOut) {
    Start from = Objects.requireNonNull(start);
    return Objects.requireNonNull(prices)
        .claim(
            from.cells.cells().boxes(),
            isSame(from.cut.coverage(), cut)
                ? new long[from.cells.cells().size()]
                : from.cells.arrivals(cut),
            (double) leftOut / Weights.UNIT);
  }

  private static boolean isSame(Coverage earlier, Cut cut) {
    return earlier.entries().equals(cut.coverage().entries());
  }
}
