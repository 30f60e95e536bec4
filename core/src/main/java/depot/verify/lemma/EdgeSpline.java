package depot.verify.lemma;

/// The edge function A(t, s, l) of the proof: a tensor product of quadratic B-splines, odd in t and
/// even in s. An edge with unit direction u and midpoint m has t = m × u, s = m · u, and
/// half-length l, so reversing the edge negates A. Past the table in t or s, the last coefficients
/// repeat.
final class EdgeSpline {
  /// Bounds on the absolute values of A's first and second partial derivatives.
  record Derivatives(
      double t,
      double s,
      double l,
      double tt,
      double ss,
      double ll,
      double ts,
      double tl,
      double sl) {
    /// A bound on the second derivative along a line whose velocity is at most (dt, ds, dl).
    double secondAlong(double dt, double ds, double dl) {
      return tt * dt * dt
          + ss * ds * ds
          + ll * dl * dl
          + 2 * (ts * dt * ds + tl * dt * dl + sl * ds * dl);
    }
  }

  /// How often each component of [Derivatives] differentiates by t, s and l.
  private static final int[][] ORDERS = {
    {1, 0, 0}, {0, 1, 0}, {0, 0, 1}, {2, 0, 0}, {0, 2, 0}, {0, 0, 2}, {1, 1, 0}, {1, 0, 1},
    {0, 1, 1}
  };

  private final double step;
  private final int cells;
  private final int lengthCells;

  /// The table with its symmetries written out: cell (i, j, k) blends the 27 from `[i][j][k]` on.
  private final double[][][] coefficients;

  /// For each cell, a bound for each of [#ORDERS].
  private final double[][][][] bounds;

  /// @param table `(steps + 2)² (lengthCells + 2)` coefficients, by t, then s, then l
  EdgeSpline(double step, int steps, int lengthCells, double[] table) {
    this.step = step;
    this.lengthCells = lengthCells;
    // The coefficients of the last cell are equal along t or s, so it stands for all beyond.
    cells = steps + 3;
    coefficients = new double[cells + 2][cells + 2][lengthCells + 2];
    for (int i = 0; i < cells + 2; i++) {
      for (int j = 0; j < cells + 2; j++) {
        int row = Math.clamp(i - 1, 0, steps + 1) * (steps + 2) + Math.clamp(j - 1, 0, steps + 1);
        for (int k = 0; k < lengthCells + 2; k++) {
          coefficients[i][j][k] = (i == 0 ? -1 : 1) * table[row * (lengthCells + 2) + k];
        }
      }
    }
    bounds = new double[cells][cells][lengthCells][ORDERS.length];
    for (int i = 0; i < cells; i++) {
      for (int j = 0; j < cells; j++) {
        for (int k = 0; k < lengthCells; k++) {
          for (int order = 0; order < ORDERS.length; order++) {
            bounds[i][j][k][order] = boundOnCell(i, j, k, ORDERS[order]);
          }
        }
      }
    }
  }

  double at(double t, double s, double l) {
    int i = cell(Math.abs(t));
    int j = cell(Math.abs(s));
    int k = lengthCell(l);
    double alongS = Math.min(1, Math.abs(s) / step - j);
    double alongL = l * lengthCells - k;
    double value =
        RadialSpline.blend(
            blend(coefficients[i], j, k, alongS, alongL),
            blend(coefficients[i + 1], j, k, alongS, alongL),
            blend(coefficients[i + 2], j, k, alongS, alongL),
            Math.min(1, Math.abs(t) / step - i));
    return t < 0 ? -value : value;
  }

  /// Bounds that hold within dt of t, ds of s and dl of l.
  Derivatives derivativesNear(double t, double dt, double s, double ds, double l, double dl) {
    var max = new double[ORDERS.length];
    int lastI = cell(Math.abs(t) + dt);
    int firstJ = cell(Math.abs(s) - ds);
    int lastJ = cell(Math.abs(s) + ds);
    int firstK = lengthCell(l - dl);
    int lastK = lengthCell(l + dl);
    for (int i = cell(Math.abs(t) - dt); i <= lastI; i++) {
      for (int j = firstJ; j <= lastJ; j++) {
        for (int k = firstK; k <= lastK; k++) {
          double[] bound = bounds[i][j][k];
          for (int order = 0; order < max.length; order++) {
            max[order] = Math.max(max[order], bound[order]);
          }
        }
      }
    }
    return new Derivatives(max[0], max[1], max[2], max[3], max[4], max[5], max[6], max[7], max[8]);
  }

  private static double blend(double[][] plane, int j, int k, double alongS, double alongL) {
    return RadialSpline.blend(
        blend(plane[j], k, alongL),
        blend(plane[j + 1], k, alongL),
        blend(plane[j + 2], k, alongL),
        alongS);
  }

  private static double blend(double[] line, int k, double alongL) {
    return RadialSpline.blend(line[k], line[k + 1], line[k + 2], alongL);
  }

  /// On a cell, a derivative is a mean of the coefficients' differences of the same order.
  private double boundOnCell(int i, int j, int k, int[] order) {
    double max = 0;
    for (int a = i; a + order[0] < i + 3; a++) {
      for (int b = j; b + order[1] < j + 3; b++) {
        for (int c = k; c + order[2] < k + 3; c++) {
          max = Math.max(max, Math.abs(difference(a, b, c, order[0], order[1], order[2])));
        }
      }
    }
    return max * Math.pow(lengthCells, order[2]) / Math.pow(step, order[0] + order[1]);
  }

  private double difference(int i, int j, int k, int byT, int byS, int byL) {
    if (byT > 0) {
      return difference(i + 1, j, k, byT - 1, byS, byL) - difference(i, j, k, byT - 1, byS, byL);
    }
    if (byS > 0) {
      return difference(i, j + 1, k, 0, byS - 1, byL) - difference(i, j, k, 0, byS - 1, byL);
    }
    if (byL > 0) {
      return difference(i, j, k + 1, 0, 0, byL - 1) - difference(i, j, k, 0, 0, byL - 1);
    }
    return coefficients[i][j][k];
  }

  private int cell(double x) {
    return Math.clamp((int) (x / step), 0, cells - 1);
  }

  private int lengthCell(double l) {
    return Math.clamp((int) (l * lengthCells), 0, lengthCells - 1);
  }
}
