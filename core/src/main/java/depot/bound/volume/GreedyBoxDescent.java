package depot.bound.volume;

import static depot.spatial.Vec.below;
import static depot.spatial.Vec.square;

import depot.bound.tiling.Neighbours;
import depot.bound.tiling.WeightedTiling;
import depot.spatial.BoundingBox;
import java.util.Arrays;

/// A greedy descent through ever smaller boxes of centres, towards a heavy ball.
///
/// For a box, a row is *undecided* if some of the balls centred there hold it and others may not.
/// Only those rows distinguish the two halves, and each half needs only its parent's list of them,
/// with their squared distances to the nearest and the farthest point of the box. For one thread.
final class GreedyBoxDescent {

  private final WeightedTiling rows;
  private final Neighbours near = new Neighbours();
  private final double radius;
  private final int axes;
  private final double squaredRadius;
  private final double minSide;
  private final double[] centre = new double[4];
  private final double[] half = new double[4];
  private int[] undecided = new int[0];
  private double[] nearest = new double[0];
  private double[] farthest = new double[0];

  /// Where the latest list ends.
  private int top;

  /// @param minSide a box is not halved along a side this short
  GreedyBoxDescent(WeightedTiling rows, double radius, double minSide) {
    this.rows = rows;
    this.axes = rows.tiling().vectors().components();
    this.radius = radius;
    this.squaredRadius = square(radius);
    this.minSide = minSide;
  }

  /// Follows the heavier half down to the finest box, and returns its centre.
  double[] descend(BoundingBox box) {
    begin(box);
    for (int from = 0, axis = longestAxis(); from < top && 2 * half[axis] > minSide; ) {
      int to = top;
      int side = upperHalfAdvantage(from, to, axis) < 0 ? -1 : 1;
      narrow(from, to, axis, side);
      half[axis] /= 2;
      centre[axis] += side * half[axis];
      from = to;
      axis = longestAxis();
    }
    return near.global(centre);
  }

  private void begin(BoundingBox box) {
    rows.tiling().gather(box, radius, near);
    near.readWeights(rows.weights());
    for (int axis = 0; axis < axes; axis++) {
      half[axis] = box.side(axis) / 2;
      centre[axis] = half[axis];
    }
    reserve(near.size);
    top = 0;
    for (int row = 0; row < near.size; row++) {
      double least = 0;
      double most = 0;
      for (int axis = 0; axis < axes; axis++) {
        double offset = Math.abs(near.column(axis)[row] - centre[axis]);
        least += square(positive(offset - half[axis]));
        most += square(offset + half[axis]);
      }
      undecided[top] = row;
      nearest[top] = least;
      farthest[top] = most;
      top += below(least, squaredRadius);
    }
  }

  /// Lists the rows that stay undecided in one half, above the list of the whole.
  private void narrow(int from, int to, int axis, int side) {
    reserve(2 * to - from);
    double[] column = near.column(axis);
    double whole = half[axis];
    double middle = centre[axis] + side * whole / 2;
    int end = to;
    for (int at = from; at < to; at++) {
      int row = undecided[at];
      double before = Math.abs(column[row] - centre[axis]);
      double after = Math.abs(column[row] - middle);
      double least =
          nearest[at] - square(positive(before - whole)) + square(positive(after - whole / 2));
      double most = farthest[at] - square(before + whole) + square(after + whole / 2);
      int inside = below(most, squaredRadius);
      undecided[end] = row;
      nearest[end] = least;
      farthest[end] = most;
      end += below(least, squaredRadius) & ~inside;
    }
    top = end;
  }

  /// An estimate of how much heavier the upper half is than the lower. An undecided row counts for
  /// more in its own half, and for nothing in one that it does not reach.
  private double upperHalfAdvantage(int from, int to, int axis) {
    double[] column = near.column(axis);
    double whole = half[axis];
    double advantage = 0;
    for (int at = from; at < to; at++) {
      double offset = column[undecided[at]] - centre[axis];
      double size = Math.abs(offset);
      double most =
          farthest[at] - square(size + whole) + square(Math.abs(size - whole / 2) + whole / 2);
      int votes =
          1
              + below(most, squaredRadius)
              - below(nearest[at] + gainInFarHalf(offset, whole), squaredRadius);
      advantage += Math.copySign(near.weights[undecided[at]] * votes, offset);
    }
    return advantage;
  }

  /// What a row's squared distance to a box gains when only the half away from the row is left.
  private static double gainInFarHalf(double offset, double halfSide) {
    return square(offset) - square(positive(Math.abs(offset) - halfSide));
  }

  private static double positive(double value) {
    return (value + Math.abs(value)) * 0.5;
  }

  private int longestAxis() {
    int longest = 0;
    for (int axis = 1; axis < axes; axis++) {
      longest = half[axis] > half[longest] ? axis : longest;
    }
    return longest;
  }

  private void reserve(int count) {
    if (count >= undecided.length) {
      undecided = Arrays.copyOf(undecided, 2 * count + 1);
      nearest = Arrays.copyOf(nearest, undecided.length);
      farthest = Arrays.copyOf(farthest, undecided.length);
    }
  }
}
