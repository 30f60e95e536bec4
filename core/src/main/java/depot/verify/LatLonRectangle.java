package depot.verify;

import static depot.verify.ReferenceGeometry.EARTH_RADIUS_METRES;

import java.util.Arrays;

/// A rectangle of latitudes and longitudes. Its tests are the triangle inequality, on chords from
/// its middle, so they hold for balls of any size, at the poles as anywhere.
final class LatLonRectangle implements CentreRegion {
  private static final double METRES_PER_DEGREE = Math.toRadians(EARTH_RADIUS_METRES);

  /// Angles within `half` degrees of `middle`.
  private record Span(double middle, double half, double sine, double cosine) {
    static Span of(double middle, double half) {
      return new Span(
          middle, half, ReferenceGeometry.sine(middle), ReferenceGeometry.cosine(middle));
    }

    Span half(boolean upper) {
      return of(upper ? middle + half / 2 : middle - half / 2, half / 2);
    }
  }

  private final Span latitude;
  private final Span longitude;
  private final double chord;
  private final boolean splitsLatitude;
  private final double boundingRadius;
  private final double x;
  private final double y;
  private final double z;

  private LatLonRectangle(Span latitude, Span longitude, double chord) {
    this.latitude = latitude;
    this.longitude = longitude;
    this.chord = chord;
    // A cosine changes no faster than its angle, so no parallel here is longer than this one. Then
    // no straight path on the map, from the middle to any point, exceeds the bounding radius.
    double width = longitude.half * Math.min(1, latitude.cosine + Math.toRadians(latitude.half));
    splitsLatitude = latitude.half > width;
    boundingRadius = METRES_PER_DEGREE * Math.sqrt(latitude.half * latitude.half + width * width);
    x = EARTH_RADIUS_METRES * latitude.cosine * longitude.cosine;
    y = EARTH_RADIUS_METRES * latitude.cosine * longitude.sine;
    z = EARTH_RADIUS_METRES * latitude.sine;
  }

  /// @param chord the balls' radius, as a chord
  static LatLonRectangle globe(double chord) {
    return new LatLonRectangle(Span.of(0, 90), Span.of(0, 180), chord);
  }

  @Override
  public double excessOverNearestBall(double[] vectors, int offset) {
    return squareFromMiddle(vectors, offset) - (chord + boundingRadius) * (chord + boundingRadius);
  }

  @Override
  public double excessOverFarthestBall(double[] vectors, int offset) {
    return squareFromMiddle(vectors, offset)
        - (chord - boundingRadius) * Math.abs(chord - boundingRadius);
  }

  @Override
  public double[] middle() {
    return new double[] {x, y, z, 0};
  }

  @Override
  public String middleText() {
    return Arrays.toString(new double[] {latitude.middle, longitude.middle});
  }

  @Override
  public double boundingRadius() {
    return boundingRadius;
  }

  @Override
  public LatLonRectangle half(boolean upper) {
    return splitsLatitude
        ? new LatLonRectangle(latitude.half(upper), longitude, chord)
        : new LatLonRectangle(latitude, longitude.half(upper), chord);
  }

  private double squareFromMiddle(double[] vectors, int offset) {
    double dx = vectors[offset] - x;
    double dy = vectors[offset + 1] - y;
    double dz = vectors[offset + 2] - z;
    return dx * dx + dy * dy + dz * dz;
  }
}
