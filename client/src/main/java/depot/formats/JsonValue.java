package depot.formats;

import static depot.formats.BadInputException.quote;

import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/// A JSON value that knows its path, so that every complaint can name it. Nothing is coerced.
///
/// The path is spelt out only for a complaint: a long array deep in a document would otherwise take
/// the product of the two in memory.
///
/// @param name in its parent, if that is an object
/// @param index in its parent, if that is an array
public record JsonValue(
    @Nullable JsonValue parent, @Nullable String name, int index, JsonNode node) {
  /// Several times what a plan with a collection of polygons needs.
  private static final int MAX_DEPTH = 64;

  static final JsonMapper JSON =
      JsonMapper.builder(
              JsonFactory.builder()
                  .streamReadConstraints(
                      StreamReadConstraints.builder().maxNestingDepth(MAX_DEPTH).build())
                  .build())
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .build();

  public static JsonValue parse(byte[] json) {
    try {
      JsonNode root = JSON.readTree(json);
      if (root == null || !root.isObject()) {
        throw new IllegalArgumentException("expected a JSON object");
      }
      return new JsonValue(null, null, 0, root);
    } catch (JacksonException e) {
      throw new IllegalArgumentException("not JSON: " + quote(e.getOriginalMessage()), e);
    }
  }

  String path() {
    if (parent == null) {
      return "";
    }
    String above = parent.path();
    return name == null ? above + "[" + index + "]" : above.isEmpty() ? name : above + "." + name;
  }

  boolean has(String name) {
    return node.hasNonNull(name);
  }

  JsonValue get(String name) {
    return new JsonValue(this, name, 0, node.path(name));
  }

  double number() {
    return require(JsonNode::isNumber, "a number").asDouble();
  }

  long count() {
    return require(n -> n.isNumber() && n.canConvertToLong(), "a whole number").longValue();
  }

  int integer() {
    return require(n -> n.isNumber() && n.canConvertToInt(), "a whole number of 32 bits")
        .intValue();
  }

  boolean flag() {
    return require(JsonNode::isBoolean, "true or false").booleanValue();
  }

  String text() {
    return require(JsonNode::isString, "a string").stringValue();
  }

  List<JsonValue> list() {
    return IntStream.range(0, require(JsonNode::isArray, "an array").size())
        .mapToObj(i -> new JsonValue(this, null, i, node.path(i)))
        .toList();
  }

  JsonNode require(Predicate<JsonNode> rule, String expected) {
    if (node.isMissingNode()) {
      throw new IllegalArgumentException(path() + " is missing");
    }
    if (!rule.test(node)) {
      throw new IllegalArgumentException(
          "%s must be %s, not %s".formatted(path(), expected, quote(node.toString())));
    }
    return node;
  }
}
