package depot.files;

import depot.formats.Reprojection;
import depot.geometry.Points;
import depot.geometry.Space;
import java.util.ArrayList;
import java.util.List;

/// Converts a polygon's ring to longitude and latitude. An edge that is straight in a projection is
/// curved there, so it is halved until each piece is within about 10 cm of the curve.
///
/// Python's `_polygons.py` does the same.
final class ProjectedRing {
  /// About 2 cm. A vertex so near the 180th meridian is on it.
  static final double NOISE_DEGREES = 2e-7;

  private static final double EDGE_TOLERANCE_DEGREES = 1e-6;
  private static final double MAX_STEP_DEGREES = 45;
  private static final int MAX_HALVINGS = 12;

  private final Reprojection reprojection;
  private final List<double[]> converted = new ArrayList<>();

  private ProjectedRing(Reprojection reprojection) {
    this.reprojection = reprojection;
  }

  /// @throws IllegalArgumentException if it crosses the 180th meridian
  static Points toLonLat(Points ring, Reprojection reprojection) {
    var result = new ProjectedRing(reprojection);
    result.converted.add(reprojection.toLonLat(ring.coordinate(0, 0), ring.coordinate(0, 1)));
    for (int vertex = 1; vertex < ring.size(); vertex++) {
      result.addEdge(ring.at(vertex - 1), ring.at(vertex), MAX_HALVINGS);
    }
    return result.onOneSide();
  }

  private void addEdge(double[] from, double[] to, int halvings) {
    double[] middle = {(from[0] + to[0]) / 2, (from[1] + to[1]) / 2};
    double[] start = reprojection.toLonLat(from[0], from[1]);
    double[] end = reprojection.toLonLat(to[0], to[1]);
    double[] onCurve = reprojection.toLonLat(middle[0], middle[1]);
    double toStart = Math.IEEEremainder(start[0] - onCurve[0], 360);
    double toEnd = Math.IEEEremainder(end[0] - onCurve[0], 360);
    double gap = Math.hypot((toStart + toEnd) / 2, onCurve[1] - (start[1] + end[1]) / 2);
    // A vertex on the meridian needs a neighbour that is near enough to show its side.
    boolean isLong =
        (isOnMeridian(start) || isOnMeridian(end)) && Math.abs(toEnd) > MAX_STEP_DEGREES;
    // A cut runs along the meridian, however that is curved in the projection.
    boolean isCut = isOnMeridian(start) && isOnMeridian(end);
    if (((gap > EDGE_TOLERANCE_DEGREES && !isCut) || isLong) && halvings > 0) {
      addEdge(from, middle, halvings - 1);
      addEdge(middle, to, halvings - 1);
    } else {
      converted.add(end);
    }
  }

  /// A vertex on the meridian converts to 180 or -180 by chance. It takes the side of the one
  /// before.
  private Points onOneSide() {
    double before =
        converted.reversed().stream()
            .filter(vertex -> !isOnMeridian(vertex))
            .findFirst()
            .orElse(converted.getLast())[0];
    var ring = new Points.Builder(Space.EUCLIDEAN_2);
    for (double[] vertex : converted) {
      double lon = isOnMeridian(vertex) ? Math.copySign(180, before) : vertex[0];
      if (Math.abs(lon - before) > 180) {
        throw new IllegalArgumentException("it crosses the 180th meridian; cut it in two there");
      }
      ring.add(new double[] {lon, vertex[1]}, 0);
      before = lon;
    }
    return ring.build();
  }

  private static boolean isOnMeridian(double[] lonLat) {
    return Math.abs(Math.abs(lonLat[0]) - 180) <= NOISE_DEGREES;
  }
}
