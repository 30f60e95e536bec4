package depot.client.format;

import static depot.client.format.BadInputException.quote;

import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/// A JSON value that knows its path, so that every complaint can name it. Nothing is coerced.
record Fields(String path, JsonNode node) {
  static final JsonMapper JSON =
      JsonMapper.builder().enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION).build();

  static Fields parse(byte[] json) {
    try {
      JsonNode root = JSON.readTree(json);
      if (root == null || !root.isObject()) {
        throw new IllegalArgumentException("expected a JSON object");
      }
      return new Fields("", root);
    } catch (JacksonException e) {
      throw new IllegalArgumentException("not JSON: " + quote(e.getOriginalMessage()), e);
    }
  }

  boolean has(String name) {
    return node.hasNonNull(name);
  }

  Fields get(String name) {
    return new Fields(path.isEmpty() ? name : path + "." + name, node.path(name));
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

  List<Fields> list() {
    return IntStream.range(0, require(JsonNode::isArray, "an array").size())
        .mapToObj(i -> new Fields(path + "[" + i + "]", node.path(i)))
        .toList();
  }

  JsonNode require(Predicate<JsonNode> rule, String expected) {
    if (node.isMissingNode()) {
      throw new IllegalArgumentException(path + " is missing");
    }
    if (!rule.test(node)) {
      throw new IllegalArgumentException(
          "%s must be %s, not %s".formatted(path, expected, quote(node.toString())));
    }
    return node;
  }
}
