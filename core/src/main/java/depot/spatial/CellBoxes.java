package depot.spatial;

import depot.geometry.Points;
import depot.geometry.Space;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/// Counted cells of mixed sizes, on the plane or the sphere: tight boxes around drops, each with
/// their weight. They lie in disjoint cells of the [NestedGrid], and are in Z-order.
///
/// @param corners for each box, its least corner and then its greatest
/// @param weights in the thousandths of [depot.geometry.Weights]
/// @param parents for each box, the index of the one from which it was derived
@SuppressWarnings("ArrayRecordComponent")
public record CellBoxes(Space space, double[] corners, long[] weights, int[] parents) {
  /// The coordinates of one box.
  public static final int STRIDE = 4;

  /// Where its greatest corner begins among them.
  public static final int HIGH = 2;

  /// The coarsest level whose cells span neither the equator nor the prime meridian.
  public static final int QUADRANT_LEVEL = 2;

  /// One box that holds every drop, of unknown weight.
  public static CellBoxes everywhere(Space space) {
    double[] box = {-space.limit(0), -space.limit(1), space.limit(0), space.limit(1)};
    return new CellBoxes(space, box, new long[1], new int[1]);
  }

  /// The boxes between some least and greatest corners, of unknown weight.
  public static CellBoxes between(Points lows, Points highs) {
    var corners = new Points.Builder(lows.space(), 2 * lows.size());
    for (int box = 0; box < lows.size(); box++) {
      corners.add(lows, box).add(highs, box);
    }
    return new CellBoxes(
        lows.space(), corners.build().coordinates(), new long[lows.size()], new int[lows.size()]);
  }

  /// Both corners of each of some boxes.
  public static Points cornersOf(Points corners, int[] boxes) {
    return corners.select(
        IntStream.range(0, 2 * boxes.length).map(i -> 2 * boxes[i / 2] + i % 2).toArray());
  }

  /// The least corner of each box.
  public static Points lowsOf(Points corners) {
    return corners.select(IntStream.range(0, corners.size() / 2).map(i -> 2 * i).toArray());
  }

  /// Whether each box is well formed, and ends in Z-order before the next begins.
  public static boolean areInOrder(double[] corners) {
    for (int at = 0; at < corners.length; at += STRIDE) {
      if (corners[at] > corners[at + HIGH]
          || corners[at + 1] > corners[at + HIGH + 1]
          || (at > 0 && NestedGrid.compare(corners, at - HIGH, corners, at, 2) >= 0)) {
        return false;
      }
    }
    return true;
  }

  /// Whether one of some boxes holds a point.
  public static boolean holds(double[] corners, int box, double[] point, int offset) {
    int at = STRIDE * box;
    return corners[at] <= point[offset]
        && point[offset] <= corners[at + HIGH]
        && corners[at + 1] <= point[offset + 1]
        && point[offset + 1] <= corners[at + HIGH + 1];
  }

  /// The first of the boxes `[from, to)` that does not end before a point in Z-order, or `to`.
  public static int firstEndingAtOrAfter(
      double[] boxes, double[] point, int offset, int from, int to) {
    while (from < to) {
      int middle = (from + to) >>> 1;
      if (NestedGrid.compare(boxes, STRIDE * middle + HIGH, point, offset, 2) < 0) {
        from = middle + 1;
      } else {
        to = middle;
      }
    }
    return from;
  }

  public int size() {
    return weights.length;
  }

  public long totalWeight() {
    return Arrays.stream(weights).sum();
  }

  public Points lows() {
    return lowsOf(new Points(space, corners));
  }

  public Points highs() {
    return new Points(space, corners)
        .select(IntStream.range(0, size()).map(i -> 2 * i + 1).toArray());
  }

  /// Some of the boxes, each with its index here as its parent.
  public CellBoxes filter(IntPredicate kept) {
    var some = new Builder(space);
    IntStream.range(0, size()).filter(kept).forEach(box -> some.add(this, box, box));
    return some.build();
  }

