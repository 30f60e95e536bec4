package depot.audit;

import depot.geometry.Drops;
import depot.geometry.Points;
import depot.index.DatedSegments;
import depot.index.Segment;
import depot.index.SegmentLeaf;
import depot.index.SegmentNode;
import depot.index.SegmentReader;
import depot.spatial.NestedGrid;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/// Finds which of some points are drops.
public final class DropLookup {
  private final Points points;
  private final int axes;
  private final long[] counts;
  private final long[] weights;

  private DropLookup(Points points) {
    this.points = points;
    this.axes = points.space().axes();
    this.counts = new long[points.size()];
    this.weights = new long[points.size()];
  }

  public static BitSet of(Points points, List<Segment> segments) {
    long[] counts = at(points, segments).counts();
    var present = new BitSet();
    IntStream.range(0, counts.length).filter(point -> counts[point] > 0).forEach(present::set);
    return present;
  }

  /// How many drops are at each of some points, and their weight in thousandths.
  public record Found(long[] counts, long[] weights) {}

  public static Found at(Points points, List<Segment> segments) {
    var lookup = new DropLookup(points);
    int[] all = IntStream.range(0, points.size()).toArray();
    for (Segment segment : segments) {
      SegmentReader reader = segment.reader();
      reader.root().ifPresent(root -> lookup.visit(reader, root, all));
    }
    return new Found(lookup.counts, lookup.weights);
  }

  /// The same for the place of each row, on its day alone.
  public static Found onTheirDays(Drops rows, Segment segment) {
    if (!rows.isDated() && !segment.hasDates()) {
      return at(rows.places(), List.of(segment));
    }
    var found = new Found(new long[rows.size()], new long[rows.size()]);
    DatedSegments.lookUp(segment, rows, found.counts(), found.weights());
    return found;
  }

  private void visit(SegmentReader reader, SegmentNode node, int[] candidates) {
    int[] inside =
        IntStream.of(candidates)
            .filter(point -> node.contains(points.coordinates(), points.offset(point)))
            .toArray();
    if (inside.length == 0) {
      return;
    }
    if (!node.isLeaf()) {
      visit(reader, reader.left(node), inside);
      visit(reader, reader.right(node), inside);
      return;
    }
    SegmentLeaf leaf = reader.places(node);
    for (int point : inside) {
      addFrom(leaf, point);
    }
  }

  /// A binary search, since a leaf's places are in Z-order.
  private void addFrom(SegmentLeaf leaf, int point) {
    int low = 0;
    int high = leaf.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      int order =
          NestedGrid.compare(
              points.coordinates(), points.offset(point), leaf.coordinates(), middle * axes, axes);
      if (order == 0) {
        counts[point] += leaf.count(middle);
        weights[point] += leaf.weight(middle);
        return;
      } else if (order < 0) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
  }
}
