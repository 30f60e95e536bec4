package depot.geometry;

import java.util.List;
import java.util.Optional;

/// The metric space that the drops lie in.
///
/// A point has two forms. Its *coordinates* are what the user gave, and are never altered. Its
/// *vector* is its image in a Euclidean space whose distance, the *chord*, grows with the true
/// distance: for `geo` the point on a sphere in metres, otherwise the coordinates themselves.
/// Searches compare chords; published figures come from [#distance].
public enum Space {

  /// Latitude and longitude in degrees, with great-circle distances in metres on a [Sphere].
  GEO("geo", List.of("lat", "lon")),

  /// The plane.
  EUCLIDEAN_2("euclidean:2", List.of("x", "y")),

  /// Euclidean space of three dimensions.
  EUCLIDEAN_3("euclidean:3", List.of("x", "y", "z")),

  /// Euclidean space of four dimensions.
  EUCLIDEAN_4("euclidean:4", List.of("x", "y", "z", "w"));

  /// The largest magnitude of a coordinate. No squared distance overflows.
  public static final double MAX_MAGNITUDE = 1e18;

  /// The smallest magnitude of a coordinate other than zero. No squared distance underflows, so
  /// distinct points are never mistaken for one.
  public static final double MIN_MAGNITUDE = 1e-100;

  private final String label;

  @SuppressWarnings("ImmutableEnumChecker")
  private final List<String> axisNames;

  private final int axes;

  Space(String label, List<String> axisNames) {
    this.label = label;
    this.axisNames = axisNames;
    this.axes = axisNames.size();
  }

  /// The space with this label, such as `geo` or `euclidean:3`.
  public static Space named(String label) {
    for (Space space : values()) {
      if (space.label.equals(label)) {
        return space;
      }
    }
    throw new IllegalArgumentException(
        "unknown space '%s'; expected one of %s".formatted(label, List.of(values())));
  }

  /// The Euclidean space of 2, 3 or 4 dimensions.
  public static Space euclidean(int axes) {
    return named("euclidean:" + axes);
  }

  /// The names of the coordinates, in order.
  public List<String> axisNames() {
    return axisNames;
  }

  /// The number of coordinates of a point, which is also the dimension of the space itself.
  public int axes() {
    return axes;
  }

  /// The number of components of a vector.
  public int components() {
    return this == GEO ? 3 : axes;
  }

  /// Whether a point may have this coordinate on this axis.
  public boolean allows(int axis, double coordinate) {
    double magnitude = Math.abs(coordinate);
    return magnitude <= limit(axis) && (magnitude >= MIN_MAGNITUDE || magnitude == 0);
  }

  /// Describes why a coordinate is not allowed; empty if it is.
  public Optional<String> describeError(int axis, double coordinate) {
    if (allows(axis, coordinate)) {
      return Optional.empty();
    }
    String reason;
    if (!Double.isFinite(coordinate)) {
      reason = "is not a finite number";
    } else if (Math.abs(coordinate) < MIN_MAGNITUDE) {
      reason = "is neither zero nor at least 1e-100 in size";
    } else {
      reason = "is outside ±" + (this == GEO ? Integer.toString((int) limit(axis)) : "1e18");
    }
    return Optional.of("%s %s %s".formatted(axisNames.get(axis), coordinate, reason));
  }

  /// The largest magnitude of a coordinate on this axis.
  public double limit(int axis) {
    return this == GEO ? 90.0 * (axis + 1) : MAX_MAGNITUDE;
  }

  /// The true distance, with a relative error below 1e-14 however near or far the points are.
  public double distance(double[] a, int offsetA, double[] b, int offsetB) {
    if (this == GEO) {
      return Sphere.distance(a[offsetA], a[offsetA + 1], b[offsetB], b[offsetB + 1]);
    }
    double sum = 0;
    for (int axis = 0; axis < axes; axis++) {
      double difference = a[offsetA + axis] - b[offsetB + axis];
      sum += difference * difference;
    }
    return Math.sqrt(sum);
  }

  /// Writes the vector of a point, which is within [#embeddingError] of the ideal one.
  public void embed(double[] coordinates, int from, double[] vector, int to) {
    if (this == GEO) {
      Sphere.embed(coordinates[from], coordinates[from + 1], vector, to);
    } else {
      for (int axis = 0; axis < axes; axis++) {
        vector[to + axis] = coordinates[from + axis];
      }
    }
  }

  /// Writes the allowed coordinates nearest to a vector, which need not lie on the sphere.
  public void locate(double[] vector, int from, double[] coordinates, int to) {
    if (this == GEO) {
      Sphere.locate(vector, from, coordinates, to);
    } else {
      System.arraycopy(vector, from, coordinates, to, axes);
    }
    for (int axis = 0; axis < axes; axis++) {
      double value = Math.clamp(coordinates[to + axis], -limit(axis), limit(axis));
      coordinates[to + axis] = Math.abs(value) < MIN_MAGNITUDE ? 0 : value;
    }
  }

  /// A bound on the distance between a computed vector and the ideal one.
  public double embeddingError() {
    return this == GEO ? Sphere.EMBEDDING_ERROR_METRES : 0;
  }

  /// A squared chord of two points, computed again from their coordinates if it is so short that
  /// the error of the embedding would show. Below a metre, chord and arc agree to 1e-15.
  public double accurateSquaredChord(
      double squaredChord, double[] a, int offsetA, double[] b, int offsetB) {
    if (!isTooShortForChords(squaredChord)) {
      return squaredChord;
    }
    double distance = distance(a, offsetA, b, offsetB);
    return distance * distance;
  }

  /// Whether a squared chord is so short that the error of the embedding would show in it.
  public boolean isTooShortForChords(double squaredChord) {
    return this == GEO && squaredChord < 1;
  }

  /// The chord between two points at this distance.
  public double toChord(double distance) {
    return this == GEO ? Sphere.toChord(distance) : distance;
  }

  /// The distance between two points with this chord.
  public double toDistance(double chord) {
    return this == GEO ? Sphere.toArc(chord) : chord;
  }

  @Override
  public String toString() {
    return label;
  }
}
