package depot.planner;

import depot.bound.boxes.BoxBound;
import depot.bound.boxes.BoxBoundSearch;
import depot.cut.Cut;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.plan.Certificate;
import depot.plan.Plan;
import depot.search.schedule.GrowingRuns;
import depot.search.schedule.ParallelLoop;
import depot.search.schedule.Scheduler;
import depot.spatial.Rounding;
import depot.spatial.Slack;
import java.util.Optional;
import java.util.function.DoubleSupplier;

/// The best k sites and the best bound of a strategy that works on counted cells, as for a cover or
/// a capacity. It tells the client and the standby of each gain, and when the searches may stop.
final class RadiusDraft<S extends SitesOnCut, B extends BoxBound> {
  /// Neither search is more exact than this.
  static final double OPTIMAL_FACTOR = 1.002;

  private static final int FIRST_BOUND_ROUNDS = 60;

  /// With more sites, each search has time for one run only.
  private static final int MAX_SITES_FOR_SEVERAL_RUNS = 100;

  /// Sites that users have seen stay unless the radius falls to this share.
  private static final double WARM_GAIN = 0.99;

  private static final double REPAIR_SECONDS = 0.7;
  private static final int MAX_REPAIRS = 2;

  private final StrategyContext context;
  private final int k;
  private final B noBound;
  private volatile Optional<S> best = Optional.empty();
  private volatile B bound;

  /// The sites that users have seen, while those are the best.
  private boolean unchanged;

  private boolean begun;
  private boolean warm;
  private int repairs;

  RadiusDraft(StrategyContext context, B noBound) {
    this.context = context;
    this.k = context.question().k();
    this.noBound = noBound;
    this.bound = noBound;
  }

  Optional<S> best() {
    return best;
  }

  /// Infinite while there are no sites.
  double radius() {
    return best.map(SitesOnCut::radius).orElse(Double.POSITIVE_INFINITY);
  }

  B bound() {
    return bound;
  }

  boolean hasManySites() {
    return k > MAX_SITES_FOR_SEVERAL_RUNS;
  }

  /// Whether a cut has all the drops for which the best sites were found.
  boolean holdsOn(Cut cut) {
    return best.filter(found -> cut.descendsFrom(found.coverage())).isPresent();
  }

  /// Its own, or else a lost planner's, an earlier plan's or the question's.
  Points startingSitesOn(Cut cut) {
    return best.map(found -> found.survivingOn(cut))
        .orElseGet(() -> new StartingSites(context).inheritedOrGivenOn(cut));
  }

  /// Whether these are so near k in number that they are probably good already.
  boolean isWarmStart(Points starting) {
    return starting.size() > 0.9 * k && starting.size() < 1.1 * k;
  }

  boolean isWarm() {
    return warm;
  }

  /// Begins on a cut. Call it after the last query for that, since an attempt may fail at any.
  ///
  /// @param first what has become of the starting sites, if their radius is known
  void restart(Points starting, Optional<S> first, boolean keepsAllSites) {
    best = first;
    warm = isWarmStart(starting);
    unchanged = !begun && keepsAllSites;
    begun = true;
  }

  /// Takes the same sites as fitted to a later cut, even if their radius has grown.
  void replace(S moved) {
    best = Optional.of(moved);
  }

  void forgetBound() {
    bound = noBound;
  }

  boolean mayRepair() {
    return repairs < MAX_REPAIRS;
  }

  /// Counts a search on the final cut, and returns its seconds.
  double beginRepair() {
    repairs++;
    return REPAIR_SECONDS / context.valuesOfK();
  }

  /// So many seconds, or until the question's factor is proved.
  Scheduler untilProved(double seconds) {
    double target = Math.max(OPTIMAL_FACTOR, context.question().factor() * (1 - Slack.CHECKABLE));
    return context.scheduler(seconds).until(() -> radius() <= target * bound.radius());
  }

  /// Of the first run for sites, which with many is the only one unless a factor may end it early.
  int firstSiteRounds(int fewest) {
    return hasManySites() && context.question().factor() == 1 ? GrowingRuns.UNLIMITED : fewest;
  }

  /// @param start the radius at which each run begins
  void raiseBound(
      BoxBoundSearch search, DoubleSupplier start, Scheduler scheduler, ParallelLoop loop) {
    search.proveOutOfReach(loop);
    GrowingRuns.run(
        hasManySites() ? GrowingRuns.UNLIMITED : FIRST_BOUND_ROUNDS,
        scheduler,
        rounds ->
            search.raiseRadius(
                start.getAsDouble(), this::radius, rounds, scheduler.share(1), loop));
  }

  /// Other sites must have a radius below this share of the best.
  double shareToBeat() {
    return unchanged ? WARM_GAIN : 1;
  }

  synchronized void offer(S found) {
    if (found.radius() < shareToBeat() * radius()) {
      best = Optional.of(found);
      unchanged = false;
      Space space = context.space();
      context
          .handover()
          .offer(
              new SearchDraft(
                  found.coverage(),
                  found.newSites(),
                  found.radius(),
                  Points.of(space),
                  Certificate.none(space)));
      report();
    }
  }

  /// @param proof beats k sites
  synchronized void offerBound(B proof) {
    if (proof.radius() > bound.radius()) {
      bound = proof;
      report();
    }
  }

  /// No factor is promised beforehand, but one must be proved.
  boolean meetsGuarantees(Plan plan) {
    return plan.newSites().size() <= k
        && plan.lowerBound() <= plan.radius()
        && Double.isFinite(plan.factor());
  }

  SiteEvaluation withBound(SiteEvaluation evaluation) {
    return evaluation.radius() == 0 ? evaluation : evaluation.withCertificate(bound.certificate());
  }

  private void report() {
    best.ifPresent(
        found -> context.reportRadius(Rounding.radiusUp(found.radius()), bound.radius()));
  }
}
