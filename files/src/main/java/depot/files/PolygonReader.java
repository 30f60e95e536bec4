package depot.files;

import depot.formats.BadInputException;
import depot.formats.GeoJsonPolygons;
import depot.formats.PositionResolver;
import depot.formats.Reprojection;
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
            Polygon onEarth = polygon.withoutNoiseOnEarth();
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
        ? polygon.withoutNoiseOnEarth()
        : new Polygon(
            polygon.rings().stream()
                .map(ring -> ProjectedRing.toLonLat(ring, reprojection))
                .toList());
  }
}
