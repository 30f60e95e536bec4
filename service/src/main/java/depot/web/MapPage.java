package depot.web;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import depot.coreset.DensityGrid;
import depot.formats.Gazetteer;
import depot.formats.PlanFiles;
import depot.formats.PlanJson;
import depot.geometry.Space;
import depot.plan.Plan;
import depot.query.CoveredResult;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Base64;
import java.util.Comparator;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/// The map, as one HTML document that needs nothing else: each `{{name}}` in `page.html` is
/// replaced by the resource of that name, in base 64 if it is gzipped. A node serves it with no
/// plan, and it then calls the API; as a file it has its plan embedded.
public final class MapPage {
  public static final String FILE_NAME = PlanFiles.MAP;

  private static final Pattern INCLUDE = Pattern.compile("\\{\\{([\\w./-]+)}}");

  private MapPage() {}

  public static byte[] served(Optional<Basemap> basemap) {
    ObjectNode carried = JsonMapper.shared().createObjectNode();
    basemap.ifPresent(map -> {
      ObjectNode fields = carried.putObject("basemap").put("attribution", map.attribution());
      if (map.origin().isPresent()) {
        fields.put(map.isTileUrl() ? "tiles" : "archive", map.location());
      }
    });
    return assemble(carried, true);
  }

  /// @param density as from [#toJson], or a null node
  public static byte[] standalone(Plan plan, JsonNode density) {
    ObjectNode carried = JsonMapper.shared().createObjectNode();
    carried.set("plan", PlanJson.toTree(plan)).set("density", density);
    return assemble(carried, plan.space() == Space.GEO);
  }

  /// The body of `GET /v1/density`.
  public static ObjectNode toJson(CoveredResult<DensityGrid> density) {
    ObjectNode tree = JsonMapper.shared().createObjectNode();
    tree.put("side", density.result().side()).put("drops", density.coverage().drops());
    ArrayNode squares = tree.putArray("squares");
    density.result().drops().entrySet().stream()
        .sorted(
            Map.Entry.comparingByKey(
                Comparator.comparingDouble(DensityGrid.Square::first)
                    .thenComparingDouble(DensityGrid.Square::second)))
        .forEach(square ->
            squares
                .addArray()
                .add(square.getKey().first())
                .add(square.getKey().second())
                .add(square.getValue()));
    return tree;
  }

  /// @param withWorld whether to include the gzipped resources, which are the outlines and towns
  private static byte[] assemble(ObjectNode carried, boolean withWorld) {
    Matcher includes = INCLUDE.matcher(new String(resource("page.html"), UTF_8));
    return includes
        .replaceAll(include -> Matcher.quoteReplacement(text(include.group(1), carried, withWorld)))
        .getBytes(UTF_8);
  }

  private static String text(String name, ObjectNode carried, boolean withWorld) {
    if (name.equals("carried")) {
      // Nothing in a string may end the script element that holds it.
      return carried.toString().replace("<", "\\u003c");
    }
    if (name.endsWith(".gz")) {
      return withWorld ? Base64.getEncoder().encodeToString(resource(name)) : "";
    }
    return new String(resource(name), UTF_8);
  }

  private static byte[] resource(String name) {
    try (InputStream bytes =
        name.equals("towns.tsv.gz")
            ? Gazetteer.gzippedTable()
            : requireNonNull(MapPage.class.getResourceAsStream(name), name)) {
      return bytes.readAllBytes();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
