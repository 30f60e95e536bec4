package depot.geometry;

/// The Earth as a sphere. Angles are in degrees and lengths in metres.
public final class Sphere {
  /// The Earth's mean radius.
  public static final double RADIUS_METRES = 6_371_008.8;

  /// The length of one degree of a great circle.
  public static final double METRES_PER_DEGREE = Math.toRadians(RADIUS_METRES);

  /// A component is a product of the radius and two sines, each off by at most 3e-16, so a vector
  /// is off by less than 8 nanometres.
  static final double EMBEDDING_ERROR_METRES = 1e-8;

  private Sphere() {}

  /// The haversine formula. Its complement is computed apart, not as `1 - h`, which keeps antipodes
  /// as accurate as neighbours.
  static double distance(double latitudeA, double longitudeA, double latitudeB, double longitudeB) {
    double east = Math.max(longitudeA, longitudeB);
    double west = Math.min(longitudeA, longitudeB);
    // Across the antimeridian both differences are exact, where east - west would be rounded.
    double longitudeGap = east - west <= 180 ? east - west : (180 - east) + (180 + west);
    double scale = cos(latitudeA) * cos(latitudeB);
    double near = square(sin((latitudeA - latitudeB) / 2)) + scale * square(sin(longitudeGap / 2));
    double far = square(sin((latitudeA + latitudeB) / 2)) + scale * square(cos(longitudeGap / 2));
    return 2 * RADIUS_METRES * Math.atan2(Math.sqrt(near), Math.sqrt(far));
  }

  static void embed(double latitude, double longitude, double[] vector, int to) {
    double ring = RADIUS_METRES * cos(latitude);
    vector[to] = ring * cos(longitude);
    vector[to + 1] = ring * sin(longitude);
    vector[to + 2] = RADIUS_METRES * sin(latitude);
  }

  static void locate(double[] vector, int from, double[] coordinates, int to) {
    double x = vector[from];
    double y = vector[from + 1];
    coordinates[to] = Math.toDegrees(Math.atan2(vector[from + 2], Math.sqrt(x * x + y * y)));
    coordinates[to + 1] = Math.toDegrees(Math.atan2(y, x));
  }

  static double toChord(double arc) {
    return 2 * RADIUS_METRES * StrictMath.sin(Math.min(arc / (2 * RADIUS_METRES), Math.PI / 2));
  }

  static double toArc(double chord) {
    return 2 * RADIUS_METRES * Math.asin(Math.min(chord / (2 * RADIUS_METRES), 1));
  }

  /// The sine of an angle within ±180°. Folding in degrees is exact, so a pole gets one vector at
  /// every longitude, and so do longitudes -180 and 180. The result is the same on every machine.
  public static double sin(double degrees) {
    double magnitude = Math.abs(degrees);
    double folded = magnitude <= 90 ? magnitude : 180 - magnitude;
    return Math.copySign(folded <= 45 ? smallSin(folded) : smallCos(90 - folded), degrees);
  }

  /// The cosine of an angle within ±180°.
  public static double cos(double degrees) {
    double magnitude = Math.abs(degrees);
    double folded = magnitude <= 90 ? magnitude : 180 - magnitude;
    return Math.copySign(folded <= 45 ? smallCos(folded) : smallSin(90 - folded), 90 - magnitude);
  }

  // Taylor series up to 45°, where the first term left out is below 5e-17.
  private static double smallSin(double degrees) {
    double x = Math.toRadians(degrees);
    double s = x * x;
    double tail =
        1.0 / 362_880
            + s * (-1.0 / 39_916_800 + s * (1 / 6_227_020_800.0 - s * (1 / 1_307_674_368_000.0)));
    return x + x * s * (-1.0 / 6 + s * (1.0 / 120 + s * (-1.0 / 5_040 + s * tail)));
  }

  private static double smallCos(double degrees) {
    double s = square(Math.toRadians(degrees));
    double tail =
        -1.0 / 3_628_800
            + s
                * (1.0 / 479_001_600
                    + s * (-1 / 87_178_291_200.0 + s * (1 / 20_922_789_888_000.0)));
    return 1 + s * (-0.5 + s * (1.0 / 24 + s * (-1.0 / 720 + s * (1.0 / 40_320 + s * tail))));
  }

  private static double square(double x) {
    return x * x;
  }
}
