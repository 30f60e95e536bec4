package depot.files;

import depot.formats.BadInputException;
import depot.formats.GeoJsonPolygons;
import depot.formats.PositionResolver;
import depot.formats.Reprojection;
import depot.geometry.Points;
import depot.geometry.Polygon;
import depot.geometry.Space;
import java.util.LinkedHashSet;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/// Reads GeoJSON polygons into the space of the drops, whatever reference system they declare.
///
/// @param planar whether the drops are Euclidean; it is asked only if that matters
/// @param planes is told of the systems of polygons that stay on their plane
public record PolygonReader(BooleanSupplier planar, ReferenceSystemCheck planes) {
  /// An edge that is straight in a projection is curved in longitude and latitude. It is halved
  /// until each piece is within about 10 cm of the curve.
  private static final double EDGE_TOLERANCE_DEGREES = 1e-6;

  private static final int MAX_HALVINGS = 12;

  /// @param sink may throw [IllegalArgumentException] for a polygon that it refuses
  public void read(String source, byte[] json, Consumer<Polygon> sink) {
    Optional<BadInputException> foreign = ForeignFormat.refusal(source, json);
    if (foreign.isPresent()) {
      throw foreign.get();
    }
    var systems = new LinkedHashSet<String>();
    GeoJsonPolygons.readDeclared(
        source,
        json,
        (polygon, system) -> {
          if (system.isEmpty()) {
            if (polygon.ambiguityOnEarth().isPresent() && !planar.getAsBoolean()) {
              polygon.requireUnambiguousIn(Space.GEO);
            }
            sink.accept(polygon);
          } else if (planar.getAsBoolean()) {
            systems.add(system);
            sink.accept(polygon);
          } else {
            Polygon onEarth = toLonLat(polygon, system);
            onEarth.requireUnambiguousIn(Space.GEO);
            sink.accept(onEarth);
          }
        });
    systems.forEach(system -> planes.declare(source, system));
  }

  private static Polygon toLonLat(Polygon polygon, String system) {
    Reprojection reprojection =
        EpsgCatalog.INSTANCE
            .find(system)
            .orElseThrow(
                () -> new IllegalArgumentException(PositionResolver.cannotConvert(system)));
    return reprojection.equals(Reprojection.NONE)
        ? polygon
        : new Polygon(polygon.rings().stream().map(ring -> toLonLat(ring, reprojection)).toList());
  }

  private static Points toLonLat(Points ring, Reprojection reprojection) {
    var converted = new Points.Builder(Space.EUCLIDEAN_2);
    converted.add(reprojection.toLonLat(ring.coordinate(0, 0), ring.coordinate(0, 1)), 0);
    for (int vertex = 1; vertex < ring.size(); vertex++) {
      addEdge(ring.at(vertex - 1), ring.at(vertex), reprojection, MAX_HALVINGS, converted);
    }
    return converted.build();
  }

  private static void addEdge(
      double[] from, double[] to, Reprojection reprojection, int halvings, Points.Builder ring) {
    double[] middle = {(from[0] + to[0]) / 2, (from[1] + to[1]) / 2};
    double[] start = reprojection.toLonLat(from[0], from[1]);
    double[] end = reprojection.toLonLat(to[0], to[1]);
    double[] onCurve = reprojection.toLonLat(middle[0], middle[1]);
    double gap =
        Math.hypot(onCurve[0] - (start[0] + end[0]) / 2, onCurve[1] - (start[1] + end[1]) / 2);
    if (gap > EDGE_TOLERANCE_DEGREES && halvings > 0) {
      addEdge(from, middle, reprojection, halvings - 1, ring);
      addEdge(middle, to, reprojection, halvings - 1, ring);
    } else if (Math.abs(end[0] - start[0]) > 180) {
      throw new IllegalArgumentException("it crosses the 180th meridian; cut it in two there");
    } else {
      ring.add(end, 0);
    }
  }
}
