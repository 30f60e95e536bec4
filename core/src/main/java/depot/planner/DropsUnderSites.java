package depot.planner;

import depot.audit.AuditResult;
import depot.cut.Cut;
import depot.geometry.Points;
import depot.plan.Coverage;
import depot.query.NearestDropsQuery;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/// A query, under way, for the drops on which a search has put sites, give or take rounding.
/// Another depot may serve such a drop, but the site shows it, and the plan must say so for a purge
/// and for later plans.
///
/// @param fixed how many of the sites, from the first, are fixed depots
record DropsUnderSites(
    Coverage coverage, Points sites, int fixed, CompletableFuture<AuditResult> answer) {
  /// A query looks strictly within its distance, whose square must be positive.
  private static final double MIN_WITHIN = 1e-150;

  static DropsUnderSites ask(CapacityCells searched, Cut cut, Points sites) {
    var query = new NearestDropsQuery(sites, Math.max(MIN_WITHIN, sites.space().embeddingError()));
    return new DropsUnderSites(
        cut.coverage(),
        sites,
        searched.context().fixed().size(),
        searched.places().isAnywhere()
            ? CompletableFuture.supplyAsync(() -> cut.ask(query), Thread::startVirtualThread)
            : CompletableFuture.completedFuture(AuditResult.NONE));
  }

  boolean isAbout(Cut cut, Points others) {
    return coverage.entries().equals(cut.coverage().entries()) && sites.equals(others);
  }

  /// By site.
  Map<Integer, double[]> await() {
    var under = new HashMap<Integer, double[]>();
    answer.join().findings().stream()
        .filter(found -> found.site() >= fixed)
        // The nearest drop has the greatest figure, and so comes last.
        .sorted(Comparator.comparingDouble(AuditResult.Finding::distance))
        .forEachOrdered(found -> under.put(found.site(), found.drop()));
    return under;
  }
}
