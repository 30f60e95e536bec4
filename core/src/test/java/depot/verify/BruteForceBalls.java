package depot.verify;

import depot.geometry.Points;
import depot.geometry.Space;
import depot.spatial.Vectors;
import java.util.Arrays;
import java.util.Comparator;
import java.util.stream.IntStream;

/// The best bound that a small certificate proves, by trying every centre that can matter.
final class BruteForceBalls {
  private BruteForceBalls() {}

  /// The radius of the smallest closed ball that holds a k-th of the weight. Its centre is the
  /// circumcentre of a few rows or, on the sphere, a pole of the circle through them.
  static double bestBound(Points rows, long[] weights, int k) {
    Space space = rows.space();
    Vectors vectors = Vectors.of(rows);
    double best = Double.POSITIVE_INFINITY;
    for (int subset = 1; subset < 1 << rows.size(); subset++) {
      int bits = subset;
      int[] support =
          IntStream.range(0, rows.size()).filter(row -> (bits >> row & 1) == 1).toArray();
      double[] centre =
          support.length > space.axes() + 1 ? new double[0] : circumcentre(vectors, support);
      if (centre.length > 0) {
        double[] opposite = Arrays.stream(centre).map(value -> -value).toArray();
        for (double[] candidate : new double[][] {centre, opposite}) {
          Points at =
              support.length == 1
                  ? rows.select(support)
                  : new Vectors(centre.length, candidate).locate(space);
          best = Math.min(best, radiusHoldingShare(at, rows, weights, k));
        }
      }
    }
    return best;
  }

  private static double radiusHoldingShare(Points centre, Points rows, long[] weights, int k) {
    long held = 0;
    for (int row :
        IntStream.range(0, rows.size())
            .boxed()
            .sorted(Comparator.comparingDouble(row -> centre.distance(0, rows, row)))
            .toList()) {
      held += weights[row];
      if (held * k >= Arrays.stream(weights).sum()) {
        return centre.distance(0, rows, row);
      }
    }
    throw new AssertionError("all the rows together hold all the weight");
  }

  /// By Gram-Schmidt, a point at a time; empty if the points are affinely dependent.
  private static double[] circumcentre(Vectors vectors, int[] support) {
    int size = vectors.components();
    var centre = new double[size];
    var basis = new double[support.length][];
    double[] origin =
        Arrays.copyOfRange(vectors.values(), support[0] * size, (support[0] + 1) * size);
    for (int i = 1; i < support.length; i++) {
      int offset = vectors.offset(support[i]);
      double[] edge = plus(Arrays.copyOfRange(vectors.values(), offset, offset + size), -1, origin);
      double[] normal = edge;
      for (int j = 1; j < i; j++) {
        normal = plus(normal, -dot(normal, basis[j]) / dot(basis[j], basis[j]), basis[j]);
      }
      if (dot(normal, normal) <= 1e-18 * dot(edge, edge)) {
        return new double[0];
      }
      basis[i] = normal;
      centre =
          plus(centre, (dot(edge, edge) / 2 - dot(centre, edge)) / dot(normal, normal), normal);
    }
    return plus(origin, 1, centre);
  }

  private static double[] plus(double[] a, double scale, double[] b) {
    return IntStream.range(0, a.length).mapToDouble(i -> a[i] + scale * b[i]).toArray();
  }

  private static double dot(double[] a, double[] b) {
    return IntStream.range(0, a.length).mapToDouble(i -> a[i] * b[i]).sum();
  }
}
