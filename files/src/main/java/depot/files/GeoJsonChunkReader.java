package depot.files;

import static depot.formats.BadInputException.quote;

import depot.formats.BadInputException;
import depot.formats.ColumnHeader;
import depot.formats.ColumnMapping;
import depot.formats.CsvRowParser;
import depot.formats.JsonValue;
import depot.formats.ParsedRows;
import depot.formats.RowText;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/// GeoJSON points: feature collections of any length, or a sequence of features or geometries. Only
/// one feature is in memory at a time.
///
/// A position is a row with the columns `lon,lat`, which can also be named `x,y`. The feature's
/// properties are its other columns.
final class GeoJsonChunkReader implements ChunkReader {
  private static final int CHUNK_FEATURES = 65_536;
  private static final JsonMapper JSON =
      JsonMapper.builder().disable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS).build();

  private final TextInput text;
  private final Options options;
  private final ColumnHeader header;
  private final List<String> properties;
  private final JsonParser json;

  /// The members so far of the outermost object that is being read, except for its features.
  private ObjectNode outer = JSON.createObjectNode();

  private long outerLine;
  private boolean hasFeatures;
  private long nextChunkNumber;
  private boolean finished;

  GeoJsonChunkReader(String source, TextInput text, Options options) {
    this.text = text;
    this.options = options;
    ColumnMapping columns = options.columns();
    properties = Stream.concat(columns.partition().stream(), columns.count().stream()).toList();
    Stream<String> axes =
        columns.byAxis().containsValue("x") ? Stream.of("x", "y") : Stream.of("lon", "lat");
    header = ColumnHeader.of(source, Stream.concat(axes, properties.stream()).toList(), columns);
    json = JSON.createParser(text.utf8());
  }

  @Override
  public ColumnHeader header() {
    return header;
  }

  @Override
  public synchronized Optional<RawChunk> next(byte[] unused) throws IOException {
    if (finished) {
      return Optional.empty();
    }
    var rows = new ParsedRows(header, CHUNK_FEATURES, options.keepRejects());
    try {
      for (int step = 0; step < CHUNK_FEATURES && !finished; step++) {
        advance(rows);
      }
    } catch (BadInputException bad) {
      close();
      throw bad;
    } catch (JacksonException bad) {
      close();
      if (bad.getCause() instanceof IOException unreadable) {
        throw unreadable;
      }
      throw refusal(
          "it is cut off or not JSON: " + quote(String.valueOf(bad.getOriginalMessage())));
    }
    return Optional.of(new RawChunk(nextChunkNumber++, text.takeBytesRead(), () -> rows));
  }

  /// Reads one feature of a collection, or one other member of an outermost object.
  private void advance(ParsedRows rows) {
    boolean inFeatures = json.streamReadContext().inArray();
    JsonToken token = json.nextToken();
    long line = json.currentTokenLocation().getLineNr();
    if (token == null) {
      close();
    } else if (inFeatures) {
      if (token != JsonToken.END_ARRAY) {
        add(JSON.readTree(json), line, rows);
      }
    } else if (token == JsonToken.START_OBJECT) {
      outer = JSON.createObjectNode();
      outerLine = line;
      hasFeatures = false;
    } else if (token == JsonToken.PROPERTY_NAME) {
      readMember(json.currentName());
    } else if (token != JsonToken.END_OBJECT) {
      throw refusal("line %s does not begin a GeoJSON object".formatted(line));
    } else if (!hasFeatures) {
      add(outer, outerLine, rows);
    }
  }

  private void readMember(String name) {
    if (json.nextToken() == JsonToken.START_ARRAY && name.equals("features")) {
      hasFeatures = true;
      return;
    }
    JsonNode value = JSON.readTree(json);
    outer.set(name, value);
    // GeoJSON from before RFC 7946 may be in any reference system.
    String system = value.path("properties").path("name").asString("");
    if (name.equals("crs")
        && !value.isNull()
        && !system.matches("(?i).*(CRS:?84|EPSG:.*\\b(4326|4269|4258))")
        && options.columns().space().isEmpty()) {
      throw refusal(
          "its reference system %s is not known to be in degrees; give --columns lon=x,lat=y or x=x,y=y"
              .formatted(quote(system)));
    }
  }

  private void add(JsonNode feature, long line, ParsedRows rows) {
    JsonNode geometry = feature.has("geometry") ? feature.path("geometry") : feature;
    JsonNode coordinates = geometry.path("coordinates");
    String type = geometry.path("type").asString("null");
    if (type.equals("Point")) {
      addPosition(coordinates, feature, line, rows);
    } else if (type.equals("MultiPoint") && coordinates.isArray()) {
      coordinates.forEach(position -> addPosition(position, feature, line, rows));
    } else {
      rows.reject(
          line, "the geometry is %s, not a point".formatted(quote(type)), feature.toString());
    }
  }

  private void addPosition(JsonNode position, JsonNode feature, long line, ParsedRows rows) {
    var slots = new double[header.names().size()];
    for (int column = 0; column < slots.length; column++) {
      JsonNode value =
          column < 2
              ? position.path(column)
              : feature.path("properties").path(properties.get(column - 2));
      int slot = header.slotByColumn()[column];
      String written = value.isValueNode() ? value.asString("null") : value.toString();
      slots[slot] = CsvRowParser.parseDecimal(written.toCharArray(), 0, written.length());
      if (!header.allows(slot, slots[slot])) {
        rows.reject(line, header.describeError(slot, slots[slot], written), feature.toString());
        return;
      }
    }
    rows.add(slots);
    if (options.keepText()) {
      rows.addText(textOf(position, feature));
    }
  }

  private RowText textOf(JsonNode position, JsonNode feature) {
    var names = new ArrayList<>(header.names().subList(0, 2));
    var values = new ArrayList<>(List.of(position.path(0).toString(), position.path(1).toString()));
    if (feature.has("id") && !feature.path("properties").has("id")) {
      names.add("id");
      values.add(JsonValue.asField(feature.get("id")));
    }
    feature
        .path("properties")
        .forEachEntry((name, value) -> {
          names.add(name);
          values.add(JsonValue.asField(value));
        });
    return new RowText(RowText.distinctNames(names), values, header.coordinateNames());
  }

  private BadInputException refusal(String reason) {
    return new BadInputException(header.source(), reason);
  }

  @Override
  public synchronized void close() {
    finished = true;
    json.close();
  }
}
