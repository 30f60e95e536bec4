package depot.verify;

import java.util.function.IntPredicate;

/// Finds the boxes that hold a point, by bounding runs of them. Their order affects speed alone.
final class RangeTree {
  private static final int LEAF_BOXES = 4;

  private final int axes;
  private final int count;
  private final double[] boxes;

  /// The bounds of each run, in the order of a binary heap.
  private final double[] bounds;

  /// @param boxes for each, the least value on every axis and then the greatest
  RangeTree(double[] boxes, int axes) {
    this.axes = axes;
    this.boxes = boxes;
    this.count = boxes.length / (2 * axes);
    this.bounds = new double[2 * axes * 4 * (1 + count / LEAF_BOXES)];
    bound(1, 0, count);
  }

  private void bound(int node, int from, int to) {
    boolean isLeaf = to - from <= LEAF_BOXES;
    if (!isLeaf) {
      bound(2 * node, from, (from + to) >>> 1);
      bound(2 * node + 1, (from + to) >>> 1, to);
    }
    double[] parts = isLeaf ? boxes : bounds;
    for (int axis = 0; axis < axes; axis++) {
      double low = Double.POSITIVE_INFINITY;
      double high = Double.NEGATIVE_INFINITY;
      for (int part = isLeaf ? from : 2 * node; part < (isLeaf ? to : 2 * node + 2); part++) {
        low = Math.min(low, parts[2 * axes * part + axis]);
        high = Math.max(high, parts[2 * axes * part + axes + axis]);
      }
      bounds[2 * axes * node + axis] = low;
      bounds[2 * axes * node + axes + axis] = high;
    }
  }

  /// Offers the boxes that hold a point until one is taken, and returns that one, or -1.
  int find(double[] point, int offset, IntPredicate takes) {
    return find(1, 0, count, point, offset, takes);
  }

  boolean holds(int box, double[] point, int offset) {
    return holds(boxes, box, point, offset);
  }

  private int find(int node, int from, int to, double[] point, int offset, IntPredicate takes) {
    if (!holds(bounds, node, point, offset)) {
      return -1;
    }
    if (to - from > LEAF_BOXES) {
      int middle = (from + to) >>> 1;
      int found = find(2 * node, from, middle, point, offset, takes);
      return found >= 0 ? found : find(2 * node + 1, middle, to, point, offset, takes);
    }
    for (int box = from; box < to; box++) {
      if (holds(box, point, offset) && takes.test(box)) {
        return box;
      }
    }
    return -1;
  }

  private boolean holds(double[] among, int box, double[] point, int offset) {
    for (int axis = 0, at = 2 * axes * box; axis < axes; axis++, at++) {
      if (point[offset + axis] < among[at] || point[offset + axis] > among[at + axes]) {
        return false;
      }
    }
    return true;
  }
}
