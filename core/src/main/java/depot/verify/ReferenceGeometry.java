package depot.verify;

import depot.geometry.Points;
import depot.geometry.Space;

/// The verifier's own geometry. It shares no formula with the planner, so a mistake in either one
/// shows as a disagreement.
///
/// Searches work on *vectors* of four components, padded with zeros: the coordinates themselves or,
/// for `geo`, a point of a sphere in metres. Claims are accepted or rejected by [#distance].
record ReferenceGeometry(Space space) {
  static final int STRIDE = 4;
  static final double EARTH_RADIUS_METRES = 6_371_008.8;

  /// How far two careful computations of one distance may differ, relative to it.
  static final double RELATIVE_ERROR = 1e-13;

  /// Below the first radius no two points share a ball, and above the second all do. Beyond them,
  /// squares would underflow or overflow.
  static final double MIN_LENGTH = 1e-130;

  static final double MAX_LENGTH = 1e30;

  /// A vector of the sphere is within some 5 nanometres of the ideal one.
  private static final double VECTOR_ERROR_METRES = 1e-8;

  /// Vincenty's formula for the sphere, with both of its differences of products rewritten by
  /// half-angle identities, so that neighbours are measured as accurately as antipodes.
  double distance(Points these, int a, Points those, int b) {
    if (space != Space.GEO) {
      double square = 0;
      for (int axis = 0; axis < space.axes(); axis++) {
        double step = these.coordinate(a, axis) - those.coordinate(b, axis);
        square += step * step;
      }
      return Math.sqrt(square);
    }
    double[] direction = direction(these, a, those, b);
    return EARTH_RADIUS_METRES
        * Math.atan2(
            Math.sqrt(direction[0] * direction[0] + direction[1] * direction[1]), direction[2]);
  }

  /// The unit vector of the sphere's point `b`, along the east, north and up of the point `a`.
  static double[] direction(Points these, int a, Points those, int b) {
    double from = these.coordinate(a, 0);
    double to = those.coordinate(b, 0);
    double longitudeStep = longitudeDifference(these.coordinate(a, 1), those.coordinate(b, 1));
    double halfStepSine = sine(longitudeStep / 2);
    double sag = 2 * cosine(to) * halfStepSine * halfStepSine;
    double east = cosine(to) * sine(longitudeStep);
    double north = sine(to - from) + sine(from) * sag;
    double up = cosine(to - from) - cosine(from) * sag;
    return new double[] {east, north, up};
  }

  double[] vectors(Points points) {
    var vectors = new double[points.size() * STRIDE];
    for (int point = 0; point < points.size(); point++) {
      int at = point * STRIDE;
      if (space == Space.GEO) {
        double parallelRadius = EARTH_RADIUS_METRES * cosine(points.coordinate(point, 0));
        vectors[at] = parallelRadius * cosine(points.coordinate(point, 1));
        vectors[at + 1] = parallelRadius * sine(points.coordinate(point, 1));
        vectors[at + 2] = EARTH_RADIUS_METRES * sine(points.coordinate(point, 0));
      } else {
        System.arraycopy(points.coordinates(), points.offset(point), vectors, at, space.axes());
      }
    }
    return vectors;
  }

  /// A bound on the error that computed vectors bring to the chord between two points.
  double chordError() {
    return space == Space.GEO ? 2 * VECTOR_ERROR_METRES : 0;
  }

  /// The straight distance between the vectors of two points that are this far apart.
  double chord(double distance) {
    return space == Space.GEO
        ? 2 * EARTH_RADIUS_METRES * Math.sin(Math.min(distance / EARTH_RADIUS_METRES, Math.PI) / 2)
        : distance;
  }

  /// The inverse of [#chord].
  double arc(double chord) {
    return space == Space.GEO
        ? 2 * EARTH_RADIUS_METRES * Math.asin(chord / (2 * EARTH_RADIUS_METRES))
        : chord;
  }

  /// Within 1e-13 of [#arc], relatively, and by its series far quicker up to 380 km.
  double quickArc(double chord) {
    double sine = chord * (1 / (2 * EARTH_RADIUS_METRES));
    double square = sine * sine;
    return space == Space.GEO && sine < 0.03
        ? chord * (1 + square * (1.0 / 6 + square * (3.0 / 40 + square * (5.0 / 112))))
        : arc(chord);
  }

  /// Whether an error in this chord is less than doubled in its arc.
  boolean isWellConditioned(double chord) {
    return space != Space.GEO || chord < EARTH_RADIUS_METRES;
  }

  /// The derivative of [#arc].
  double arcSlope(double chord) {
    double sine = space == Space.GEO ? chord / (2 * EARTH_RADIUS_METRES) : 0;
    return 1 / Math.sqrt(1 - sine * sine);
  }

  static double squaredChord(double[] these, int a, double[] those, int b) {
    double square = 0;
    for (int component = 0; component < STRIDE; component++) {
      double step = these[a * STRIDE + component] - those[b * STRIDE + component];
      square += step * step;
    }
    return square;
  }

  static double sine(double degrees) {
    return Math.sin(Math.toRadians(degrees));
  }

  /// Exactly zero at a pole, and accurate beside it.
  static double cosine(double degrees) {
    return sine(90 - Math.abs(degrees));
  }

  /// Measures from the antimeridian when crossing it, where the plain difference would be rounded.
  private static double longitudeDifference(double from, double to) {
    double meridian = Math.copySign(180, to);
    return Math.abs(to - from) <= 180 ? to - from : (to - meridian) - (from + meridian);
  }
}
