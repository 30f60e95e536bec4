package depot.territory;

import depot.formats.SiteFormats;
import depot.plan.Plan;
import java.io.ByteArrayOutputStream;
import java.util.List;
import java.util.SortedMap;
import org.locationtech.jts.algorithm.Orientation;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.LinearRing;
import org.locationtech.jts.geom.Polygon;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/// `territories.geojson`, as in RFC 7946. Every feature is a MultiPolygon, since a GIS wants one
/// type for a layer.
public final class TerritoryJson {
  private static final List<String> FIELDS_OF_SITES =
      List.of("code", "name", "drops", "weight", "radius", "town", "roads");

  private TerritoryJson() {}

  /// @param territories from [Territories#of]
  public static byte[] write(Plan plan, SortedMap<Integer, Geometry> territories) {
    List<ObjectNode> sites = SiteFormats.properties(plan);
    var bytes = new ByteArrayOutputStream();
    try (JsonGenerator json = JsonMapper.shared().createGenerator(bytes)) {
      json.writeStartObject().writeStringProperty("type", "FeatureCollection");
      // By these the map knows its own plan's.
      json.writeNumberProperty("plan", plan.id());
      json.writeStringProperty("issuedAt", plan.issuedAt().toString());
      json.writeArrayPropertyStart("features");
      territories.forEach((site, territory) -> {
        ObjectNode properties = JsonMapper.shared().createObjectNode();
        properties.put("site", plan.labels().get(site).id());
        properties.setAll(sites.get(site).retain(FIELDS_OF_SITES));
        json.writeStartObject().writeStringProperty("type", "Feature");
        json.writePOJOProperty("properties", properties);
        write(territory, json.writeName("geometry"));
        json.writeEndObject().writeRaw('\n');
      });
      json.writeEndArray().writeEndObject().writeRaw('\n');
    }
    return bytes.toByteArray();
  }

  private static void write(Geometry territory, JsonGenerator json) {
    json.writeStartObject().writeStringProperty("type", "MultiPolygon");
    json.writeArrayPropertyStart("coordinates");
    for (int part = 0; part < territory.getNumGeometries(); part++) {
      var polygon = (Polygon) territory.getGeometryN(part);
      write(polygon.getExteriorRing(), true, json.writeStartArray());
      for (int hole = 0; hole < polygon.getNumInteriorRing(); hole++) {
        write(polygon.getInteriorRingN(hole), false, json);
      }
      json.writeEndArray();
    }
    json.writeEndArray().writeEndObject();
  }

  private static void write(LinearRing ring, boolean anticlockwise, JsonGenerator json) {
    boolean isReversed = Orientation.isCCW(ring.getCoordinateSequence()) != anticlockwise;
    json.writeStartArray();
    for (Coordinate point : (isReversed ? ring.reverse() : ring).getCoordinates()) {
      json.writeStartArray().writeNumber(point.x).writeNumber(point.y).writeEndArray();
    }
    json.writeEndArray();
  }
}
