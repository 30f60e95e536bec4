package depot.formats;

import static java.nio.charset.StandardCharsets.UTF_8;

import de.siegmar.fastcsv.writer.CsvWriter;
import de.siegmar.fastcsv.writer.LineDelimiter;
import depot.geometry.Space;
import depot.plan.ByRoad;
import depot.plan.Plan;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/// A plan's sites for spreadsheets and maps, in the order of `plan.json`, with each one's drops and
/// radius if the plan is exact.
public final class SiteFormats {
  public static final String CURVE_HEADER = "k,radius,lowerBound,factor";

  /// Only a plan with weights has this column. In any other, a user's column may have the name.
  private static final String WEIGHT = "weight";

  private static final List<String> OWN_COLUMNS =
      List.of(
          "drops",
          "radius",
          "fixed",
          "id",
          "name",
          WEIGHT,
          "nearestDrop",
          "town",
          "townDistance",
          "unit");

  /// Only a plan by road has these. `radius` is then in seconds, and `unit` is that of
  /// `townDistance`.
  private static final List<String> ROAD_COLUMNS = List.of("minutes", "roads");

  private SiteFormats() {}

  /// `sites.csv`, which can itself be read as drops. See [FormulaGuard] for its texts.
  public static byte[] csv(Plan plan) {
    return csv(plan, FormulaGuard::reversibleCell);
  }

  /// The same as it is in the plans that releases before 0.3 wrote.
  static byte[] unguardedCsv(Plan plan) {
    return csv(plan, text -> text);
  }

  private static List<String> ownColumns(Plan plan) {
    return ownColumns(plan.weight().isPresent(), plan.details(ByRoad.MapUse.class).isPresent());
  }

  private static List<String> ownColumns(boolean weighted, boolean byRoad) {
    return Stream.concat(OWN_COLUMNS.stream(), byRoad ? ROAD_COLUMNS.stream() : Stream.empty())
        .filter(name -> weighted || !name.equals(WEIGHT))
        .toList();
  }

  private static byte[] csv(Plan plan, UnaryOperator<String> escape) {
    List<ObjectNode> rows = properties(plan);
    var names = new LinkedHashSet<>(ownColumns(plan));
    names.removeIf(name -> rows.stream().noneMatch(row -> row.has(name)));
    rows.forEach(row -> names.addAll(row.propertyNames()));
    var bytes = new ByteArrayOutputStream();
    try (CsvWriter csv = CsvWriter.builder().lineDelimiter(LineDelimiter.LF).build(bytes)) {
      csv.writeRecord(
          Stream.concat(plan.space().axisNames().stream(), names.stream()).map(escape).toList());
      for (int site = 0; site < rows.size(); site++) {
        ObjectNode row = rows.get(site);
        csv.writeRecord(
            Stream.concat(
                    Arrays.stream(plan.sites().at(site)).mapToObj(Double::toString),
                    names.stream()
                        .map(name -> row.path(name).asString(name.equals("fixed") ? "false" : "")))
                .map(escape)
                .toList());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteArray();
  }

  /// Each site's fields but its coordinates, and the user's columns beside them. A column whose
  /// name is taken gets a prefix.
  private static List<ObjectNode> properties(Plan plan) {
    List<PlanDocument.SiteEntry> entries =
        IntStream.range(0, plan.sites().size())
            .mapToObj(site -> PlanDocument.SiteEntry.of(plan, site))
            .toList();
    var given = new HashSet<String>();
    entries.forEach(entry -> given.addAll(entry.columns().orElse(Map.of()).keySet()));
    List<String> own = ownColumns(plan);
    var rows = new ArrayList<ObjectNode>();
    for (PlanDocument.SiteEntry entry : entries) {
      ObjectNode row = JsonValue.JSON.valueToTree(entry);
      row.remove(List.of("at", "columns"));
      if (plan.space() == Space.GEO) {
        row.put("unit", "m");
      }
      plan.details(ByRoad.MapUse.class)
          .ifPresent(map ->
              row.put("minutes", minutesUp(entry.radius().orElse(0.0))).put("roads", map.credit()));
      entry
          .columns()
          .orElse(Map.of())
          .forEach((name, value) -> row.put(freeName(name, plan.space(), own, given), value));
      rows.add(row);
    }
    return rows;
  }

  /// To a hundredth.
  private static double minutesUp(double seconds) {
    return Math.ceil(Math.rint(1000 * seconds) / 600) / 100;
  }

  private static String freeName(String name, Space space, List<String> own, Set<String> given) {
    // Any axis of any space would change what a table of a Euclidean space is read as.
    List<String> axes =
        space == Space.GEO ? space.axisNames() : List.of("x", "y", "z", "w", "lat", "lon");
    boolean taken = own.contains(name) || axes.contains(ColumnHeader.canonicalName(name));
    String free = taken ? "input_" + name : name;
    while (taken && given.contains(free)) {
      free = "input_" + free;
    }
    return free;
  }

  /// Of a table that is a plan's own `sites.csv`, the columns that the next plan computes anew.
  public static List<String> computedColumns(Set<String> header) {
    // A user's columns come after the plan's own.
    List<String> names = List.copyOf(header);
    boolean byRoad = Collections.indexOfSubList(names, ROAD_COLUMNS) == names.indexOf("unit") + 1;
    boolean weighted =
        names.contains(WEIGHT)
            && names.indexOf(WEIGHT) < names.indexOf(byRoad ? "unit" : "nearestDrop");
    return header.containsAll(List.of("drops", "radius", "id"))
        ? ownColumns(weighted, byRoad).stream()
            .filter(name -> !name.equals("id") && !name.equals("name"))
            .toList()
        : List.of();
  }

  /// `curve.csv`: a row for each k.
  public static byte[] curve(Plan plan) {
    var text = new StringBuilder(CURVE_HEADER + "\n");
    for (Plan one : plan.forEachK()) {
      text.append("%s,%s,%s,%s\n".formatted(one.k(), one.radius(), one.lowerBound(), one.factor()));
    }
    return text.toString().getBytes(UTF_8);
  }

  /// `sites.geojson`, as in RFC 7946, which puts the longitude first.
  public static byte[] geoJson(Plan plan) {
    if (plan.space() != Space.GEO) {
      throw new IllegalArgumentException("GeoJSON is for space geo, not " + plan.space());
    }
    ObjectNode collection = JsonValue.JSON.createObjectNode().put("type", "FeatureCollection");
    ArrayNode features = collection.putArray("features");
    List<ObjectNode> properties = properties(plan);
    for (int site = 0; site < plan.sites().size(); site++) {
      ObjectNode feature =
          features.addObject().put("type", "Feature").put("id", plan.labels().get(site).id());
      feature
          .putObject("geometry")
          .put("type", "Point")
          .putArray("coordinates")
          .add(plan.sites().coordinate(site, 1))
          .add(plan.sites().coordinate(site, 0));
      feature.set("properties", properties.get(site));
    }
    return PlanJson.write(collection);
  }
}
