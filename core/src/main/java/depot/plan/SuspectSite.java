package depot.plan;

import depot.geometry.Points;
import depot.spatial.NearestNeighbourIndex;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/// A new site that may exist only because of bad geocodes: it serves very few drops, and is more
/// than twice the radius from every other site.
///
/// @param site its index among the plan's sites
/// @param drops how many it serves
/// @param isolation the distance to the nearest other site
public record SuspectSite(int site, long drops, double isolation) {
  private static final long FEW_DROPS = 10;

  /// The suspect sites of a plan, the most isolated first. A one-round plan has none, as it counts
  /// no drops.
  public static List<SuspectSite> of(Plan plan) {
    Plan.SiteStatistics statistics = plan.statistics();
    Points sites = plan.sites();
    if (statistics == null || sites.size() < 2) {
      return List.of();
    }
    // The threshold grows with the mean demand, because bad addresses repeat as good ones do. It
    // stays below a tenth of the mean, so that a typical site is never suspect.
    long meanDemand = plan.coverage().drops() / sites.size();
    long maxDrops = Math.min(Math.max(FEW_DROPS, meanDemand / 1_000), meanDemand / 10);
    var nearest = new NearestNeighbourIndex(sites);
    return IntStream.range(plan.fixedSites(), sites.size())
        .filter(site -> statistics.drops()[site] > 0 && statistics.drops()[site] <= maxDrops)
        .mapToObj(site -> {
          int neighbour = nearest.toExcept(sites, site, site);
          return new SuspectSite(
              site, statistics.drops()[site], sites.distance(site, sites, neighbour));
        })
        .filter(suspect -> suspect.isolation() > 2 * plan.straightRadius())
        .sorted(Comparator.comparingDouble(SuspectSite::isolation).reversed())
        .toList();
  }
}
