package depot.assign;

import depot.geometry.Points;
import depot.plan.Assignment;
import depot.plan.ByRoad;
import depot.plan.Plan;
import depot.roads.MinHeap;
import depot.roads.SnappedPlaces;
import depot.roads.StopIndex;
import depot.roads.StopPages;
import depot.roadsearch.RoadNetwork;
import depot.search.schedule.Scheduler;
import java.util.Arrays;
import java.util.stream.IntStream;

/// By road, a box is the run of drops between its corners, in the order of their stops and then of
/// their legs. A stop of that run which had no drop may be far from the box's sites. It then counts
/// as in no box.
final class RoadBoxFinder implements BoxFinder {
  private final StopPages pages;
  private final int[] starts;
  private final int[] rowSites;
  private final long[] lows;
  private final long[] highs;

  /// For each site, the vertices within the plan's radius and their times, as ascending entries.
  private final long[][] reached;

  RoadBoxFinder(Plan plan, Assignment assignment, ByRoad rule, int threads) {
    StopIndex index = rule.requireMap().stopIndex();
    pages = index.paged();
    starts = assignment.boxStarts();
    rowSites = assignment.sites();
    lows = keys(index.snapWithLegs(assignment.boxLows()));
    highs = keys(index.snapWithLegs(assignment.boxHighs()));
    BoxFinder.requireInOrder(
        IntStream.range(0, lows.length)
            .allMatch(
                box -> lows[box] <= highs[box] && (box == 0 ? -1 : highs[box - 1]) < lows[box]));
    var network =
        new RoadNetwork(rule.requireMap().graph(), rule.direction() == ByRoad.Direction.TO);
    reached =
        Scheduler.unlimited(threads, 0)
            .compute(loop ->
                network.within(
                    index.snapWithLegs(plan.sites()),
                    (int) Math.round(1000 * plan.radius()),
                    loop));
  }

  private static long[] keys(SnappedPlaces places) {
    return IntStream.range(0, places.size())
        .mapToLong(at -> MinHeap.entry(places.stops()[at], places.legMillis()[at]))
        .toArray();
  }

  private long keyOf(Points places, int place) {
    StopPages.Snapper snapper = pages.new Snapper();
    int stop = snapper.snap(places.coordinates(), places.offset(place));
    return stop == StopIndex.OFF_MAP ? -1 : MinHeap.entry(stop, snapper.legMillis());
  }

  @Override
  public int boxOf(Points places, int place) {
    long key = keyOf(places, place);
    int found = Arrays.binarySearch(lows, key);
    int box = found < 0 ? -found - 2 : found;
    return box >= 0
            && key <= highs[box]
            && Arrays.stream(rowSites, starts[box], starts[box + 1])
                .allMatch(site -> drive(site, MinHeap.key(key)) >= 0)
        ? box
        : -1;
  }

  @Override
  public double distance(Points places, int place, int site) {
    long key = keyOf(places, place);
    return (drive(site, MinHeap.key(key)) + MinHeap.item(key)) / 1000.0;
  }

  /// -1 if it is beyond the radius.
  private int drive(int site, int stop) {
    int found = Arrays.binarySearch(reached[site], MinHeap.entry(stop, 0));
    int at = found < 0 ? -found - 1 : found;
    return at < reached[site].length && MinHeap.key(reached[site][at]) == stop
        ? MinHeap.item(reached[site][at])
        : -1;
  }

  @Override
  public long bytes() {
    return Long.BYTES
        * (2L * lows.length + Arrays.stream(reached).mapToLong(it -> it.length).sum());
  }
}
