package depot.formats;

import static depot.formats.BadInputException.quote;

import com.fasterxml.jackson.annotation.JsonInclude.Include;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.util.JsonParserDelegate;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.MapperFeature;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.exc.MismatchedInputException;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.module.SimpleModule;
import tools.jackson.databind.node.MissingNode;

/// A JSON value that knows its path, so that every error message can name it. Nothing is coerced.
///
/// The path is spelt out only for an error: a long array deep in a document would otherwise take
/// the product of the two in memory.
///
/// @param name in its parent, if that is an object
/// @param index in its parent, if that is an array
public record JsonValue(
    @Nullable JsonValue parent, @Nullable String name, int index, JsonNode node) {
  /// Several times what a plan with a collection of polygons needs.
  private static final int MAX_DEPTH = 64;

  private static final Scalar<Double> NUMBER =
      new Scalar<>(
          List.of(Double.class, double.class), "a number", JsonNode::isNumber, JsonNode::asDouble);
  private static final Scalar<Long> LONG =
      new Scalar<>(
          List.of(Long.class, long.class),
          "a whole number",
          n -> n.isNumber() && n.canConvertToLong(),
          JsonNode::longValue);
  private static final Scalar<Integer> INTEGER =
      new Scalar<>(
          List.of(Integer.class, int.class),
          "a whole number of 32 bits",
          n -> n.isNumber() && n.canConvertToInt(),
          JsonNode::intValue);
  private static final Scalar<Boolean> BOOLEAN =
      new Scalar<>(
          List.of(Boolean.class, boolean.class),
          "true or false",
          JsonNode::isBoolean,
          JsonNode::booleanValue);
  private static final Scalar<String> STRING =
      new Scalar<>(List.of(String.class), "a string", JsonNode::isString, JsonNode::stringValue);
  private static final Scalar<Instant> INSTANT =
      new Scalar<>(
          List.of(Instant.class),
          "a time in ISO 8601",
          JsonValue::isInstant,
          n -> Instant.parse(n.stringValue()));
  private static final List<Scalar<?>> SCALARS =
      List.of(NUMBER, LONG, INTEGER, BOOLEAN, STRING, INSTANT);

  static final JsonMapper JSON =
      JsonMapper.builder(
              JsonFactory.builder()
                  .streamReadConstraints(
                      StreamReadConstraints.builder().maxNestingDepth(MAX_DEPTH).build())
                  .build())
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .addModule(strictScalars())
          .disable(MapperFeature.SORT_PROPERTIES_ALPHABETICALLY)
          .changeDefaultPropertyInclusion(it -> it.withValueInclusion(Include.NON_ABSENT))
          .changeDefaultNullHandling(_ -> JsonSetter.Value.forValueNulls(Nulls.FAIL, Nulls.FAIL))
          .withConfigOverride(
              Optional.class,
              it -> it.setNullHandling(JsonSetter.Value.forValueNulls(Nulls.AS_EMPTY)))
          .build();

  public static JsonValue parse(byte[] json) {
    return parse(() -> JSON.readTree(json));
  }

  /// The same, but the numbers in fields of some names keep all their digits.
  static JsonValue parseKeepingDigits(byte[] json, Set<String> fields) {
    return parse(() -> {
      try (JsonParser parser =
          new JsonParserDelegate(JSON.createParser(json)) {
            @Override
            public NumberTypeFP getNumberTypeFP() {
              return currentName() != null && fields.contains(currentName())
                  ? NumberTypeFP.BIG_DECIMAL
                  : super.getNumberTypeFP();
            }
          }) {
        return JSON.readTree(parser);
      }
    });
  }

  private static JsonValue parse(Supplier<@Nullable JsonNode> tree) {
    try {
      JsonNode root = tree.get();
      if (root == null || !root.isObject()) {
        throw new IllegalArgumentException("expected a JSON object");
      }
      return new JsonValue(null, null, 0, root);
    } catch (JacksonException e) {
      throw new IllegalArgumentException("not JSON: " + quote(e.getOriginalMessage()), e);
    }
  }

  /// A value that is a field of a document's root.
  static JsonValue field(String name, JsonNode value) {
    return new JsonValue(new JsonValue(null, null, 0, MissingNode.getInstance()), name, 0, value);
  }

  /// Binds this value to a record. Every component is required unless it is an [Optional], and
  /// fields that the record does not have are ignored.
  ///
  /// @throws IllegalArgumentException naming the path of the first value that does not fit
  <T> T bind(Class<T> type) {
    try {
      return JSON.treeToValue(node, type);
    } catch (MismatchedInputException e) {
      JsonValue bad = this;
      for (JacksonException.Reference step : e.getPath()) {
        bad =
            step.getPropertyName() == null
                ? bad.get(step.getIndex())
                : bad.get(step.getPropertyName());
      }
      Class<?> target = e.getTargetType();
      throw bad.mismatch(
          bad.node.isNull() ? "a value" : target == null ? "of another type" : describe(target));
    }
  }

  /// A value as a field of a table would hold it.
  public static String asField(JsonNode value) {
    if (value.isNumber()) {
      return withoutExponent(value.numberValue());
    }
    return value.isNull() ? "" : value.isString() ? value.asString() : value.toString();
  }

  /// A number as text. Java would write the id 10234567, if it is a double, as `1.0234567E7`.
  public static String withoutExponent(Number number) {
    String text = number.toString();
    return text.indexOf('E') >= 0 && text.matches(".*E[-+]?1?\\d")
        ? new BigDecimal(text).toPlainString()
        : text;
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
    return read(NUMBER);
  }

  int integer() {
    return read(INTEGER);
  }

  boolean flag() {
    return read(BOOLEAN);
  }

  String text() {
    return read(STRING);
  }

  List<JsonValue> list() {
    return IntStream.range(0, require(JsonNode::isArray, "an array").size())
        .mapToObj(this::get)
        .toList();
  }

  JsonNode require(Predicate<JsonNode> rule, String expected) {
    if (node.isMissingNode() || !rule.test(node)) {
      throw mismatch(expected);
    }
    return node;
  }

  private JsonValue get(int element) {
    return new JsonValue(this, null, element, node.path(element));
  }

  private <T> T read(Scalar<T> scalar) {
    return scalar.value().apply(require(scalar.rule(), scalar.description()));
  }

  private IllegalArgumentException mismatch(String expected) {
    return new IllegalArgumentException(
        node.isMissingNode()
            ? path() + " is missing"
            : "%s must be %s, not %s".formatted(path(), expected, quote(node.toString())));
  }

  private static String describe(Class<?> type) {
    return SCALARS.stream()
        .filter(scalar -> scalar.types().contains(type))
        .map(Scalar::description)
        .findAny()
        .orElse(Collection.class.isAssignableFrom(type) ? "an array" : "an object");
  }

  private static boolean isInstant(JsonNode node) {
    try {
      return node.isString() && Instant.parse(node.stringValue()) != null;
    } catch (DateTimeParseException e) {
      return false;
    }
  }

  /// Jackson's own deserializers would take "3" for a number, 3 for a string and 2.5 for 2.
  private static SimpleModule strictScalars() {
    var module = new SimpleModule();
    SCALARS.forEach(scalar -> scalar.addTo(module));
    return module;
  }

  /// A type of scalar: which JSON values it takes, and what to call it in an error message.
  private record Scalar<T>(
      List<Class<T>> types,
      String description,
      Predicate<JsonNode> rule,
      Function<JsonNode, T> value) {
    void addTo(SimpleModule module) {
      var deserializer =
          new ValueDeserializer<T>() {
            @Override
            public T deserialize(JsonParser parser, DeserializationContext context) {
              JsonNode node = context.readTree(parser);
              if (!rule.test(node)) {
                throw MismatchedInputException.from(parser, types.getFirst(), description);
              }
              return value.apply(node);
            }
          };
      types.forEach(type -> module.addDeserializer(type, deserializer));
    }
  }
}
