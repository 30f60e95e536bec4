package depot.audit;

import depot.geometry.Points;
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
  private final BitSet present = new BitSet();

  private DropLookup(Points points) {
    this.points = points;
    this.axes = points.space().axes();
  }

  public static BitSet of(Points points, List<Segment> segments) {
    var lookup = new DropLookup(points);
    int[] all = IntStream.range(0, points.size()).toArray();
    for (Segment segment : segments) {
      SegmentReader reader = segment.reader();
      reader.root().ifPresent(root -> lookup.visit(reader, root, all));
    }
    return lookup.present;
  }

  private void visit(SegmentReader reader, SegmentNode node, int[] candidates) {
    int[] inside = IntStream.of(candidates).filter(point -> isInBox(point, node)).toArray();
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
      for (int place = 0; place < leaf.size(); place++) {
        if (NestedGrid.compare(
                points.coordinates(), points.offset(point), leaf.coordinates(), place * axes, axes)
            == 0) {
          present.set(point);
        }
      }
    }
  }

  private boolean isInBox(int point, SegmentNode node) {
    for (int axis = 0; axis < axes; axis++) {
      double value = points.coordinate(point, axis);
      if (value < node.low(axis) || value > node.high(axis)) {
        return false;
      }
    }
    return true;
  }
}
