package depot.files;

import depot.formats.BadInputException;
import depot.formats.GeoJsonPolygons;
import depot.formats.PositionResolver;
import depot.formats.Reprojection;
import depot.geometry.Points;
import depot.geometry.Polygon;
import depot.geometry.Space;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/// Reads GeoJSON polygons into the space of the drops, whatever reference system they declare.
///
/// @param planar whether the drops are Euclidean; it is asked only if that matters
/// @param planes is told of the systems of polygons that stay on their plane
public record PolygonReader(BooleanSupplier planar, ReferenceSystemCheck planes) {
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
            Polygon onEarth = withoutNoise(polygon);
            if ((!onEarth.equals(polygon) || onEarth.ambiguityOnEarth().isPresent())
                && !planar.getAsBoolean()) {
              onEarth.requireUnambiguousIn(Space.GEO);
              sink.accept(onEarth);
            } else {
              sink.accept(polygon);
            }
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
        ? withoutNoise(polygon)
        : new Polygon(
            polygon.rings().stream()
                .map(ring -> ProjectedRing.toLonLat(ring, reprojection))
                .toList());
  }

  /// Borders that were cut at the 180th meridian, or at a pole, may lie a rounding error beyond it.
  private static Polygon withoutNoise(Polygon polygon) {
    var rings = new ArrayList<Points>();
    for (Points ring : polygon.rings()) {
      double[] lonLat = ring.coordinates().clone();
      for (int at = 0; at < lonLat.length; at++) {
        double limit = at % 2 == 0 ? 180 : 90;
        if (Math.abs(lonLat[at]) <= limit + ProjectedRing.NOISE_DEGREES) {
          lonLat[at] = Math.clamp(lonLat[at], -limit, limit);
        }
      }
      rings.add(Arrays.equals(lonLat, ring.coordinates()) ? ring : Points.of(ring.space(), lonLat));
    }
    return rings.equals(polygon.rings()) ? polygon : new Polygon(rings);
  }
}
