package depot.verify;

/// Rules out, by trying their subsets, that a ball anywhere holds a given weight of a few rows.
///
/// Halving regions is slow where two or three rows only just fail to share a ball: in four
/// dimensions they keep a wide sheet of tiny regions in doubt. A triangle's smallest enclosing
/// circle settles that at once.
final class FewRows {
  static final int MOST = 8;

  private final long[] weights;
  private final double[][] squares;
  private final double radiusSquared;

  FewRows(double[] vectors, long[] allWeights, int[] rows, double radius) {
    radiusSquared = radius * radius * (1 + Ruler.ROUNDING);
    weights = new long[rows.length];
    squares = new double[rows.length][rows.length];
    for (int a = 0; a < rows.length; a++) {
      weights[a] = allWeights[rows[a]];
      for (int b = 0; b < a; b++) {
        squares[a][b] = Ruler.squaredChord(vectors, rows[a], vectors, rows[b]);
      }
    }
  }

  /// False only if no ball holds more than this weight of the rows.
  boolean mayOutweigh(long room) {
    return mayOutweigh(0, 0, room);
  }

  /// @param chosen the rows before `next` that are in the ball, a bit for each
  private boolean mayOutweigh(int next, int chosen, long room) {
    if (room < 0 || next == weights.length) {
      return room < 0;
    }
    return (fits(next, chosen) && mayOutweigh(next + 1, chosen | 1 << next, room - weights[next]))
        || mayOutweigh(next + 1, chosen, room);
  }

  private boolean fits(int row, int chosen) {
    for (int a = 0; a < row; a++) {
      for (int b = 0; b <= a; b++) {
        boolean both = (chosen >> a & chosen >> b & 1) == 1;
        if (both
            && enclosingSquare(squares[row][a], squares[row][b], squares[a][b]) > radiusSquared) {
          return false;
        }
      }
    }
    return true;
  }

  /// The squared radius of the smallest circle round a triangle, from the squares of its sides:
  /// half the longest side if it is obtuse, and otherwise its circumradius, by the law of sines at
  /// the largest angle. That angle is then from 60° to 90°, so nothing cancels.
  private static double enclosingSquare(double p, double q, double r) {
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
