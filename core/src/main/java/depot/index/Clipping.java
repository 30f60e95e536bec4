package depot.index;

import depot.spatial.Region;
import java.lang.foreign.MemorySegment;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/// A region, and those of one segment's trees that have been clipped to it. The views that are made
/// from a clipped view share it, so each month is clipped once.
final class Clipping {
  final Region region;
  private final Map<MemorySegment, SegmentClipper> byTree = new ConcurrentHashMap<>();

  Clipping(Region region) {
    this.region = region;
  }

  /// No lock is held meanwhile, since the yield point may pause.
  SegmentClipper of(MemorySegment tree, SegmentFormat.Layout layout, Runnable yieldPoint) {
    SegmentClipper clipped = byTree.get(tree);
    if (clipped == null) {
      clipped = new SegmentClipper(tree, layout, region, yieldPoint);
      byTree.put(tree, clipped);
    }
    return clipped;
  }
}
