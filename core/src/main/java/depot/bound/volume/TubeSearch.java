package depot.bound.volume;

import static depot.spatial.Vec.below;
import static depot.spatial.Vec.square;

import depot.bound.tiling.Neighbours;
import depot.bound.tiling.WeightedTiling;
import depot.search.schedule.ParallelLoop;
import depot.spatial.BoundingBox;
import depot.spatial.Vectors.VectorList;
import java.util.Arrays;

/// Branch and bound over *tubes* of centres: boxes that are long on one axis, along which an
/// [IntervalHistogram] bounds every ball's weight in one pass. A search of small boxes would visit
/// each row again for every box along the way.
///
/// A tube in which a ball may be overloaded is cut down to that stretch and halved, and keeps only
/// the rows that reach it. The lists of a path lie on one stack. For one thread.
final class TubeSearch {
  private static final int TUBES_PER_ABORT_CHECK = 1 << 10;

  /// Bins cost little, so they are this much shorter than their tube is wide.
  private static final int BINS_PER_WIDTH = 4;

  private final WeightedTiling rows;
  private final double radius;
  private final int axes;
  private final double minSide;
  private final ParallelLoop loop;
  private final Neighbours near = new Neighbours();
  private final IntervalHistogram histogram = new IntervalHistogram();
  private final VectorList violatedBalls = new VectorList();
  private long tubes;

  /// The long axis, and the tube's cross-section on the others.
  private int along;

  private final double[] centre = new double[4];
  private final double[] half = new double[4];

  /// The stack: rows, each with the square of the radius less that of its distance to the
  /// cross-section. Its root is how far from the row, along the tube, a ball can hold it.
  private int[] listed = new int[0];

  private double[] squaredHalfLengths = new double[0];

  /// @param minSide a box with no longer side is treated as one ball
  TubeSearch(WeightedTiling rows, double radius, double minSide, ParallelLoop loop) {
    this.rows = rows;
    this.axes = rows.tiling().vectors().components();
    this.radius = radius;
    this.minSide = minSide;
    this.loop = loop;
  }

  /// Lowers the rows' weights until no ball centred in the box holds more than 1. They must be
  /// multiples of the weight unit, and stay so. Other threads may be lowering them too.
  void makeFeasible(BoundingBox box) {
    rows.tiling().gather(box, radius, near);
    near.readWeights(rows.weights());
    loop.countWork(1_000 + 30L * near.size);
    along = box.longestAxis();
    for (int axis = 0; axis < axes; axis++) {
      centre[axis] = box.side(axis) / 2;
      half[axis] = axis == along ? 0 : centre[axis];
    }
    reserve(near.size);
    int end = 0;
    for (int row = 0; row < near.size; row++) {
      listed[end] = row;
      squaredHalfLengths[end] = square(radius);
      for (int axis = 0; axis < axes; axis++) {
        squaredHalfLengths[end] -=
            axis == along ? 0 : squaredGap(near.column(axis)[row] - centre[axis], half[axis]);
      }
      end += below(0, squaredHalfLengths[end]);
    }
    search(0, end, 0, Math.max(box.side(along), minSide));
    rows.lowerTo(near);
  }

  /// The centres of the boxes in which weights were lowered.
  VectorList violatedBalls() {
    return violatedBalls;
  }

  /// Searches the stretch from `low` to `high` with the rows listed at `[from, to)`.
  private void search(int from, int to, double low, double high) {
    if (++tubes % TUBES_PER_ABORT_CHECK == 0) {
      loop.abortIfOver();
    }
    loop.countWork(300 + 10L * (to - from));
    int axis = widestAxis();
    double width = Math.max(2 * half[axis], minSide);
    histogram.begin(low, high, width / BINS_PER_WIDTH);
    histogram.add(listed, squaredHalfLengths, from, to, near.column(along), near.weights);
    if (!histogram.isOverloaded()) {
      return;
    }
    int end = histogram.keepInOverloads(listed, squaredHalfLengths, from, to);
    double start = histogram.overloadsStart();
    double stop = histogram.overloadsEnd();
    if (histogram.binLength() > width / 2) {
      search(end, copy(from, end), start, (start + stop) / 2);
      search(end, copy(from, end), (start + stop) / 2, stop);
    } else if (width > minSide) {
      searchHalves(from, end, axis, start, stop);
    } else {
      histogram.scaleDownOverloads(listed, from, end, near.weights, this::recordViolatedBall);
    }
  }

  private void searchHalves(int from, int to, int axis, double low, double high) {
    double middle = centre[axis];
    double whole = half[axis];
    half[axis] = whole / 2;
    for (int side = -1; side <= 1; side += 2) {
      centre[axis] = middle + side * whole / 2;
      search(to, narrow(from, to, axis, middle, whole), low, high);
    }
    centre[axis] = middle;
    half[axis] = whole;
  }

  /// Lists, above a tube's rows, those that reach its present half, and returns where they end.
  private int narrow(int from, int to, int axis, double middle, double whole) {
    reserve(2 * to - from);
    double[] column = near.column(axis);
    double newMiddle = centre[axis];
    int end = to;
    for (int at = from; at < to; at++) {
      int row = listed[at];
      double left =
          squaredHalfLengths[at]
              + squaredGap(column[row] - middle, whole)
              - squaredGap(column[row] - newMiddle, whole / 2);
      listed[end] = row;
      squaredHalfLengths[end] = left;
      end += below(0, left);
    }
    return end;
  }

  private int copy(int from, int to) {
    reserve(2 * to - from);
    System.arraycopy(listed, from, listed, to, to - from);
    System.arraycopy(squaredHalfLengths, from, squaredHalfLengths, to, to - from);
    return 2 * to - from;
  }

  private void recordViolatedBall(double position) {
    centre[along] = position;
    violatedBalls.add(near.global(centre));
  }

  private static double squaredGap(double offset, double halfSide) {
    double beyond = Math.abs(offset) - halfSide;
    return beyond * (beyond + Math.abs(beyond)) * 0.5;
  }

  private int widestAxis() {
    int widest = 0;
    for (int axis = 1; axis < axes; axis++) {
      widest = half[axis] > half[widest] ? axis : widest;
    }
    return widest;
  }

  private void reserve(int count) {
    if (count >= listed.length) {
      listed = Arrays.copyOf(listed, 2 * count + 1);
      squaredHalfLengths = Arrays.copyOf(squaredHalfLengths, listed.length);
    }
  }
}
