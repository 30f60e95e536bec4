package depot.spatial;

import depot.geometry.Points;
import depot.geometry.Space;
import java.util.Arrays;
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

  /// Cells of this level of the grid do not span the equator or the prime meridian.
  public static final int COARSEST_LEVEL = 2;

  /// Rounding keeps so many bits after the first in which a box's sides differ.
  private static final int KEPT_BITS = 2;

  private static final int FRACTION_BITS = 52;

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
    return new Points(space, corners).select(IntStream.range(0, size()).map(i -> 2 * i).toArray());
  }

  public Points highs() {
    return new Points(space, corners)
        .select(IntStream.range(0, size()).map(i -> 2 * i + 1).toArray());
  }

  /// The corners of the box around the boxes `[from, to)`.
  public double[] around(int from, int to) {
    double[] box = Arrays.copyOfRange(corners, STRIDE * from, STRIDE * (from + 1));
    for (int at = STRIDE * (from + 1); at < STRIDE * to; at += STRIDE) {
      for (int low = 0, high = HIGH; low < HIGH; low++, high++) {
        box[low] = Math.min(box[low], corners[at + low]);
        box[high] = Math.max(box[high], corners[at + high]);
      }
    }
    return box;
  }

  /// Slightly larger boxes, whose corners end in runs of equal bits. Each stays in the smallest
  /// cell of the grid around it, so if it held all of that cell's drops it gains none.
  public CellBoxes roundedOutwards() {
    double[] wider = corners.clone();
    for (int at = 0; at < wider.length; at += STRIDE) {
      for (int axis = 0; axis < 2; axis++) {
        int inner = at + axis + (wider[at + axis] < 0 ? HIGH : 0);
        int outer = at + axis + (wider[at + axis] < 0 ? 0 : HIGH);
        long near = Double.doubleToRawLongBits(wider[inner]);
        long far = Double.doubleToRawLongBits(wider[outer]);
        long differing = Long.highestOneBit(near ^ far);
        if (differing > 1L << KEPT_BITS && differing < 1L << FRACTION_BITS) {
          long rest = (differing >> KEPT_BITS) - 1;
          wider[inner] = Double.longBitsToDouble(near & ~rest);
          wider[outer] =
              Math.clamp(
                  Double.longBitsToDouble(far | rest), -space.limit(axis), space.limit(axis));
          if (!space.allows(axis, wider[inner])) {
            wider[inner] = corners[inner];
          }
        }
      }
    }
    return new CellBoxes(space, wider, weights, parents);
  }

  /// Some of the boxes, each with its index here as its parent.
  public CellBoxes filter(IntPredicate kept) {
    var some = new Builder(space);
    IntStream.range(0, size()).filter(kept).forEach(box -> some.add(this, box, box));
    return some.build();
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
