package depot.formats;

import static depot.formats.BadInputException.quote;

import depot.geometry.Points;
import depot.geometry.Polygon;
import depot.geometry.Space;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/// The polygons of a GeoJSON document (RFC 7946): a Polygon, a MultiPolygon, or any features and
/// collections of them. Each must be valid by itself, but they may overlap, and wind either way.
public final class GeoJsonPolygons {
  /// Throws [IllegalArgumentException] for a polygon that it refuses.
  public interface Validator {
    void accept(Polygon polygon);

    /// @param system the reference system that the polygon declares, as [SystemNames] spells it
    default void accept(Polygon polygon, String system) {
      accept(polygon);
    }
  }

  private GeoJsonPolygons() {}

  /// @param source what to call the document in an error
  /// @param validator throws [IllegalArgumentException] for a polygon that it refuses
  /// @throws BadInputException naming the place in the document
  public static List<Polygon> read(String source, byte[] json, Validator validator) {
    return readDeclared(source, json, validator::accept);
  }

  /// @param validator also gets each polygon's reference system, as [SystemNames] spells it
  public static List<Polygon> readDeclared(
      String source, byte[] json, BiConsumer<Polygon, String> validator) {
    try {
      return readDeclared(JsonValue.parse(json), validator);

    } catch (IllegalArgumentException e) {
      throw new BadInputException(source, String.valueOf(e.getMessage()));
    }
  }

  /// @param check throws [IllegalArgumentException] for a polygon that it refuses
  static List<Polygon> read(JsonValue json, Validator check) {
    return readDeclared(json, check::accept);
  }

  private static List<Polygon> readDeclared(JsonValue json, BiConsumer<Polygon, String> check) {
    var polygons = new ArrayList<Polygon>();
    collect(json, check, "", polygons);
    if (polygons.isEmpty()) {
      throw new IllegalArgumentException((json.path() + " holds no polygon").strip());
    }
    return polygons;
  }

  /// As one MultiPolygon.
  public static byte[] write(List<Polygon> polygons) {
    return JsonValue.JSON.writeValueAsBytes(toTree(polygons));
  }

  public static ObjectNode toTree(List<Polygon> polygons) {
    ObjectNode tree = JsonValue.JSON.createObjectNode().put("type", "MultiPolygon");
    ArrayNode coordinates = tree.putArray("coordinates");
    for (Polygon polygon : polygons) {
      ArrayNode rings = coordinates.addArray();
      polygon.rings().forEach(ring -> rings.add(PointJson.toTree(ring)));
    }
    return tree;
  }

  private static void collect(
      JsonValue json,
      BiConsumer<Polygon, String> validator,
      String inherited,
      List<Polygon> polygons) {
    String system = SystemNames.ofGeoJson(json.node(), inherited);
    Consumer<Polygon> check = polygon -> validator.accept(polygon, system);

    JsonValue type = json.get("type");
    switch (type.text()) {
      case "Polygon" -> polygons.add(polygon(json.get("coordinates"), check));
      case "MultiPolygon" ->
          json.get("coordinates").list().forEach(one -> polygons.add(polygon(one, check)));
      case "Feature" -> {
        // RFC 7946 gives a feature that is nowhere a null geometry.
        if (!json.node().path("geometry").isNull()) {
          collect(json.get("geometry"), validator, system, polygons);
        }
      }
      case "FeatureCollection" ->
          json.get("features").list().forEach(one -> collect(one, validator, system, polygons));
      case "GeometryCollection" ->
          json.get("geometries").list().forEach(one -> collect(one, validator, system, polygons));
      default ->
          throw new IllegalArgumentException(
              "%s must be Polygon or MultiPolygon, or a feature or collection of them, not %s"
                  .formatted(type.path(), quote(type.text())));
    }
  }

  private static Polygon polygon(JsonValue coordinates, Consumer<Polygon> check) {
    List<Points> rings = coordinates.list().stream().map(GeoJsonPolygons::ring).toList();
    try {
      var polygon = new Polygon(rings);
      check.accept(polygon);
      return polygon;
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(coordinates.path() + ": " + e.getMessage(), e);
    }
  }

  /// An altitude is ignored.
  private static Points ring(JsonValue positions) {
    var ring = new Points.Builder(Space.EUCLIDEAN_2);
    for (JsonValue position : positions.list()) {
      position.require(
          node -> node.isArray() && node.size() >= 2, "a position such as [-74.0, 40.7]");
      List<JsonValue> numbers = position.list();
      double[] point = {numbers.get(0).number(), numbers.get(1).number()};
      ring.add(PointJson.allowed(Space.EUCLIDEAN_2, point, position::path), 0);
    }
    return ring.build();
  }
}
