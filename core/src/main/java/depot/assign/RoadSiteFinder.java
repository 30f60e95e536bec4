package depot.assign;

import depot.geometry.Points;
import depot.geometry.RoadGraph;
import depot.plan.ByRoad;
import depot.plan.RoadMap;
import depot.roads.SnappedPlaces;
import depot.roads.StopIndex;
import depot.roads.StopPages;
import depot.roadsearch.DriveTimes;
import depot.search.schedule.Scheduler;
import java.util.function.IntConsumer;

/// Finds the nearest site by drive time, in a table of every stop's. It does not keep the roads.
final class RoadSiteFinder implements SiteFinder {
  private final StopPages pages;

  /// For each vertex that is a stop, its site and then the milliseconds to that.
  private final int[] table;

  RoadSiteFinder(Points sites, ByRoad rule, int threads) {
    RoadMap map = rule.requireMap();
    int[] stops = map.stopIndex().stops();
    SnappedPlaces snapped = map.stopIndex().snapWithLegs(sites);
    for (int site = 0; site < sites.size(); site++) {
      if (snapped.stops()[site] == StopIndex.OFF_MAP) {
        throw new IllegalArgumentException(
            "the site at [%s, %s] is off the road map, so its trips have no time. Score the sites without it, or use a map that reaches it"
                .formatted(sites.coordinate(site, 0), sites.coordinate(site, 1)));
      }
    }
    DriveTimes.Nearest nearest =
        Scheduler.unlimited(threads, 0)
            .compute(loop ->
                new DriveTimes(map.hierarchy(rule.direction()), stops, 1, loop)
                    .from(snapped, loop));
    pages = map.stopIndex().paged();
    table = new int[2 * map.graph().vertices()];
    for (int stop = 0; stop < stops.length; stop++) {
      table[2 * stops[stop]] = nearest.sites()[stop];
      table[2 * stops[stop] + 1] = nearest.millis()[stop];
    }
  }

  @Override
  public IntConsumer filling(Trips trips, Points places) {
    StopPages.Snapper snapper = pages.new Snapper();
    return place -> {
      int stop = snapper.snap(places.coordinates(), places.offset(place));
      if (stop != StopIndex.OFF_MAP) {
        int leg = snapper.legMillis();
        if (table[2 * stop + 1] + leg < RoadGraph.UNREACHABLE) {
          trips.set(place, table[2 * stop], (table[2 * stop + 1] + leg) / 1000.0);
        }
      }
    };
  }
}
