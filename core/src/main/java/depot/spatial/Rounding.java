package depot.spatial;

/// The one place where computed figures become published ones, with radii rounded up and bounds
/// down.
public final class Rounding {
  /// A distance is computed to 1e-14, but *which* drop is farthest is decided by chords. Chords
  /// that round alike can differ in arc by 4e-8 of it: between antipodes, where the chord stops
  /// growing, and at one metre, below which audits use true distances. The interface allows 1e-6.
  private static final double MARGIN = 1e-7;

  private Rounding() {}

  public static double radiusUp(double distance) {
    return distance * (1 + MARGIN);
  }

  /// Leaves room for a checker whose arithmetic differs from ours.
  public static double boundDown(double distance) {
    return distance * (1 - MARGIN);
  }

  /// The ratio of two published figures; infinite while a positive radius has no bound.
  public static double factorUp(double radius, double lowerBound) {
    return radius == 0 ? 1 : Math.nextUp(radius / lowerBound);
  }
}
