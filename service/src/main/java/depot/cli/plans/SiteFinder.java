package depot.cli.plans;

import depot.geometry.Points;
import depot.geometry.RoadGraph;
import depot.plan.ByRoad;
import depot.plan.Plan;
import depot.plan.RoadMap;
import depot.roads.SnappedPlaces;
import depot.roads.StopIndex;
import depot.roads.StopPages;
import depot.roadsearch.DriveTimes;
import depot.search.schedule.Scheduler;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/// Finds the site of a plan that serves a place, by that plan's own measure. Safe for any number of
/// threads.
interface SiteFinder {
  /// @param distance in the unit of the plan's radius
  record Trip(int site, double distance) {}

  /// Null if the place is off the road map, or no road joins it to a site.
  @Nullable Trip find(Points places, int place);

  static SiteFinder of(Plan plan, int threads) {
    return of(plan, plan, threads);
  }

  /// By the measure of another plan.
  static SiteFinder of(Plan plan, Plan measuredAs, int threads) {
    return measuredAs
        .question()
        .rules()
        .find(ByRoad.class)
        .map(rule -> oneAtATime(byRoad(plan.sites(), rule, threads)))
        .orElseGet(() -> new NearestSiteFinder(plan.sites(), plan.radius()));
  }

  private static SiteFinder oneAtATime(SiteFinder finder) {
    return (places, place) -> {
      synchronized (finder) {
        return finder.find(places, place);
      }
    };
  }

  private static SiteFinder byRoad(Points sites, ByRoad rule, int threads) {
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
    StopPages.Snapper snapper = map.stopIndex().paged().new Snapper();
    return (places, place) -> {
      int stop =
          Arrays.binarySearch(stops, snapper.snap(places.coordinates(), places.offset(place)));
      int millis = stop < 0 ? RoadGraph.UNREACHABLE : nearest.millis()[stop] + snapper.legMillis();
      return millis >= RoadGraph.UNREACHABLE
          ? null
          : new Trip(nearest.sites()[stop], millis / 1000.0);
    };
  }
}
