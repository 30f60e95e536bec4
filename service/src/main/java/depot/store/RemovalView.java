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
  /// Each takes up to 3 kB of the heap, for its path in a large run's tree.
  static final int MAX_RETRACTED_DROPS = 16_384;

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
      if (pending.isRetraction(run)) {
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