  /// The indexes of those of some other boxes, which are in order, that share a point with any of
  /// these.
  public int[] touchedAmong(double[] others) {
    int count = others.length / STRIDE;
    var touched = new BitSet();
    for (int at = 0; at < corners.length; at += STRIDE) {
      int first = firstEndingAtOrAfter(others, corners, at, 0, count);
      int last =
          Math.min(count - 1, firstEndingAtOrAfter(others, corners, at + HIGH, first, count));
      for (int other = first; other <= last; other++) {
        if (overlap(at, others, STRIDE * other) && overlap(at + 1, others, STRIDE * other + 1)) {
          touched.set(other);
        }
      }
    }
    return touched.stream().toArray();
  }

  /// On one axis.
  private boolean overlap(int at, double[] others, int otherAt) {
    return corners[at] <= others[otherAt + HIGH] && others[otherAt] <= corners[at + HIGH];
  }

  /// Unites the boxes of each of the largest cells of the grid in which all have one label. Each
  /// has as its parent the first box that it holds.
  public CellBoxes unitedBy(int[] labels) {
    var united = new Builder(space);
    for (int from = 0, to = 0; from < size(); from = to) {
      while (to < size() && labels[to] == labels[from]) {
        to++;
      }
      for (int box = from, first = from; box < to; box++) {
        int level = Math.max(levelBetween(box, from - 1), levelBetween(box, to));
        first = levelBetween(box, first) > level ? first : box;
        united.unite(corners, STRIDE * box, STRIDE * box + HIGH, weights[box], first, level);
      }
    }
    return united.build();
  }

  /// The coarsest level that separates a box from another, if there is such, and from other
  /// quadrants.
  private int levelBetween(int box, int other) {
    return other < 0 || other == size()
        ? QUADRANT_LEVEL
        : Math.max(
            QUADRANT_LEVEL,
            NestedGrid.splitLevel(corners, STRIDE * box, corners, STRIDE * other, 2));
  }

  /// The same boxes, claiming no more than a weight each.
  public CellBoxes weighingAtMost(long limit) {
    return new CellBoxes(
        space,
        corners,
        Arrays.stream(weights).map(weight -> Math.min(weight, limit)).toArray(),
        parents);
  }

  /// Collects boxes in Z-order.
  public static final class Builder {
    private final Space space;
    private double[] corners = new double[16 * STRIDE];
    private long[] weights = new long[16];
    private int[] parents = new int[16];
    private int size;

    public Builder(Space space) {
      this.space = space;
    }

    public void add(CellBoxes from, int box, int parent) {
      add(from.corners, STRIDE * box, STRIDE * box + HIGH, from.weights[box], parent);
    }

    public void add(double[] from, int low, int high, long weight, int parent) {
      if (size == weights.length) {
        corners = Arrays.copyOf(corners, 2 * corners.length);
        weights = Arrays.copyOf(weights, 2 * size);
        parents = Arrays.copyOf(parents, 2 * size);
      }
      Points.copy(from, low, corners, STRIDE * size, 2);
      Points.copy(from, high, corners, STRIDE * size + HIGH, 2);
      weights[size] = weight;
      parents[size++] = parent;
    }

    /// Adds a box, or unites it with the last if they share their parent and their cell of a level.
    public void unite(double[] from, int low, int high, long weight, int parent, int level) {
      int last = STRIDE * (size - 1);
      if (size == 0
          || parents[size - 1] != parent
          || NestedGrid.splitLevel(corners, last, from, low, 2) <= level) {
        add(from, low, high, weight, parent);
        return;
      }
      for (int axis = 0; axis < 2; axis++) {
        corners[last + axis] = Math.min(corners[last + axis], from[low + axis]);
        corners[last + HIGH + axis] = Math.max(corners[last + HIGH + axis], from[high + axis]);
      }
      weights[size - 1] += weight;
    }

    public CellBoxes build() {
      return new CellBoxes(
          space,
          Arrays.copyOf(corners, STRIDE * size),
          Arrays.copyOf(weights, size),
          Arrays.copyOf(parents, size));
    }
  }
}
