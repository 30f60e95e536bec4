package depot.spatial;

import java.util.stream.IntStream;

/// A closed box with sides along the axes. Around no vectors, it is infinitely far from everything.
public record BoundingBox(double[] low, double[] high) {
  /// The smallest box that holds the packed vectors `[from, to)`.
  public static BoundingBox around(double[] values, int components, int from, int to) {
    var box = new BoundingBox(new double[components], new double[components]);
    for (int axis = 0; axis < components; axis++) {
      double low = Double.POSITIVE_INFINITY;
      double high = Double.NEGATIVE_INFINITY;
      for (int at = from * components + axis; at < to * components; at += components) {
        low = values[at] < low ? values[at] : low;
        high = values[at] > high ? values[at] : high;
      }
      box.low[axis] = low;
      box.high[axis] = high;
    }
    return box;
  }

  public double side(int axis) {
    return high[axis] - low[axis];
  }

  public int longestAxis() {
    int longest = 0;
    for (int axis = 1; axis < low.length; axis++) {
      longest = side(axis) > side(longest) ? axis : longest;
    }
    return longest;
  }

  /// The middle of a side that has length; above its low end even if the ends are adjacent doubles.
  public double splitPoint(int axis) {
    return Math.max(low[axis] + side(axis) / 2, Math.nextUp(low[axis]));
  }

  public BoundingBox below(int axis, double cut) {
    double[] top = high.clone();
    top[axis] = cut;
    return new BoundingBox(low, top);
  }

  public BoundingBox above(int axis, double cut) {
    double[] bottom = low.clone();
    bottom[axis] = cut;
    return new BoundingBox(bottom, high);
  }

  public BoundingBox union(BoundingBox other) {
    var union = new BoundingBox(low.clone(), high.clone());
    for (int axis = 0; axis < low.length; axis++) {
      union.low[axis] = Math.min(low[axis], other.low[axis]);
      union.high[axis] = Math.max(high[axis], other.high[axis]);
    }
    return union;
  }

  public BoundingBox intersection(BoundingBox other) {
    var common = new BoundingBox(low.clone(), high.clone());
    for (int axis = 0; axis < low.length; axis++) {
      common.low[axis] = Math.max(low[axis], other.low[axis]);
      common.high[axis] = Math.min(high[axis], other.high[axis]);
    }
    return common;
  }

  public boolean contains(BoundingBox other) {
    for (int axis = 0; axis < low.length; axis++) {
      if (other.low[axis] < low[axis] || other.high[axis] > high[axis]) {
        return false;
      }
    }
    return true;
  }

  public boolean isEmpty() {
    return IntStream.range(0, low.length).anyMatch(axis -> side(axis) < 0);
  }

  public double squaredGap(BoundingBox other) {
    double sum = 0;
    for (int axis = 0; axis < low.length; axis++) {
      double above = low[axis] - other.high[axis];
      double below = other.low[axis] - high[axis];
      double gap = above > 0 ? above : below > 0 ? below : 0;
      sum += gap * gap;
    }
    return sum;
  }
}
