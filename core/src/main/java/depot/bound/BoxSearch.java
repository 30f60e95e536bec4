package depot.bound;

import static depot.bound.Neighbours.below;
import static depot.bound.Neighbours.square;

import java.util.Arrays;

/// Branch and bound over boxes of centres, in any dimension.
///
/// For a box, a row is *sure* if every ball centred in the box holds it, and *open* if only some
/// may. Their weights together bound the load. Halving a box settles some open rows, so each half
/// needs only its parent's list of them. The lists of a path lie on one stack, each row with its
/// squared distances to the nearest and the farthest point of the box. For one thread.
final class BoxSearch {
  private static final int BOXES_BETWEEN_CHECKS = 1 << 14;

  private final Weighted rows;
  private final Neighbours near = new Neighbours();
  private final double radius;
  private final int axes;
  private final double limit;
  private final double finest;
  private final Workers workers;
  private final double[] centre = new double[4];
  private final double[] half = new double[4];
  private int[] open = new int[0];
  private double[] nearest = new double[0];
  private double[] farthest = new double[0];
  private long boxes;
  private final VectorList trimmed = new VectorList();

  /// The outcome of [#narrow]: where the new list ends, and the weight that became sure.
  private int top;

  private double settled;

  /// @param finest a box is not halved along a side this short
  BoxSearch(Weighted rows, double radius, double finest, Workers workers) {
    this.rows = rows;
    this.axes = rows.tiling().vectors().components();
    this.radius = radius;
    this.limit = square(radius);
    this.finest = finest;
    this.workers = workers;
  }

  /// Lowers the rows' weights until no ball centred in the box holds more than 1. They must be
  /// multiples of the grain, and stay so. Other threads may be lowering them too.
  void shave(Box box) {
    begin(box);
    shave(0, top, 0);
    rows.lowerTo(near);
  }

  /// The centres of the boxes in which weights were lowered.
  VectorList trimmed() {
    return trimmed;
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

  /// @param sure at most 1, and the weight of rows that are shaved no further below this box
  private void shave(int from, int to, double sure) {
    if (++boxes % BOXES_BETWEEN_CHECKS == 0) {
      workers.checkTime();
    }
    int axis = longestAxis();
    double middle = centre[axis];
    double whole = half[axis];
    double[] column = near.column(axis);
    double all = 0;
    double lost = 0;
    double lostBelow = 0;
    for (int at = from; at < to; at++) {
      double offset = column[open[at]] - middle;
      double weight = near.weights[open[at]];
      double leaving = weight * (1 - below(nearest[at] + across(offset, whole), limit));
      all += weight;
      lost += leaving;
      lostBelow += Math.copySign(leaving, offset);
    }
    lostBelow = (lost + lostBelow) / 2;
    for (int side = -1; side <= 1; side += 2) {
      if (sure + all - (side < 0 ? lostBelow : lost - lostBelow) > 1) {
        narrow(from, to, axis, side);
        if (whole <= finest || sure + settled > 1) {
          trim(from, to, axis, side, 1 - sure);
          centre[axis] = middle + side * whole / 2;
          trimmed.add(near.global(centre));
          centre[axis] = middle;
        } else {
          half[axis] = whole / 2;
          centre[axis] = middle + side * whole / 2;
          shave(to, top, sure + settled);
          half[axis] = whole;
          centre[axis] = middle;
        }
      }
    }
  }

  /// Lists the rows that stay open in one half, above the list of the whole.
  private void narrow(int from, int to, int axis, int side) {
    reserve(2 * to - from);
    double[] column = near.column(axis);
    double whole = half[axis];
    double middle = centre[axis] + side * whole / 2;
    double sum = 0;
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
      sum += near.weights[row] * inside;
    }
    top = end;
    settled = sum;
  }

  /// Scales the listed rows that reach one half to a total of at most `room`.
  private void trim(int from, int to, int axis, int side, double room) {
    double total = 0;
    for (int at = from; at < to; at++) {
      total += reaches(at, axis, side) ? near.weights[open[at]] : 0;
    }
    for (int at = from; at < to && total > room; at++) {
      if (reaches(at, axis, side)) {
        near.weights[open[at]] = Weighted.scaledDown(near.weights[open[at]], room / total);
      }
    }
  }

  private boolean reaches(int at, int axis, int side) {
    double offset = near.column(axis)[open[at]] - centre[axis];
    return offset * side >= 0 || nearest[at] + across(offset, half[axis]) < limit;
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
