package depot.solver;

/// The circumcentre of three sites, as it lies at one moment. No point between them is worse
/// served.
///
/// @param shares its barycentric coordinates, which are also by how much the radius shrinks for
///   each step that a site takes towards it
/// @param radius not finite if the sites are in a line
record Corner(double[] at, double[] shares, double radius) {
  /// With a share far below zero, the corner is outside the sites' triangle, and is only a point on
  /// the way to a worse one.
  private static final double LEAST_SHARE = -0.1;

  static Corner of(double[] first, double[] second, double[] third) {
    double a = Arrows.squaredChord(second, third);
    double b = Arrows.squaredChord(first, third);
    double c = Arrows.squaredChord(first, second);
    double[] shares = {a * (b + c - a), b * (a + c - b), c * (a + b - c)};
    double sum = shares[0] + shares[1] + shares[2];
    for (int site = 0; site < shares.length; site++) {
      shares[site] /= sum;
    }
    var at = new double[first.length];
    for (int i = 0; i < at.length; i++) {
      at[i] = first[i] + shares[1] * (second[i] - first[i]) + shares[2] * (third[i] - first[i]);
    }
    return new Corner(at, shares, Math.sqrt(a * b * c / sum));
  }

  boolean isHemmedIn() {
    return Math.min(shares[0], Math.min(shares[1], shares[2])) > LEAST_SHARE;
  }
}
