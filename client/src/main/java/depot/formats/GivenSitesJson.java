package depot.formats;

import depot.geometry.Points;
import depot.geometry.Space;
import depot.plan.SiteColumns;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/// The sites that a question gives, and their other columns. A site is an array of coordinates, or
/// an object such as `{"lat": 40.7, "lon": -74.0, "name": "Newark"}`. Columns may also come apart
/// from the sites, as `{"name": ["Newark", ...]}`.
record GivenSitesJson(Points points, SiteColumns columns) {
  /// Objects with different members would otherwise make a table far larger than their text.
  private static final int MAX_VALUES = 2_000_000;

  static GivenSitesJson read(Space space, JsonValue array) {
    List<JsonValue> sites = array.list();
    var points = new Points.Builder(space);
    var columns = new LinkedHashMap<String, List<String>>();
    for (int site = 0; site < sites.size(); site++) {
      JsonValue given = sites.get(site);
      if (!given.node().isObject()) {
        points.add(PointJson.read(space, given), 0);
        continue;
      }
      var at = new double[space.axes()];
      Arrays.fill(at, Double.NaN);
      for (String name : given.node().propertyNames()) {
        int axis = space.axisNames().indexOf(ColumnHeader.canonicalName(name));
        if (axis >= 0) {
          given.require(_ -> Double.isNaN(at[axis]), "a point that has each axis once");
          at[axis] = given.get(name).number();
        } else {
          // An axis of a larger space is no mere label: ignoring it would move the site.
          given.require(
              _ ->
                  space == Space.GEO
                      || !Space.EUCLIDEAN_4.axisNames().contains(ColumnHeader.canonicalName(name)),
              "a point of %s, which has no axis %s".formatted(space, name));
          given.require(
              _ -> columns.containsKey(name) || (columns.size() + 1L) * sites.size() <= MAX_VALUES,
              "an object with fewer members");
          columns
              .computeIfAbsent(name, _ -> new ArrayList<>(Collections.nCopies(sites.size(), "")))
              .set(site, JsonValue.asField(given.node().get(name)));
        }
      }
      given.require(_ -> Arrays.stream(at).noneMatch(Double::isNaN), "a point of " + space);
      points.add(PointJson.allowed(space, at, given::path), 0);
    }
    return new GivenSitesJson(points.build(), new SiteColumns(columns));
  }

  static SiteColumns readColumns(JsonValue table) {
    table.require(JsonNode::isObject, "an object with an array for each column");
    var columns = new LinkedHashMap<String, List<String>>();
    for (String name : table.node().propertyNames()) {
      columns.put(
          name, table.get(name).list().stream().map(it -> JsonValue.asField(it.node())).toList());
    }
    return new SiteColumns(columns);
  }

  static void putColumns(ObjectNode question, String kind, SiteColumns columns) {
    for (Map.Entry<String, List<String>> column : columns.valuesByName().entrySet()) {
      ObjectNode table = question.withObjectProperty("columns").withObjectProperty(kind);
      column.getValue().forEach(table.putArray(column.getKey())::add);
    }
  }
}
