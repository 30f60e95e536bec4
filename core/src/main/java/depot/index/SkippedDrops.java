package depot.index;

import depot.spatial.NestedGrid;
import java.util.Arrays;
import java.util.List;

/// The first drops of some segments together, in Z-order.
///
/// @param last the place at which they end, which is the cursor for a [page][Segment#page] of the
///   rest; no coordinates if there are no such drops
public record SkippedDrops(long drops, double[] last) {
  public static final SkippedDrops NONE = new SkippedDrops(0, new double[0]);

  /// As many whole places as hold at most so many drops.
  public static SkippedDrops atMost(long limit, List<Segment> parts) {
    List<SegmentReader> readers = parts.stream().map(Segment::reader).toList();
    SkippedDrops most = NONE;
    for (SegmentReader reader : readers) {
      long low = most.drops == 0 ? 0 : countUpTo(most.last, reader);
      long high = Math.min(limit, reader.root().map(SegmentNode::drops).orElse(0L)) - 1;
      // The last is tried first, since a limit beyond all the drops is common.
      for (long rank = high; low <= high; rank = (low + high) >>> 1) {
        double[] place = placeOf(rank, reader);
        long drops = readers.stream().mapToLong(other -> countUpTo(place, other)).sum();
        if (drops <= limit) {
          most = new SkippedDrops(drops, place);
          low = rank + 1;
        } else {
          high = rank - 1;
        }
      }
    }
    return most;
  }

  private static double[] placeOf(long rank, SegmentReader reader) {
    SegmentNode node = reader.root().orElseThrow();
    long left = rank;
    while (!node.isLeaf()) {
      SegmentNode first = reader.left(node);
      node = left < first.drops() ? first : reader.right(node);
      left -= left < first.drops() ? 0 : first.drops();
    }
    SegmentLeaf leaf = reader.places(node);
    int place = 0;
    while (left >= leaf.count(place)) {
      left -= leaf.count(place++);
    }
    return Arrays.copyOfRange(leaf.coordinates(), place * node.axes(), (place + 1) * node.axes());
  }

  /// The drops at a place and before it.
  private static long countUpTo(double[] last, SegmentReader reader) {
    SegmentNode node = reader.root().orElse(null);
    if (node == null) {
      return 0;
    }
    int axes = last.length;
    long drops = 0;
    while (!node.isLeaf()) {
      SegmentNode right = reader.right(node);
      boolean reachesRight = NestedGrid.compare(reader.leastPlace(right), 0, last, 0, axes) <= 0;
      drops += reachesRight ? node.drops() - right.drops() : 0;
      node = reachesRight ? right : reader.left(node);
    }
    SegmentLeaf leaf = reader.places(node);
    for (int place = 0; place < leaf.size(); place++) {
      if (NestedGrid.compare(leaf.coordinates(), place * axes, last, 0, axes) <= 0) {
        drops += leaf.count(place);
      }
    }
    return drops;
  }
}
