package depot.plan;

import depot.geometry.Points;
import depot.spatial.NearestNeighbourIndex;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/// A new site that may owe its place to bad geocodes: it serves a handful of drops, and its reach
/// touches no other site's.
///
/// @param site its index among the plan's sites
/// @param isolation the distance to the nearest other site
public record SuspectSite(int site, long drops, double isolation) {
  private static final long HANDFUL = 10;

  /// The loneliest come first. A one-round plan has none, as it counts no drops.
  public static List<SuspectSite> of(Plan plan) {
    Plan.SiteStatistics service = plan.service();
    Points sites = plan.sites();
    if (service == null || sites.size() < 2) {
      return List.of();
    }
    // Bad addresses repeat as good ones do; and where every site serves few, few is not odd.
    long meanLoad = plan.coverage().drops() / sites.size();
    long handful = Math.min(Math.max(HANDFUL, meanLoad / 1_000), meanLoad / 10);
    var nearest = new NearestNeighbourIndex(sites);
    return IntStream.range(plan.fixedSites(), sites.size())
        .filter(site -> service.drops()[site] > 0 && service.drops()[site] <= handful)
        .mapToObj(site -> {
          int neighbour = nearest.toExcept(sites, site, site);
          return new SuspectSite(
              site, service.drops()[site], sites.distance(site, sites, neighbour));
        })
        .filter(suspect -> suspect.isolation() > 2 * plan.radius())
        .sorted(Comparator.comparingDouble(SuspectSite::isolation).reversed())
        .toList();
  }
}
