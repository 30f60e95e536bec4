package depot.search;

/// Upper bounds on the *hole* of a disc: the greatest distance from one of its points to the
/// nearest drop. Safe to share between threads.
public interface HoleMap {
  /// On which no disc fits.
  HoleMap UNKNOWN =
      new HoleMap() {
        @Override
        public double bound(double[] centre, double radius) {
          return Double.POSITIVE_INFINITY;
        }

        @Override
        public double estimate(double[] centre, double radius) {
          return Double.POSITIVE_INFINITY;
        }
      };

  /// Every point within the radius of the centre has a drop within this distance, with the margin
  /// that a certificate must leave. It is infinite if the hole is wider than the map can measure.
  double bound(double[] centre, double radius);

  /// A quick guess at [#bound], which is infinite exactly when that is.
  double estimate(double[] centre, double radius);
}
