package depot.bound;

import static depot.bound.Neighbours.below;
import static depot.bound.Neighbours.square;

import depot.search.schedule.ParallelLoop;
import java.util.Arrays;

/// Branch and bound over *tubes* of centres: boxes that are long on one axis, along which a
/// [Profile] bounds the load everywhere in one pass. A search of small boxes would visit each row
/// again for every box along the way.
///
/// A tube in which a ball may be overloaded is cut down to that stretch and halved, and keeps only
/// the rows that reach it. The lists of a path lie on one stack. For one thread.
final class TubeSearch {
  private static final int TUBES_BETWEEN_CHECKS = 1 << 10;

  /// A profile's bins cost little, so they are this much shorter than their tube is wide.
  private static final int BINS_IN_A_WIDTH = 4;

  private final Weighted rows;
  private final double radius;
  private final int axes;
  private final double finest;
  private final ParallelLoop loop;
  private final Neighbours near = new Neighbours();
  private final Profile profile = new Profile();
  private final VectorList trimmed = new VectorList();
  private long tubes;

  /// The long axis, and the tube's cross-section on the others.
  private int along;

  private final double[] centre = new double[4];
  private final double[] half = new double[4];

  /// The stack: rows, each with the square of the radius less that of its distance to the
  /// cross-section. Its root is how far from the row, along the tube, a ball can hold it.
  private int[] listed = new int[0];

  private double[] spare = new double[0];

  /// @param finest a box with no longer side is shaved as if it were one ball
  TubeSearch(Weighted rows, double radius, double finest, ParallelLoop loop) {
    this.rows = rows;
    this.axes = rows.tiling().vectors().components();
    this.radius = radius;
    this.finest = finest;
    this.loop = loop;
  }

  /// Lowers the rows' weights until no ball centred in the box holds more than 1. They must be
  /// multiples of the grain, and stay so. Other threads may be lowering them too.
  void shave(Box box) {
    rows.tiling().gather(box, radius, near);
    near.weigh(rows.weights());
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
      spare[end] = square(radius);
      for (int axis = 0; axis < axes; axis++) {
        spare[end] -=
            axis == along ? 0 : squaredGap(near.column(axis)[row] - centre[axis], half[axis]);
      }
      end += below(0, spare[end]);
    }
    search(0, end, 0, Math.max(box.side(along), finest));
    rows.lowerTo(near);
  }

  /// The centres of the boxes in which weights were lowered.
  VectorList trimmed() {
    return trimmed;
  }

  /// Searches the stretch from `low` to `high` with the rows listed at `[from, to)`.
  private void search(int from, int to, double low, double high) {
    if (++tubes % TUBES_BETWEEN_CHECKS == 0) {
      loop.abortIfOver();
    }
    loop.countWork(300 + 10L * (to - from));
    int axis = widestAxis();
    double width = Math.max(2 * half[axis], finest);
    profile.begin(low, high, width / BINS_IN_A_WIDTH);
    profile.add(listed, spare, from, to, near.column(along), near.weights);
    if (!profile.isOverloaded()) {
      return;
    }
    int end = profile.keepInOverloads(listed, spare, from, to);
    double start = profile.overloadsStart();
    double stop = profile.overloadsEnd();
    if (profile.binLength() > width / 2) {
      search(end, copy(from, end), start, (start + stop) / 2);
      search(end, copy(from, end), (start + stop) / 2, stop);
    } else if (width > finest) {
      searchHalves(from, end, axis, start, stop);
    } else {
      profile.trim(listed, from, end, near.weights, this::noteTrimmed);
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
          spare[at]
              + squaredGap(column[row] - middle, whole)
              - squaredGap(column[row] - newMiddle, whole / 2);
      listed[end] = row;
      spare[end] = left;
      end += below(0, left);
    }
    return end;
  }

  private int copy(int from, int to) {
    reserve(2 * to - from);
    System.arraycopy(listed, from, listed, to, to - from);
    System.arraycopy(spare, from, spare, to, to - from);
    return 2 * to - from;
  }

  private void noteTrimmed(double position) {
    centre[along] = position;
    trimmed.add(near.global(centre));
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
      spare = Arrays.copyOf(spare, listed.length);
    }
  }
}
