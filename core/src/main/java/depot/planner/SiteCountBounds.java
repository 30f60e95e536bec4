package depot.planner;

import depot.geometry.Points;
import depot.plan.Certificate;
import depot.solver.greedy.FarthestFirst;
import java.util.Arrays;
import java.util.function.Consumer;

/// The fewest sites found to reach a radius, and the most that are proved to be needed. Safe to
/// share between threads.
final class SiteCountBounds {
  private final Consumer<SiteCountBounds> onImprovement;
  private Points sites;
  private Certificate certificate;
  private int leastSites;

  /// @param witnesses drops of which no site reaches two, and no fixed depot any
  SiteCountBounds(Points sites, Points witnesses, Consumer<SiteCountBounds> onImprovement) {
    var weights = new long[witnesses.size()];
    Arrays.fill(weights, 1);
    this.onImprovement = onImprovement;
    this.sites = sites;
    this.certificate = new Certificate(witnesses, weights, 0);
    this.leastSites = witnesses.size();
  }

  synchronized Points sites() {
    return sites;
  }

  synchronized Certificate certificate() {
    return certificate;
  }

  synchronized int leastSites() {
    return leastSites;
  }

  synchronized boolean isWithin(double factor) {
    return sites.size() <= factor * leastSites;
  }

  /// @param reaching sites that an audit has found to reach the radius
  synchronized void offer(Points reaching) {
    // A search leaves the sites that it has no use for on top of others.
    Points distinct = FarthestFirst.traverse(reaching, reaching.size());
    if (distinct.size() < sites.size()) {
      sites = distinct;
      onImprovement.accept(this);
    }
  }

  /// @param proof that `tooFew` sites cannot reach the radius
  synchronized void offer(Certificate proof, int tooFew) {
    if (tooFew >= leastSites) {
      certificate = proof;
      leastSites = tooFew + 1;
      onImprovement.accept(this);
    }
  }
}
