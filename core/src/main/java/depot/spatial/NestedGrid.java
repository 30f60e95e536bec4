package depot.spatial;

import depot.geometry.Points;
import depot.geometry.Space;
import depot.geometry.Sphere;

/// One nested grid over all coordinates, the same on every machine and needing no bounds.
///
/// Level 0 is a single cell. Each level halves every cell along one axis, the axes taking turns:
/// first by sign, then by one binary digit after another. So a level at most doubles the number of
/// occupied cells, and membership is read off a double's bits with no rounding.
///
/// *Z-order* sorts points by the first halving that separates them. Every cell of every level is
/// then one run of the order.
public final class NestedGrid {
  /// The sign counts as the digit of this weight, above any allowed coordinate.
  static final int SIGN_EXPONENT = 60;

  /// A level whose cells separate any two allowed points: the last digit of 1e-100 weighs 2^-385.
  public static final int FINEST = 1800;

  /// The split level of a point and itself.
  public static final int NEVER = FINEST + 1;

  private NestedGrid() {}

  /// The coarsest level at which two points lie in different cells.
  public static int splitLevel(double[] a, int offsetA, double[] b, int offsetB, int axes) {
    // Unrolled, as this is the inner loop of every sort and merge.
    int level =
        Math.min(
            splitLevel(a[offsetA], b[offsetB], 0, axes),
            splitLevel(a[offsetA + 1], b[offsetB + 1], 1, axes));
    if (axes > 2) {
      level = Math.min(level, splitLevel(a[offsetA + 2], b[offsetB + 2], 2, axes));
      if (axes > 3) {
        level = Math.min(level, splitLevel(a[offsetA + 3], b[offsetB + 3], 3, axes));
      }
    }
    return Math.min(level, NEVER);
  }

  private static int splitLevel(double x, double y, int axis, int axes) {
    return x == y ? NEVER : (SIGN_EXPONENT - firstDifferingDigit(x, y)) * axes + axis + 1;
  }

  /// Compares two points in Z-order.
  public static int compare(double[] a, int offsetA, double[] b, int offsetB, int axes) {
    int level = splitLevel(a, offsetA, b, offsetB, axes);
    if (level == NEVER) {
      return 0;
    }
    int axis = (level - 1) % axes;
    return a[offsetA + axis] < b[offsetB + axis] ? -1 : 1;
  }

  /// Whether packed points are distinct and in Z-order, as [#compare] would tell of each pair. This
  /// runs on every place that is read, so it has no division and few branches.
  public static boolean ascend(double[] coordinates, int points, int axes) {
    int ascending = 1;
    for (int at = axes; at < points * axes; at += axes) {
      int first =
          Math.min(rankedSplit(coordinates, at, 0, axes), rankedSplit(coordinates, at, 1, axes));
      for (int axis = 2; axis < axes; axis++) {
        first = Math.min(first, rankedSplit(coordinates, at, axis, axes));
      }
      ascending &= first;
    }
    return ascending == 1;
  }

  /// Twice the level at which one axis separates a point from the one before, plus one if it rises.
  private static int rankedSplit(double[] coordinates, int at, int axis, int axes) {
    double before = coordinates[at - axes + axis];
    double after = coordinates[at + axis];
    int rises = (int) (Double.doubleToRawLongBits(before - after) >>> 63);
    return 2 * splitLevel(before, after, axis, axes) + rises;
  }

  /// No two points of one cell are farther apart than this. On the sphere, the path that is
  /// straight in latitude and longitude is no longer than it would be at the equator.
  public static double diagonal(Space space, int level) {
    int axes = space.axes();
    double diagonal = 0;
    for (int axis = 0; axis < axes; axis++) {
      diagonal = Math.hypot(diagonal, side(level, axis, axes));
    }
    return space == Space.GEO ? Math.min(diagonal, 180) * Sphere.METRES_PER_DEGREE : diagonal;
  }

  /// The coarsest level whose diagonal is at most `error`, or the finest of all.
  public static int levelFor(Space space, double error) {
    int level = 0;
    while (level < FINEST && diagonal(space, level) > error) {
      level++;
    }
    return level;
  }

  /// In two dimensions, the level whose cells are squares of side `2^exponent`.
  public static int levelOfSquares(int exponent) {
    return 2 * (SIGN_EXPONENT + 1 - exponent);
  }

  /// The middle of each point's cell, on each axis where the space allows it.
  public static Points middles(Points points, int level) {
    Space space = points.space();
    double[] middles = points.coordinates().clone();
    for (int axis = 0; axis < space.axes(); axis++) {
      double side = side(level, axis, space.axes());
      for (int at = axis; at < middles.length; at += space.axes()) {
        double size = (Math.floor(Math.abs(middles[at]) / side) + 0.5) * side;
        if (space.allows(axis, size)) {
          middles[at] = middles[at] < 0 ? -size : size;
        }
      }
    }
    return new Points(space, middles);
  }

  /// The side of a level's cells along an axis, which is a power of two.
  public static double side(int level, int axis, int axes) {
    int halvings = (level + axes - 1 - axis) / axes;
    return Math.scalb(1.0, SIGN_EXPONENT + 1 - halvings);
  }

  static int firstDifferingDigit(double x, double y) {
    if (x < 0 != y < 0) {
      return SIGN_EXPONENT;
    }
    int exponent = Math.max(Math.getExponent(x), Math.getExponent(y));
    long difference = (Double.doubleToRawLongBits(x) ^ Double.doubleToRawLongBits(y)) << 1;
    // Past the eleven bits of exponent, each bit that agrees halves the weight of the digit.
    return exponent - Math.max(0, Long.numberOfLeadingZeros(difference) - 10);
  }
}
