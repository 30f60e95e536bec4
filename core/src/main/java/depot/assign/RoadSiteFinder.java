package depot.assign;

import depot.geometry.Points;
import depot.geometry.RoadGraph;
import depot.plan.ByRoad;
import depot.plan.RoadMap;
import depot.roads.SnappedPlaces;
import depot.roads.StopIndex;
import depot.roads.StopPages;
import depot.roadsearch.DriveTimes;
import depot.search.schedule.ParallelLoop;
import depot.search.schedule.Scheduler;
import java.util.Arrays;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/// Finds the nearest site by drive time, in a table of every stop's. It does not keep the roads.
final class RoadSiteFinder implements SiteFinder {
  /// The table's, and those of the index of stops and shores.
  private static final int BYTES_PER_VERTEX = 48;

  private final StopPages pages;

  /// For each vertex that is a stop, its site and then the milliseconds to that.
  private final int[] table;

  private final int[] stops;

  /// For each such vertex, the time to its second nearest site, if those were asked for.
  private final int[] secondMillis;

  RoadSiteFinder(Points sites, ByRoad rule, boolean findsSeconds, int threads) {
    RoadMap map = rule.requireMap();
    stops = map.stopIndex().stops();
    secondMillis = new int[findsSeconds ? map.graph().vertices() : 0];
    Arrays.fill(secondMillis, RoadGraph.UNREACHABLE);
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
            .compute(loop -> {
              var times = new DriveTimes(map.hierarchy(rule.direction()), stops, 1, loop);
              DriveTimes.Nearest first = times.from(snapped, loop);
              for (int bit = 0; findsSeconds && 1 << bit < sites.size(); bit++) {
                lowerSeconds(times, snapped, first, bit, loop);
              }
              return first;
            });
    pages = map.stopIndex().paged();
    table = new int[2 * map.graph().vertices()];
    for (int stop = 0; stop < stops.length; stop++) {
      table[2 * stops[stop]] = nearest.sites()[stop];
      table[2 * stops[stop] + 1] = nearest.millis()[stop];
    }
  }

  /// The second nearest site's index differs from the nearest's in some bit. So two searches for
  /// each bit, one from either half of the sites, find it.
  private void lowerSeconds(
      DriveTimes times, SnappedPlaces sites, DriveTimes.Nearest first, int bit, ParallelLoop loop) {
    for (int half : new int[] {0, 1}) {
      int[] own = IntStream.range(0, sites.size()).filter(it -> (it >> bit & 1) == half).toArray();
      int[] millis = times.from(sites.select(own), loop).millis();
      for (int stop = 0; stop < millis.length; stop++) {
        if ((first.sites()[stop] >> bit & 1) != half) {
          secondMillis[stops[stop]] = Math.min(secondMillis[stops[stop]], millis[stop]);
        }
      }
    }
  }

  @Override
  public IntConsumer filling(Trips trips, Points places) {
    return filling(trips, new double[0], places);
  }

  @Override
  public IntConsumer filling(Trips trips, double[] secondDistances, Points places) {
    StopPages.Snapper snapper = pages.new Snapper();
    return place -> {
      int stop = snapper.snap(places.coordinates(), places.offset(place));
      if (stop != StopIndex.OFF_MAP) {
        int leg = snapper.legMillis();
        if (table[2 * stop + 1] + leg < RoadGraph.UNREACHABLE) {
          trips.set(place, table[2 * stop], (table[2 * stop + 1] + leg) / 1000.0);
        }
        if (secondDistances.length > 0 && secondMillis[stop] + leg < RoadGraph.UNREACHABLE) {
          secondDistances[place] = (secondMillis[stop] + leg) / 1000.0;
        }
      }
    };
  }

  @Override
  public long bytes() {
    return (long) BYTES_PER_VERTEX * (table.length / 2);
  }
}
