package depot.solver;

import depot.geometry.Points;
import depot.geometry.Space;
import depot.geometry.Vectors;
import java.util.Arrays;

/// Drops that lie close together, and a ball that holds them all.
///
/// @param landmarks for each drop, whether a search should always keep an eye on it
/// @param reach the radius of the ball
record Bucket(Points drops, Vectors vectors, boolean[] landmarks, double[] centre, double reach) {
  /// Covers the rounding of a chord that is compared with a sum of others.
  static final double SLACK = 1 + 1e-9;

  static Bucket of(Points drops, boolean[] landmarks) {
    Vectors vectors = embed(drops);
    var centre = new double[vectors.components()];
    for (int component = 0; component < centre.length; component++) {
      double low = Double.POSITIVE_INFINITY;
      double high = Double.NEGATIVE_INFINITY;
      for (int at = component; at < vectors.values().length; at += centre.length) {
        low = Math.min(low, vectors.values()[at]);
        high = Math.max(high, vectors.values()[at]);
      }
      centre[component] = (low + high) / 2;
    }
    return around(centre, drops, vectors, landmarks);
  }

  /// In a flat space one array serves as both, which halves the memory of a working set.
  private static Vectors embed(Points drops) {
    Space space = drops.space();
    return space == Space.GEO ? drops.embed() : new Vectors(space.axes(), drops.coordinates());
  }

  private static Bucket around(
      double[] centre, Points drops, Vectors vectors, boolean[] landmarks) {
    double square = 0;
    for (int drop = 0; drop < landmarks.length; drop++) {
      square = Math.max(square, vectors.squaredChord(drop, centre, 0));
    }
    return new Bucket(drops, vectors, landmarks, centre, Math.sqrt(square) * SLACK);
  }

  int size() {
    return landmarks.length;
  }

  double squaredChord(int drop, double[] to) {
    return Vectors.squaredChord(vectors.values(), drop * to.length, to, 0, to.length);
  }

  /// No drop here is farther from a vector than this.
  double farthestFrom(double[] vector) {
    return Math.sqrt(Arrows.squaredChord(centre, vector)) * SLACK + reach;
  }

  /// No drop here is nearer to a vector than this.
  double nearestTo(double[] vector) {
    return Math.sqrt(Arrows.squaredChord(centre, vector)) / SLACK - reach;
  }

  /// The same centre and the same drops, followed by more landmarks.
  Bucket with(Points more) {
    Points all = drops.concat(more);
    boolean[] marks = Arrays.copyOf(landmarks, all.size());
    Arrays.fill(marks, size(), marks.length, true);
    return around(centre, all, embed(all), marks);
  }
}
