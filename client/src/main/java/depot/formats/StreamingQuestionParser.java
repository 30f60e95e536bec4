package depot.formats;

import static depot.formats.BadInputException.quote;
import static java.nio.charset.StandardCharsets.US_ASCII;

import depot.geometry.Points;
import depot.geometry.Space;
import depot.plan.Siting;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.stream.DoubleStream;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/// A question's JSON with its candidate sites taken out as they stream by. As a tree, a million of
/// them would take ten times the memory.
final class StreamingQuestionParser {
  /// The value of `sites` in a question whose candidates are kept apart from it.
  static final String CANDIDATES = "candidates";

  /// Room for the most fixed depots and vertices, and a bound on the tree that holds them.
  private static final int MAX_OTHER_TOKENS = 1_200_000;

  private final byte[] json;
  private byte[] rest;
  private double[] coordinates = {};

  /// How many coordinates each candidate had; 0 if they were packed.
  private int axes;

  StreamingQuestionParser(byte[] json) {
    this.json = json;
    this.rest = json;
    try (JsonParser parser = JsonValue.JSON.createParser(json)) {
      for (int tokens = 0; parser.nextToken() != null; tokens++) {
        if (tokens > MAX_OTHER_TOKENS) {
          throw new IllegalArgumentException(
              "the question has too many fixed depots, vertices or values in columns: the limit is %s JSON tokens, with a value for every site in every column"
                  .formatted(MAX_OTHER_TOKENS));
        }
        if (parser.currentToken().isStructStart()
            && parser.streamReadContext().getNestingDepth() == 2
            && "sites".equals(parser.currentName())) {
          takeCandidates(parser);
        }
      }
    } catch (JacksonException e) {
      throw new IllegalArgumentException("not JSON: " + quote(e.getOriginalMessage()), e);
    }
  }

  static byte[] pack(Points candidates) {
    var bytes = new byte[Double.BYTES * candidates.coordinates().length];
    ByteBuffer.wrap(bytes)
        .order(ByteOrder.LITTLE_ENDIAN)
        .asDoubleBuffer()
        .put(candidates.coordinates());
    return bytes;
  }

  JsonValue rest() {
    return JsonValue.parse(rest);
  }

  Points candidates(Space space) {
    if (axes != 0 && axes != space.axes()) {
      throw new IllegalArgumentException(
          "sites have %s coordinates each, but a point of %s has %s"
              .formatted(axes, space, space.axes()));
    }
    return new Points(space, PointJson.allowed(space, coordinates, () -> "sites"));
  }

  private void takeCandidates(JsonParser parser) {
    int from = (int) parser.currentTokenLocation().getByteOffset();
    coordinates = parser.isExpectedStartArrayToken() ? listed(parser) : packed(parser);
    int to = (int) parser.currentTokenLocation().getByteOffset() + 1;
    require(from >= 0, "in UTF-8");
    var others = new ByteArrayOutputStream();
    others.write(json, 0, from);
    others.writeBytes(('"' + CANDIDATES + '"').getBytes(US_ASCII));
    others.write(json, to, json.length - to);
    rest = others.toByteArray();
  }

  private double[] listed(JsonParser parser) {
    DoubleStream.Builder numbers = DoubleStream.builder();
    for (int site = 0; parser.nextToken() != JsonToken.END_ARRAY; site++) {
      require(site < Siting.Among.MAX_CANDIDATES, "at most " + Siting.Among.MAX_CANDIDATES);
      require(
          parser.isExpectedStartArrayToken(),
          "points such as [40.7, -74.0]; give their names in columns.sites");
      int count = 0;
      for (; count <= 4 && parser.nextToken().isNumeric(); count++) {
        numbers.add(parser.getDoubleValue());
      }
      axes = site == 0 ? count : axes;
      if (parser.currentToken() != JsonToken.END_ARRAY || count != axes || count == 0) {
        throw new IllegalArgumentException(
            "sites[%s] must be a point such as [40.7, -74.0]".formatted(site));
      }
    }
    return numbers.build().toArray();
  }

  private static double[] packed(JsonParser parser) {
    String form = "a word, an array of points or {\"base64\": doubles}";
    require(
        "base64".equals(parser.nextName()) && parser.nextToken() == JsonToken.VALUE_STRING, form);
    byte[] bytes = parser.getBinaryValue();
    require(bytes.length % Double.BYTES == 0 && parser.nextToken() == JsonToken.END_OBJECT, form);
    var coordinates = new double[bytes.length / Double.BYTES];
    ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).asDoubleBuffer().get(coordinates);
    return coordinates;
  }

  private static void require(boolean holds, String rule) {
    if (!holds) {
      throw new IllegalArgumentException("sites must be " + rule);
    }
  }
}
