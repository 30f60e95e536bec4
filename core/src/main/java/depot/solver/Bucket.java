package depot.solver;

import depot.geometry.Points;
import depot.geometry.Vectors;
import java.util.Arrays;

/// Drops that lie close together, and a ball that holds them all.
///
/// @param spacing for each drop, the error of the coarsest net that it belongs to
record Bucket(Points drops, Vectors vectors, double[] spacing, double[] centre, double reach) {
  /// Covers the rounding of the few chords that are compared with a reach.
  private static final double SLACK = 1 + 1e-9;

  static Bucket of(Points drops, double[] spacing) {
    Vectors vectors = drops.embed();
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
    return around(centre, drops, vectors, spacing);
  }

  private static Bucket around(double[] centre, Points drops, Vectors vectors, double[] spacing) {
    double square = 0;
    for (int drop = 0; drop < spacing.length; drop++) {
      square = Math.max(square, vectors.squaredChord(drop, centre, 0));
    }
    return new Bucket(drops, vectors, spacing, centre, Math.sqrt(square) * SLACK);
  }

  int size() {
    return spacing.length;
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

  /// The same centre and the same drops, followed by one more.
  Bucket with(Points drop, double itsSpacing) {
    Points all = drops.concat(drop);
    double[] spacings = Arrays.copyOf(spacing, size() + 1);
    spacings[size()] = itsSpacing;
    double[] values = Arrays.copyOf(vectors.values(), spacings.length * centre.length);
    drop.space().embed(drop.coordinates(), 0, values, size() * centre.length);
    return around(centre, all, new Vectors(centre.length, values), spacings);
  }
}
