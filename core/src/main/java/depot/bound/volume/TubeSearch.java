package depot.bound.volume;

import depot.bound.tiling.Neighbours;
import depot.bound.tiling.WeightedTiling;
import depot.search.schedule.ParallelLoop;
import depot.spatial.BoundingBox;
import depot.spatial.Vectors.VectorList;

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

  private final TubeRows stack = new TubeRows();

  /// The weight of each neighbour, in weight units.
  private int[] units = {};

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
    listNeighbours();
    search(0, near.size, 0, Math.max(box.side(along), minSide));
    for (int row = 0; row < near.size; row++) {
      near.weights[row] = units[row] * WeightedTiling.WEIGHT_UNIT;
    }
    rows.lowerTo(near);
  }

  private void listNeighbours() {
    stack.reserve(near.size);
    if (units.length < near.size) {
      units = new int[2 * near.size];
    }
    for (int row = 0; row < near.size; row++) {
      stack.places[row] = row;
      units[row] = (int) (near.weights[row] / WeightedTiling.WEIGHT_UNIT);
    }
    toRadii(near.column(along), stack.along);
    for (int cross = 0; cross < TubeRows.CROSS_AXES; cross++) {
      toRadii(near.column(axisOf(cross)), stack.across[cross]);
    }
  }

  private void toRadii(double[] column, float[] into) {
    for (int row = 0; row < near.size; row++) {
      into[row] = (float) (column[row] / radius);
    }
  }

  private int axisOf(int cross) {
    return cross < along ? cross : cross + 1;
  }

  /// The centres of the boxes in which weights were lowered.
  VectorList violatedBalls() {
    return violatedBalls;
  }

  /// Searches the stretch from `low` to `high`. The rows of a tube around it are at `[outer,
  /// from)`.
  private void search(int outer, int from, double low, double high) {
    if (++tubes % TUBES_PER_ABORT_CHECK == 0) {
      loop.abortIfOver();
    }
    int axis = widestAxis();
    double width = Math.max(2 * half[axis], minSide);
    histogram.begin(low, high, width / BINS_PER_WIDTH);
    int to = narrow(outer, from, low);
    loop.countWork(300 + 10L * (to - from));
    histogram.add(stack, from, to, units);
    if (!histogram.isOverloaded()) {
      return;
    }
    histogram.dismissHarmless(stack, from, to);
    double start = histogram.overloadsStart();
    double stop = histogram.overloadsEnd();
    if (histogram.binLength() > width / 2) {
      search(from, to, start, (start + stop) / 2);
      search(from, to, (start + stop) / 2, stop);
    } else if (width > minSide) {
      searchHalves(from, to, axis, start, stop);
    } else {
      histogram.scaleDownOverloads(stack, from, to, units, this::recordViolatedBall);
    }
  }

  private void searchHalves(int from, int to, int axis, double low, double high) {
    double middle = centre[axis];
    double whole = half[axis];
    half[axis] = whole / 2;
    for (int side = -1; side <= 1; side += 2) {
      centre[axis] = middle + side * whole / 2;
      search(from, to, low, high);
    }
    centre[axis] = middle;
    half[axis] = whole;
  }

  /// Lists, above an outer tube's rows, those that reach this one, and returns where they end.
  private int narrow(int from, int to, double low) {
    for (int cross = 0; cross < TubeRows.CROSS_AXES; cross++) {
      stack.centre[cross] = (float) (centre[axisOf(cross)] / radius);
      stack.half[cross] = (float) (half[axisOf(cross)] / radius);
    }
    stack.low = (float) (low / radius);
    stack.binsPerRadius = (float) (radius / histogram.binLength());
    stack.bins = histogram.bins();
    stack.reserve(2 * to - from);
    return TubeLoops.FASTEST.get().narrow(stack, from, to);
  }

  private void recordViolatedBall(double position) {
    centre[along] = position;
    violatedBalls.add(near.global(centre));
  }

  private int widestAxis() {
    int widest = 0;
    for (int axis = 1; axis < axes; axis++) {
      widest = half[axis] > half[widest] ? axis : widest;
    }
    return widest;
  }
}
