package depot.solver.repair;

import depot.spatial.Vec;

/// The circumcentre of three sites: the point between them that is farthest from all three.
///
/// @param barycentric its barycentric coordinates, which are also the rates at which the radius
///   shrinks as each site moves towards it
/// @param radius not finite if the sites are in a line
record Circumcentre(double[] at, double[] barycentric, double radius) {
  /// With a coordinate far below zero, the centre is outside the sites' triangle, and is no local
  /// maximum of the distance to them.
  private static final double MIN_BARYCENTRIC = -0.1;

  static Circumcentre of(double[] first, double[] second, double[] third) {
    double a = Vec.squaredChord(second, third);
    double b = Vec.squaredChord(first, third);
    double c = Vec.squaredChord(first, second);
    double[] barycentric = {a * (b + c - a), b * (a + c - b), c * (a + b - c)};
    double sum = barycentric[0] + barycentric[1] + barycentric[2];
    for (int site = 0; site < barycentric.length; site++) {
      barycentric[site] /= sum;
    }
    var at = new double[first.length];
    for (int i = 0; i < at.length; i++) {
      at[i] =
          first[i]
              + barycentric[1] * (second[i] - first[i])
              + barycentric[2] * (third[i] - first[i]);
    }
    return new Circumcentre(at, barycentric, Math.sqrt(a * b * c / sum));
  }

  boolean isNearTriangle() {
    return Math.min(barycentric[0], Math.min(barycentric[1], barycentric[2])) > MIN_BARYCENTRIC;
  }
}
