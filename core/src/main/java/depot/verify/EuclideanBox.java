package depot.verify;

import java.util.Arrays;
import java.util.Comparator;
import java.util.stream.IntStream;

/// A box of Euclidean space: its middle, and then its half-width, on each of four axes.
///
/// @param radiusSquared the square of the balls' radius
record EuclideanBox(double[] middleAndHalfWidths, double radiusSquared) implements CentreRegion {
  private static final int AXES = ReferenceGeometry.STRIDE;

  /// The box from the origin to the farthest of these vectors on each axis. A centre outside it
  /// only comes nearer to them all by moving to it. Its widths are powers of two, so halving is
  /// exact.
  static EuclideanBox around(double[] vectors, double radius) {
    var shape = new double[2 * AXES];
    for (int i = 0; i < vectors.length; i++) {
      int axis = i % AXES;
      double half = vectors[i] == 0 ? 0 : Math.scalb(1.0, Math.getExponent(vectors[i]));
      shape[axis] = Math.max(shape[axis], half);
      shape[AXES + axis] = shape[axis];
    }
    return new EuclideanBox(shape, radius * radius);
  }

  /// A square of the plane, centred at the origin, with at least this half-width.
  static EuclideanBox aboutOrigin(double halfWidth, double radius) {
    double half = Math.scalb(2.0, Math.getExponent(halfWidth));
    return new EuclideanBox(new double[] {0, 0, 0, 0, half, half, 0, 0}, radius * radius);
  }

  /// Moves the vectors to the origin, and narrows every gap along an axis to at most three radii.
  ///
  /// No ball spans such a gap, before or after, so the same sets share a ball. But n vectors now
  /// lie within 3n radii, where doubles are precise enough for centres even if the drops are near
  /// 1e15.
  static double[] closeGaps(double[] vectors, double radius) {
    var closed = new double[vectors.length];
    for (int axis = 0; axis < AXES; axis++) {
      int[] order =
          IntStream.iterate(axis, i -> i < vectors.length, i -> i + AXES)
              .boxed()
              .sorted(Comparator.comparingDouble(i -> vectors[i]))
              .mapToInt(i -> i)
              .toArray();
      int runStart = order[0];
      for (int rank = 1; rank < order.length; rank++) {
        int at = order[rank];
        int before = order[rank - 1];
        if (vectors[at] - vectors[before] > 3 * radius) {
          runStart = at;
          closed[at] = closed[before] + 3 * radius;
        } else {
          closed[at] = closed[runStart] + (vectors[at] - vectors[runStart]);
        }
      }
    }
    return closed;
  }

  /// A bound on the error that [#closeGaps] and a box's own arithmetic bring to a distance.
  static double error(double[] closed) {
    return 8 * Math.ulp(Arrays.stream(closed).max().orElse(0));
  }

  @Override
  public double excessOverNearestBall(double[] vectors, int offset) {
    double sum = 0;
    for (int axis = 0; axis < AXES; axis++) {
      double past =
          Math.abs(vectors[offset + axis] - middleAndHalfWidths[axis])
              - middleAndHalfWidths[AXES + axis];
      // Twice the square if it is positive, and otherwise zero.
      sum += past * (past + Math.abs(past));
    }
    return sum / 2 - radiusSquared;
  }

  @Override
  public double excessOverFarthestBall(double[] vectors, int offset) {
    double sum = 0;
    for (int axis = 0; axis < AXES; axis++) {
      double far =
          Math.abs(vectors[offset + axis] - middleAndHalfWidths[axis])
              + middleAndHalfWidths[AXES + axis];
      sum += far * far;
    }
    return sum - radiusSquared;
  }

  @Override
  public double[] middle() {
    return Arrays.copyOf(middleAndHalfWidths, AXES);
  }

  @Override
  public String middleText() {
    return Arrays.toString(Arrays.copyOf(middleAndHalfWidths, 2));
  }

  @Override
  public double boundingRadius() {
    double sum = 0;
    for (int axis = 0; axis < AXES; axis++) {
      sum += middleAndHalfWidths[AXES + axis] * middleAndHalfWidths[AXES + axis];
    }
    return Math.sqrt(sum);
  }

  @Override
  public EuclideanBox half(boolean upper) {
    int widest = 0;
    for (int axis = 1; axis < AXES; axis++) {
      widest =
          middleAndHalfWidths[AXES + axis] > middleAndHalfWidths[AXES + widest] ? axis : widest;
    }
    double[] half = middleAndHalfWidths.clone();
    half[AXES + widest] /= 2;
    half[widest] += upper ? half[AXES + widest] : -half[AXES + widest];
    return new EuclideanBox(half, radiusSquared);
  }
}
