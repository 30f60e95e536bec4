package depot.coreset;

import depot.index.Segment;
import depot.index.SegmentLeaf;
import depot.index.SegmentNode;
import depot.spatial.CellBoxes;
import depot.spatial.Vectors;
import java.util.Arrays;

/// Finds, in each of some boxes, a small box that still holds a wanted weight. It looks at one
/// segment at a time, so a box may hold more than it says, and none may be found. Merging keeps the
/// smallest.
public final class BoxShrinker extends BoxTraversal {
  private final long[] wanted;
  private final CellBoxes.Builder found;
  private final double[] best = new double[CellBoxes.STRIDE];
  private final double[] window = new double[CellBoxes.STRIDE];
  private long bestWeight;
  private int current = -1;

  private BoxShrinker(double[] boxes, long[] wanted, Segment segment) {
    super(boxes, segment);
    this.wanted = wanted;
    this.found = new CellBoxes.Builder(segment.space());
  }

  public static CellBoxes shrink(double[] boxes, long[] wanted, Segment segment) {
    var shrinker = new BoxShrinker(boxes, wanted, segment);
    shrinker.run();
    shrinker.flush();
    return shrinker.found.build();
  }

  public static CellBoxes merge(CellBoxes left, CellBoxes right) {
    var merged = new CellBoxes.Builder(left.space());
    for (int a = 0, b = 0; a < left.size() || b < right.size(); ) {
      int ofLeft = a < left.size() ? left.parents()[a] : Integer.MAX_VALUE;
      int ofRight = b < right.size() ? right.parents()[b] : Integer.MAX_VALUE;
      if (ofLeft < ofRight
          || (ofLeft == ofRight
              && isBetter(
                  left.corners(),
                  CellBoxes.STRIDE * a,
                  left.weights()[a],
                  right.corners(),
                  CellBoxes.STRIDE * b,
                  right.weights()[b]))) {
        merged.add(left, a, ofLeft);
      } else {
        merged.add(right, b, ofRight);
      }
      a += ofLeft <= ofRight ? 1 : 0;
      b += ofRight <= ofLeft ? 1 : 0;
    }
    return merged.build();
  }

  @Override
  protected void subtree(int box, SegmentNode node) {
    if (node.weight() < wanted[box]) {
      return;
    }
    offer(box, node.box(), node.weight());
    if (node.isLeaf()) {
      SegmentLeaf leaf = reader.places(node);
      places(box, leaf, 0, leaf.size());
    } else {
      SegmentNode left = reader.left(node);
      SegmentNode right = reader.right(node);
      subtree(box, left.weight() >= right.weight() ? left : right);
    }
  }

  /// Tries one run of consecutive places after another.
  @Override
  protected void places(int box, SegmentLeaf leaf, int from, int to) {
    long weight = 0;
    for (int place = from; place < to; place++) {
      for (int axis = 0; axis < 2; axis++) {
        double value = leaf.coordinates()[2 * place + axis];
        int high = CellBoxes.HIGH + axis;
        window[axis] = weight == 0 || value < window[axis] ? value : window[axis];
        window[high] = weight == 0 || value > window[high] ? value : window[high];
      }
      weight += leaf.weight(place);
      if (weight >= wanted[box]) {
        offer(box, window, weight);
        weight = 0;
      }
    }
  }

  private void offer(int box, double[] corners, long weight) {
    if (box != current) {
      flush();
    } else if (!isBetter(corners, 0, weight, best, 0, bestWeight)) {
      return;
    }
    current = box;
    bestWeight = weight;
    System.arraycopy(corners, 0, best, 0, CellBoxes.STRIDE);
  }

  private void flush() {
    if (current >= 0) {
      found.add(best, 0, CellBoxes.HIGH, bestWeight, current);
    }
  }

  /// A total order, so that the result does not depend on the order of merging.
  private static boolean isBetter(
      double[] a, int atA, long weightA, double[] b, int atB, long weightB) {
    int order = Double.compare(squaredDiagonal(a, atA), squaredDiagonal(b, atB));
    order = order != 0 ? order : Long.compare(weightB, weightA);
    return order != 0
        ? order < 0
        : Arrays.compare(a, atA, atA + CellBoxes.STRIDE, b, atB, atB + CellBoxes.STRIDE) < 0;
  }

  private static double squaredDiagonal(double[] corners, int at) {
    return Vectors.squaredChord(corners, at, corners, at + CellBoxes.HIGH, 2);
  }
}
