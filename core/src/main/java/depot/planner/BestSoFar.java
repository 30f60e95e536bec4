package depot.planner;

import depot.geometry.Points;
import depot.geometry.Space;
import depot.plan.Coverage;
import depot.plan.Goal;
import depot.search.Bound;
import depot.search.Solution;
import depot.spatial.Rounding;

/// The best sites and the best bound that any search has found for a goal. The two are kept apart,
/// so either may come from any search. Safe to share between threads.
final class BestSoFar {
  /// Sites that users have seen stay unless the radius falls to this share.
  private static final double WARM_GAIN = 0.99;

  /// Is called under a lock, so it must not block.
  interface Observer {
    /// The best sites, or better ones that no audit has seen.
    default void sites(Solution latest) {}

    /// Every bound that is offered, and not just the best.
    default void bound(Bound offered) {}

    /// Only audited radii come here.
    default void progress(BestSoFar best) {}
  }

  /// Whether the goal is the fewest sites, and not the least radius.
  private final boolean countsSites;

  private final double targetFactor;
  private final Observer observer;
  private final Space space;

  private volatile Solution best;
  private volatile Bound bound;

  /// The sites that the bound shows to be needed, with their fraction.
  private volatile double sitesNeeded;

  /// The cut for which the sites were found.
  private Coverage source = Coverage.NONE;

  private volatile boolean seen;
  private boolean isEstimate;

  BestSoFar(Model model, Observer observer) {
    this(model.space(), model.goal() instanceof Goal.MinSites, model.targetFactor(), observer);
  }

  /// For a search for the least radius that is a step of another.
  BestSoFar(Space space) {
    this(space, false, Model.OPTIMAL_FACTOR, new Observer() {});
  }

  private BestSoFar(Space space, boolean countsSites, double targetFactor, Observer observer) {
    this.space = space;
    this.countsSites = countsSites;
    this.targetFactor = targetFactor;
    this.observer = observer;
    this.best = noSites();
    this.bound = PlainBound.none(space);
  }

  boolean hasSites() {
    return Double.isFinite(best.radius());
  }

  Solution solution() {
    return best;
  }

  /// The new ones.
  Points sites() {
    return best.sites();
  }

  /// Infinite while there are no sites. Where sites are counted, it is no less than theirs.
  double radius() {
    return best.radius();
  }

  Bound bound() {
    return bound;
  }

  /// Where sites are counted, how many are proved to be needed.
  int leastSites() {
    return (int) Math.ceil(sitesNeeded);
  }

  synchronized Coverage source() {
    return source;
  }

  synchronized boolean isRadiusAudited() {
    return !isEstimate;
  }

  /// Of the radius. Infinite without sites or a bound.
  double factor() {
    return Rounding.factorUp(Rounding.radiusUp(radius()), bound.radius());
  }

  /// Whether the searches may stop.
  boolean isGoodEnough() {
    return countsSites
        ? hasSites() && sites().size() <= targetFactor * leastSites()
        : factor() <= targetFactor;
  }

  /// Other sites count only if their radius is below this share of the best.
  double gainNeeded() {
    return seen ? WARM_GAIN : 1;
  }

  /// Replaces the sites, better or not, with some for another cut.
  synchronized void replace(Solution sites, Coverage cut) {
    best = sites;
    source = cut;
    seen = false;
    isEstimate = false;
  }

  /// Replaces the bound too, and reports neither.
  synchronized void replace(Solution sites, Bound proved, Coverage cut) {
    replace(sites, cut);
    bound = proved;
    sitesNeeded = countsSites ? proved.sitesAllowing(0) : 0;
  }

  synchronized void forgetSites(Coverage cut) {
    replace(noSites(), cut);
  }

  /// Whether the best sites are those that users have seen, and should not change for little.
  void setSeen(boolean unchanged) {
    seen = unchanged;
  }

  /// No audit has seen the radius of the best sites.
  synchronized void markEstimate() {
    isEstimate = true;
  }

  synchronized void forgetBound() {
    bound = PlainBound.none(space);
    sitesNeeded = 0;
  }

  /// Takes audited sites if they are better, and says whether it did.
  boolean offer(Solution audited) {
    return offer(audited, false);
  }

  /// @param estimate whether the radius is one, which the final audit will correct
  synchronized boolean offer(Solution found, boolean estimate) {
    boolean better =
        countsSites
            ? found.sites().size() < sites().size()
            : found.radius() < gainNeeded() * radius();
    if (better) {
      best = found;
      seen = false;
      isEstimate = estimate;
      reportProgress();
    }
    observer.sites(best);
    return better;
  }

  /// Sites in the middle of a search, with a guess at their radius. They are never taken, but would
  /// be a better start than the best.
  synchronized void preview(Solution guess) {
    if (guess.radius() < radius()) {
      observer.sites(guess);
    }
  }

  /// @param proved it must rule out the goal's k sites
  synchronized void offer(Bound proved) {
    if (proved.radius() > bound.radius()) {
      bound = proved;
      reportProgress();
    }
    observer.bound(proved);
  }

  /// @param sites how many it shows to be needed for the goal's radius
  synchronized void offer(Bound proved, double sites) {
    if (sites > sitesNeeded) {
      bound = proved;
      sitesNeeded = sites;
      reportProgress();
    }
  }

  /// Tells the observer all that there is.
  synchronized void report() {
    observer.bound(bound);
    if (hasSites()) {
      observer.sites(best);
    }
    reportProgress();
  }

  /// The figures of an audit, with the bound as their proof.
  ///
  /// @param uncovered what the audited cut lets be left out. A bound on the radius must hold for it
  SiteEvaluation proving(SiteEvaluation audited, long uncovered) {
    if (!countsSites) {
      return audited.radius() == 0 ? audited : audited.withCertificate(bound.certificate());
    }
    int least = (int) Math.ceil(bound.sitesAllowing(uncovered));
    return least == 0
        ? audited
        : audited.withCertificate(bound.certificate().withBound(0)).withLeastSites(least);
  }

  private void reportProgress() {
    if (hasSites() && !isEstimate) {
      observer.progress(this);
    }
  }

  private Solution noSites() {
    return new Solution(Points.of(space), Double.POSITIVE_INFINITY);
  }
}
