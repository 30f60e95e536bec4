package depot.store;

import depot.geometry.Space;
import depot.index.Segment;
import depot.query.PartitionSnapshot.Layer;
import depot.spatial.Area;
import depot.spatial.Region;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/// The drops that some runs will have once their pending removals are applied, without that merge.
///
/// An erasure hides its polygons in the older runs, and an expiry its months. A retraction may take
/// only some of the drops at a place. So its places are hidden in the runs that it takes from, and
/// what remains at them becomes one more segment, on the heap.
///
/// @param runs they lie end to end from version 0
record RemovalView(List<SortedRun> runs, List<Layer> layers) {
  static final int MAX_RETRACTED_DROPS = 16_384;

  /// For the nodes along the edges of erased polygons.
  static final long BASE_BYTES = 64 << 10;

  /// A retracted drop replaces its path in a large run's tree. Paths overlap, so a view is at most
  /// a copy of the nodes of all the trees, and the retracted places.
  private static final long PATH_BYTES = 3_000;

  private static final long TREE_BYTES_PER_DROP = 4;
  private static final long PLACE_BYTES = 100;

  /// About the most heap that a view of some runs takes for their retractions.
  static long retractionBytes(List<SortedRun> runs, RemovalTable pending) {
    long retracted = pending.retractedIn(runs);
    long drops = runs.stream().mapToLong(run -> run.segment().drops()).sum();
    return Math.min(PATH_BYTES * retracted, TREE_BYTES_PER_DROP * drops + PLACE_BYTES * retracted);
  }

  /// @param yieldPoint is run while the view is made, and not by its readers
  static RemovalView of(List<SortedRun> runs, RemovalTable pending, Runnable yieldPoint) {
    Space space = runs.getFirst().segment().space();
    List<List<Segment>> left =
        pending.clipped(
            runs, SortedRun::segmentForLookups, new Area(space, List.of(), List.of()), yieldPoint);
    var layers = new ArrayList<Layer>();
    var retracted = new ArrayList<Segment>();
    long since = Long.MAX_VALUE;
    long lastRetraction = 0;
    for (int index = 0; index < runs.size(); index++) {
      SortedRun run = runs.get(index);
      if (pending.isRetraction(run) && run.segment().drops() > 0) {
        retracted.addAll(left.get(index));
        since = Math.min(since, pending.pendingIn(run).orElseThrow().since());
        lastRetraction = run.range().to();
      } else {
        left.get(index).forEach(part -> layers.add(new Layer(part, run.range().to())));
      }
    }
    List<Layer> remaining =
        retracted.isEmpty()
            ? layers
            : without(retracted, new VersionRange(since, lastRetraction), layers);
    return new RemovalView(
        List.copyOf(runs),
        remaining.stream()
            .filter(layer -> layer.segment().drops() > 0)
            .map(layer -> new Layer(layer.segment().withYieldPoint(() -> {}), layer.version()))
            .sorted(Comparator.comparingLong(Layer::version))
            .toList());
  }

  /// @param range the retractions, and the batches that they take from
  private static List<Layer> without(
      List<Segment> retracted, VersionRange range, List<Layer> layers) {
    Space space = retracted.getFirst().space();
    Region places = Region.of(Segment.of(space, retracted).toDrops().places());
    var remaining = new ArrayList<Layer>();
    var atPlaces = new ArrayList<Segment>();
    for (Layer layer : layers) {
      if (layer.version() > range.from() && layer.version() < range.to()) {
        atPlaces.add(layer.segment().clippedTo(places));
        remaining.add(new Layer(layer.segment().clippedTo(places.complement()), layer.version()));
      } else {
        remaining.add(layer);
      }
    }
    remaining.add(new Layer(Segment.difference(space, atPlaces, retracted), range.to()));
    return remaining;
  }
}
