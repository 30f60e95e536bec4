package depot.bound;

import static depot.bound.Neighbours.below;
import static depot.bound.Neighbours.square;

import java.util.Arrays;

/// A greedy descent through ever smaller boxes of centres, towards a heavy ball.
///
/// For a box, a row is *open* if some of the balls centred there hold it and others may not. Only
/// open rows tell one half from the other, and each half needs only its parent's list of them, with
/// their squared distances to the nearest and the farthest point of the box. For one thread.
final class BoxDescent {

  private final Weighted rows;
  private final Neighbours near = new Neighbours();
  private final double radius;
  private final int axes;
  private final double limit;
  private final double finest;
  private final double[] centre = new double[4];
  private final double[] half = new double[4];
  private int[] open = new int[0];
  private double[] nearest = new double[0];
  private double[] farthest = new double[0];

  /// Where the latest list ends.
  private int top;

  /// @param finest a box is not halved along a side this short
  BoxDescent(Weighted rows, double radius, double finest) {
    this.rows = rows;
    this.axes = rows.tiling().vectors().components();
    this.radius = radius;
    this.limit = square(radius);
    this.finest = finest;
  }

  /// Follows the heavier half down to the finest box, and returns its centre.
  double[] dive(Box box) {
    begin(box);
    for (int from = 0, axis = longestAxis(); from < top && 2 * half[axis] > finest; ) {
      int to = top;
      int side = lean(from, to, axis) < 0 ? -1 : 1;
      narrow(from, to, axis, side);
      half[axis] /= 2;
      centre[axis] += side * half[axis];
      from = to;
      axis = longestAxis();
    }
    return near.global(centre);
  }

  private void begin(Box box) {
    rows.tiling().gather(box, radius, near);
    near.weigh(rows.weights());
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
      open[top] = row;
      nearest[top] = least;
      farthest[top] = most;
      top += below(least, limit);
    }
  }

  /// Lists the rows that stay open in one half, above the list of the whole.
  private void narrow(int from, int to, int axis, int side) {
    reserve(2 * to - from);
    double[] column = near.column(axis);
    double whole = half[axis];
    double middle = centre[axis] + side * whole / 2;
    int end = to;
    for (int at = from; at < to; at++) {
      int row = open[at];
      double before = Math.abs(column[row] - centre[axis]);
      double after = Math.abs(column[row] - middle);
      double least =
          nearest[at] - square(positive(before - whole)) + square(positive(after - whole / 2));
      double most = farthest[at] - square(before + whole) + square(after + whole / 2);
      int inside = below(most, limit);
      open[end] = row;
      nearest[end] = least;
      farthest[end] = most;
      end += below(least, limit) & ~inside;
    }
    top = end;
  }

  /// How much heavier the upper half looks than the lower: an open row counts for more in its own
  /// half, and for nothing in one that it does not reach.
  private double lean(int from, int to, int axis) {
    double[] column = near.column(axis);
    double whole = half[axis];
    double lean = 0;
    for (int at = from; at < to; at++) {
      double offset = column[open[at]] - centre[axis];
      double size = Math.abs(offset);
      double most =
          farthest[at] - square(size + whole) + square(Math.abs(size - whole / 2) + whole / 2);
      int votes = 1 + below(most, limit) - below(nearest[at] + across(offset, whole), limit);
      lean += Math.copySign(near.weights[open[at]] * votes, offset);
    }
    return lean;
  }

  /// What a row's squared distance to a box gains when only the half away from the row is left.
  private static double across(double offset, double halfSide) {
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
    if (count >= open.length) {
      open = Arrays.copyOf(open, 2 * count + 1);
      nearest = Arrays.copyOf(nearest, open.length);
      farthest = Arrays.copyOf(farthest, open.length);
    }
  }
}
