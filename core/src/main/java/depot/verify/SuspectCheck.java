package depot.verify;

import depot.geometry.Points;
import depot.plan.Plan;
import depot.plan.SuspectSite;
import java.util.HashMap;
import java.util.List;
import java.util.stream.IntStream;

/// Checks that a plan's suspects are exactly its isolated new sites that serve very few drops. It
/// relies on the sites' counts, which [SiteStatisticsCheck] checks against the drops.
record SuspectCheck(Plan plan, List<SuspectSite> stated) {
  /// A site whose isolation is within this relative tolerance of twice the radius may be listed or
  /// not.
  private static final double ISOLATION_TOLERANCE = 1e-6;

  void report(VerificationErrors errors) {
    var unmatched = new HashMap<Integer, SuspectSite>();
    for (int rank = 0; rank < stated.size(); rank++) {
      SuspectSite suspect = stated.get(rank);
      boolean inOrder = rank == 0 || suspect.isolation() <= stated.get(rank - 1).isolation();
      errors.require(
          unmatched.put(suspect.site(), suspect) == null && inOrder,
          "the suspect site %s is listed twice, or after a less isolated one",
          suspect.site());
    }
    for (SuspectSite found : lowDemandSites()) {
      SuspectSite listed = unmatched.remove(found.site());
      double minIsolation = 2 * plan.straightRadius();
      if (listed == null) {
        errors.require(
            found.isolation() <= minIsolation * (1 + ISOLATION_TOLERANCE),
            "site %s is not among the suspects, but serves %s drops and is %s from the next",
            found.site(),
            found.drops(),
            found.isolation());
      } else {
        errors.require(
            listed.drops() == found.drops()
                && Math.abs(listed.isolation() - found.isolation())
                    <= ISOLATION_TOLERANCE * found.isolation()
                && found.isolation() > minIsolation * (1 - ISOLATION_TOLERANCE),
            "the suspect site %s is misdescribed or not isolated: it serves %s drops and is %s from the next",
            found.site(),
            found.drops(),
            found.isolation());
      }
    }
    unmatched
        .keySet()
        .forEach(site ->
            errors.require(
                false, "the suspect site %s is not a new site that serves very few drops", site));
  }

  private List<SuspectSite> lowDemandSites() {
    Plan.SiteStatistics statistics = plan.statistics();
    Points sites = plan.sites();
    if (statistics == null || sites.size() < 2) {
      return List.of();
    }
    long meanDemand = plan.coverage().drops() / sites.size();
    long maxDrops = Math.min(Math.max(10, meanDemand / 1_000), meanDemand / 10);
    var geometry = new ReferenceGeometry(plan.space());
    VantagePointTree.Search search =
        new VantagePointTree(geometry.vectors(sites), 2 * geometry.chordError())
        .new Search(geometry.vectors(sites));
    return IntStream.range(plan.fixedSites(), sites.size())
        .filter(site -> statistics.drops()[site] > 0 && statistics.drops()[site] <= maxDrops)
        .mapToObj(site ->
            new SuspectSite(
                site,
                statistics.drops()[site],
                IntStream.of(search.nearest(site, site))
                    .mapToDouble(other -> geometry.distance(sites, site, sites, other))
                    .min()
                    .orElseThrow()))
        .toList();
  }
}
