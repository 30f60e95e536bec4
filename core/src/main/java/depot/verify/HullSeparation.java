package depot.verify;

import java.util.stream.IntStream;

/// Shows that a point is outside the convex hull of some rows, by a plane between them.
///
/// The method of Mitchell, Demyanov and Malozemov walks towards the hull's nearest point, by moving
/// shares of a mean from one row to another. Each mean on the way suggests a plane. The answer
/// rests only on the test of that plane against every row.
final class HullSeparation {
  private static final int AXES = ReferenceGeometry.STRIDE;

  /// Most walks end within a few steps, but one over a thin triangle can take thousands.
  private static final int MAX_STEPS = 8_192;

  private HullSeparation() {}

  /// True only if every row is farther than `clearance` beyond one plane through the point, but for
  /// an error of 1e-15 of its distance from the point.
  ///
  /// @param onStep is told of each step of the walk, which tests every row
  static boolean separates(
      double[] vectors, int[] rows, double[] point, double clearance, Runnable onStep) {
    double[] offsets =
        IntStream.range(0, rows.length * AXES)
            .mapToDouble(at -> vectors[rows[at / AXES] * AXES + at % AXES] - point[at % AXES])
            .toArray();
    var normal = new double[AXES];
    System.arraycopy(offsets, 0, normal, 0, AXES);
    var shares = new double[rows.length];
    shares[0] = 1;
    for (int step = 0; step < MAX_STEPS; step++) {
      onStep.run();
      double square = dot(normal, normal, 0);
      if (square <= clearance * clearance) {
        return false;
      }
      int lowest = 0;
      int highest = 0;
      double least = Double.POSITIVE_INFINITY;
      double greatest = Double.NEGATIVE_INFINITY;
      for (int row = 0; row < rows.length; row++) {
        double height = dot(normal, offsets, row);
        if (height < least) {
          least = height;
          lowest = row;
        }
        if (shares[row] > 0 && height > greatest) {
          greatest = height;
          highest = row;
        }
      }
      if (least > clearance * Math.sqrt(square)) {
        return true;
      }
      double apart = ReferenceGeometry.squaredChord(offsets, lowest, offsets, highest);
      double moved = Math.min(shares[highest], (greatest - least) / apart);
      if (!(moved > 0)) {
        return false;
      }
      shares[highest] -= moved;
      shares[lowest] += moved;
      for (int axis = 0; axis < AXES; axis++) {
        normal[axis] += moved * (offsets[lowest * AXES + axis] - offsets[highest * AXES + axis]);
      }
    }
    return false;
  }

  private static double dot(double[] vector, double[] others, int other) {
    double sum = 0;
    for (int axis = 0; axis < AXES; axis++) {
      sum += vector[axis] * others[other * AXES + axis];
    }
    return sum;
  }
}
