package depot.web;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import depot.coreset.DensityGrid;
import depot.formats.PlanJson;
import depot.plan.Plan;
import depot.query.CoveredResult;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Comparator;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/// The map, as one HTML document that needs nothing else: each `{{name}}` in `page.html` is
/// replaced by the resource of that name. A node serves it empty, and it then calls the API; as a
/// file it has its plan embedded.
public final class MapPage {
  public static final String FILE_NAME = "map.html";

  private static final Pattern INCLUDE = Pattern.compile("\\{\\{([\\w./-]+)}}");
  private static final String CARRIED = "carried";

  private MapPage() {}

  public static byte[] served() {
    return assemble("null");
  }

  /// @param density as from [#toJson], or a null node
  public static byte[] standalone(Plan plan, JsonNode density) {
    ObjectNode carried = JsonMapper.shared().createObjectNode();
    carried.set("plan", PlanJson.toTree(plan)).set("density", density);
    // Nothing in a string may end the script element that holds it.
    return assemble(carried.toString().replace("<", "\\u003c"));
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

  private static byte[] assemble(String carried) {
    return INCLUDE
        .matcher(resource("page.html"))
        .replaceAll(include ->
            Matcher.quoteReplacement(
                include.group(1).equals(CARRIED) ? carried : resource(include.group(1))))
        .getBytes(UTF_8);
  }

  private static String resource(String name) {
    try (InputStream bytes = requireNonNull(MapPage.class.getResourceAsStream(name), name)) {
      return new String(bytes.readAllBytes(), UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
