package depot.verify;

import java.util.Arrays;

/// Rules out, by trying their subsets, that a ball anywhere holds a given weight of a few rows.
///
/// Halving regions is slow where two or three rows only just fail to share a ball: in four
/// dimensions they leave a great many tiny regions undecided. A triangle's smallest enclosing
/// circle decides that at once.
final class SubsetEnumeration {
  static final int MAX_ROWS = 8;

  private final double[] vectors;
  private final int[] rows;
  private final long[] weights;
  private final double[][] squaredChords;
  private final double radiusSquared;

  /// The subset that [#mayOutweigh] could not rule out, a bit for each row.
  private int heavySubset;

  SubsetEnumeration(double[] vectors, long[] allWeights, int[] rows, double radius) {
    this.vectors = vectors;
    this.rows = rows;
    radiusSquared = radius * radius * (1 + ReferenceGeometry.RELATIVE_ERROR);
    weights = new long[rows.length];
    squaredChords = new double[rows.length][rows.length];
    for (int a = 0; a < rows.length; a++) {
      weights[a] = allWeights[rows[a]];
      for (int b = 0; b < a; b++) {
        squaredChords[a][b] = ReferenceGeometry.squaredChord(vectors, rows[a], vectors, rows[b]);
      }
    }
  }

  /// False only if no ball holds more than this weight of the rows.
  boolean mayOutweigh(long spareWeight) {
    return mayOutweigh(0, 0, spareWeight);
  }

  /// @param chosen the rows before `next` that are in the ball, a bit for each
  private boolean mayOutweigh(int next, int chosen, long spareWeight) {
    if (spareWeight < 0 || next == weights.length) {
      heavySubset = chosen;
      return spareWeight < 0;
    }
    return (fits(next, chosen)
            && mayOutweigh(next + 1, chosen | 1 << next, spareWeight - weights[next]))
        || mayOutweigh(next + 1, chosen, spareWeight);
  }

  /// After [#mayOutweigh] has returned true: where a ball is likeliest to hold the subset that it
  /// found. That is the centre of the largest of its triangles' smallest enclosing circles.
  double[] likeliestCentre() {
    var centre = new double[ReferenceGeometry.STRIDE];
    double largest = -1;
    for (int a = 0; a < rows.length; a++) {
      for (int b = 0; b <= a; b++) {
        for (int c = 0; c <= b; c++) {
          double square =
              enclosingRadiusSquared(squaredChords[b][c], squaredChords[a][c], squaredChords[a][b]);
          if ((heavySubset >> a & heavySubset >> b & heavySubset >> c & 1) == 1
              && square > largest) {
            largest = square;
            centre = enclosingCentre(a, b, c);
          }
        }
      }
    }
    return centre;
  }

  /// The circumcentre, by its barycentric coordinates. Where one is not positive, the angle at that
  /// corner is not acute, and the centre is the middle of the opposite side.
  private double[] enclosingCentre(int a, int b, int c) {
    int[] corners = {rows[a], rows[b], rows[c]};
    double[] opposite = {squaredChords[b][c], squaredChords[a][c], squaredChords[a][b]};
    double sum = opposite[0] + opposite[1] + opposite[2];
    double[] shares = Arrays.stream(opposite).map(side -> side / sum * (sum - 2 * side)).toArray();
    for (int corner = 0; corner < 3; corner++) {
      if (2 * opposite[corner] >= sum) {
        Arrays.fill(shares, 1);
        shares[corner] = 0;
      }
    }
    double total = shares[0] + shares[1] + shares[2];
    var centre = new double[ReferenceGeometry.STRIDE];
    for (int corner = 0; corner < 3; corner++) {
      for (int axis = 0; axis < ReferenceGeometry.STRIDE; axis++) {
        centre[axis] +=
            shares[corner] / total * vectors[corners[corner] * ReferenceGeometry.STRIDE + axis];
      }
    }
    return centre;
  }

  private boolean fits(int row, int chosen) {
    for (int a = 0; a < row; a++) {
      for (int b = 0; b <= a; b++) {
        boolean both = (chosen >> a & chosen >> b & 1) == 1;
        if (both
            && enclosingRadiusSquared(
                    squaredChords[row][a], squaredChords[row][b], squaredChords[a][b])
                > radiusSquared) {
          return false;
        }
      }
    }
    return true;
  }

  /// The squared radius of the smallest circle round a triangle, from the squares of its sides:
  /// half the longest side if it is obtuse, and otherwise its circumradius, by the law of sines at
  /// the largest angle. That angle is then from 60° to 90°, so nothing cancels.
  private static double enclosingRadiusSquared(double p, double q, double r) {
    double longest = Math.max(p, Math.max(q, r));
    double u = p == longest ? q : p;
    double v = p == longest || q == longest ? r : q;
    if (u + v <= longest) {
      return longest / 4;
    }
    double cosine = (u + v - longest) / (2 * Math.sqrt(u) * Math.sqrt(v));
    return longest / (4 * (1 - cosine * cosine));
  }
}
