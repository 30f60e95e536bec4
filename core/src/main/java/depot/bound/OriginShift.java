package depot.bound;

import depot.geometry.Points;
import depot.geometry.Space;
import depot.plan.Certificate;
import depot.plan.Siting;
import depot.search.Problem;
import depot.spatial.BoundingBox;
import java.util.Arrays;
import java.util.stream.IntStream;

/// Shifts drops next to the origin if their spread is tiny for their distance from it. Far out,
/// doubles are too sparse to represent the centres of balls, and the search would miss weights that
/// it can prove.
///
/// By Sterbenz's lemma a difference is exact if neither number is over twice the other. Only such
/// drops are shifted, so no distance changes, and each is restored bit for bit.
record OriginShift(double[] origin) {
  /// An axis is moved if the drops span less than this share of their distance from zero.
  private static final double MAX_RELATIVE_SPAN = 1e-3;

  /// The rows of a good certificate reach to within a few radii of every drop.
  static OriginShift around(Certificate certificate, Problem problem) {
    Points extremes = certificate.rows();
    int axes = extremes.space().axes();
    BoundingBox box = BoundingBox.around(extremes.coordinates(), axes, 0, extremes.size());
    var origin = new double[axes];
    boolean movable =
        problem.space() != Space.GEO
            && problem.fixed().isEmpty()
            && !(problem.siting() instanceof Siting.Among);
    for (int axis = 0; axis < axes && movable; axis++) {
      double low = box.low()[axis];
      origin[axis] =
          box.side(axis) + 4 * certificate.lowerBound() < MAX_RELATIVE_SPAN * Math.abs(low)
              ? low
              : 0;
    }
    return new OriginShift(origin);
  }

  Certificate apply(Certificate certificate) {
    return new Certificate(
        apply(certificate.rows()), certificate.weights(), certificate.lowerBound());
  }

  Certificate undo(Certificate certificate) {
    return new Certificate(
        moved(certificate.rows(), 1), certificate.weights(), certificate.lowerBound());
  }

  /// Leaves out the drops that cannot be moved exactly.
  Points apply(Points drops) {
    if (isNone()) {
      return drops;
    }
    return moved(
        drops.select(IntStream.range(0, drops.size()).filter(drop -> exact(drops, drop)).toArray()),
        -1);
  }

  private boolean exact(Points drops, int drop) {
    for (int axis = 0; axis < origin.length; axis++) {
      if (origin[axis] != 0 && Math.abs(drops.coordinate(drop, axis) / origin[axis] - 1) > 0.4) {
        return false;
      }
    }
    return true;
  }

  private Points moved(Points drops, int sign) {
    double[] coordinates = drops.coordinates().clone();
    for (int axis = 0; axis < origin.length; axis++) {
      for (int at = axis; origin[axis] != 0 && at < coordinates.length; at += origin.length) {
        coordinates[at] += sign * origin[axis];
      }
    }
    return new Points(drops.space(), coordinates);
  }

  private boolean isNone() {
    return Arrays.stream(origin).allMatch(value -> value == 0);
  }
}
