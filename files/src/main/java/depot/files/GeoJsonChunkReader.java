package depot.files;

import static depot.formats.BadInputException.quote;

import depot.formats.BadInputException;
import depot.formats.ColumnHeader;
import depot.formats.ColumnMapping;
import depot.formats.CsvRowParser;
import depot.formats.JsonValue;
import depot.formats.ParsedRows;
import depot.formats.RowText;
import depot.geometry.Space;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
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
/// properties are its other columns. Coordinates under any other names are read from the
/// properties, if the first feature has those.
final class GeoJsonChunkReader implements ChunkReader {
  private static final int CHUNK_FEATURES = 65_536;
  private static final Set<String> GEOMETRY_COLUMNS = Set.of("lon", "lat", "x", "y");
  private static final JsonMapper JSON =
      JsonMapper.builder().disable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS).build();

  private final TextInput text;
  private final Options options;
  private final String source;
  private final List<String> properties;

  /// The coordinates' columns, if they may be properties; otherwise empty.
  private final List<String> namedAxes;

  private final JsonParser json;

  /// The members so far of the outermost object that is being read, except for its features.
  private ObjectNode outer = JSON.createObjectNode();

  private volatile ColumnHeader header;
  private volatile Optional<String> referenceSystem = Optional.empty();
  private boolean axesAreProperties;
  private boolean hasSeenFeature;
  private long outerLine;
  private boolean hasFeatures;
  private long nextChunkNumber;
  private boolean finished;

  GeoJsonChunkReader(String source, TextInput text, Options options) {
    this.text = text;
    this.options = options;
    ColumnMapping columns = options.columns();
    properties = Stream.concat(columns.partition().stream(), columns.count().stream()).toList();
    this.source = source;
    axesAreProperties = !GEOMETRY_COLUMNS.containsAll(columns.byAxis().values());
    namedAxes =
        axesAreProperties ? columns.byAxis().values().stream().distinct().toList() : List.of();
    header = axesAreProperties ? headerOf(namedAxes) : geometryHeader();
    json = JSON.createParser(text.utf8());
  }

  private ColumnHeader geometryHeader() {
    boolean plane = options.columns().byAxis().values().stream().anyMatch("x"::equalsIgnoreCase);
    return headerOf(plane ? List.of("x", "y") : List.of("lon", "lat"));
  }

  private ColumnHeader headerOf(List<String> axes) {
    return ColumnHeader.of(
        source, Stream.concat(axes.stream(), properties.stream()).toList(), options.columns());
  }

  @Override
  public Optional<String> referenceSystem() {
    return referenceSystem;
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
    } else if (isFeatureOrGeometry(outer)) {
      throw refusal(
          "line %s is a feature or a geometry, but has 'features', which only a collection may have; rename that member"
              .formatted(outerLine));
    }
  }

  /// A feature needs no geometry if its coordinates are properties.
  private static boolean isFeatureOrGeometry(JsonNode object) {
    String type = object.path("type").asString("");
    return type.equals("Feature")
        || (!type.equals("FeatureCollection")
            && Stream.of("geometry", "geometries", "coordinates").anyMatch(object::hasNonNull));
  }

  private void readMember(String name) {
    if (json.nextToken() == JsonToken.START_ARRAY && name.equals("features")) {
      hasFeatures = true;
      return;
    }
    JsonNode value = JSON.readTree(json);
    outer.set(name, value);
    if (name.equals("crs")) {
      checkSystem(value);
    }
  }

  /// GeoJSON from before RFC 7946 may declare any reference system, in any of its objects.
  private void checkSystem(JsonNode crs) {
    if (crs.isMissingNode() || crs.isNull()) {
      return;
    }
    String system = crs.path("properties").path("name").asString("");
    if (referenceSystem.equals(Optional.of(system))) {
      return;
    }
    if (header.space() != Space.GEO && referenceSystem.isPresent()) {
      ReferenceSystemCheck.requireSame(source, system, "an earlier object", referenceSystem.get());
    }
    referenceSystem = Optional.of(system);
    if (!ReferenceSystemCheck.isInDegrees(system) && options.columns().space().isEmpty()) {
      throw refusal(
          "its reference system %s is not known to be in degrees; give --columns lon=x,lat=y or x=x,y=y"
              .formatted(quote(system)));
    }
  }

  private void add(JsonNode feature, long line, ParsedRows rows) {
    JsonNode geometry = feature.has("geometry") ? feature.path("geometry") : feature;
    if (readsProperties(feature, line)) {
      addPosition(feature.path("properties"), feature, line, rows);
      return;
    }
    checkSystem(feature.path("crs"));
    checkSystem(geometry.path("crs"));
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

  private boolean readsProperties(JsonNode feature, long line) {
    boolean hasAxis =
        !namedAxes.isEmpty() && namedAxes.stream().anyMatch(feature.path("properties")::has);
    if (!hasSeenFeature && axesAreProperties && !hasAxis) {
      axesAreProperties = false;
      header = geometryHeader();
    }
    hasSeenFeature = true;
    if (hasAxis && !axesAreProperties) {
      throw refusal(
          "line %s has the properties %s, but the first feature has not; give them to every feature, or read the geometry with --columns lon=x,lat=y"
              .formatted(line, quote(String.join(",", namedAxes))));
    }
    return axesAreProperties;
  }

  private void addPosition(JsonNode position, JsonNode feature, long line, ParsedRows rows) {
    var slots = new double[header.names().size()];
    for (int column = 0; column < slots.length; column++) {
      JsonNode value =
          column < 2 && !axesAreProperties
              ? position.path(column)
              : feature.path("properties").path(nameOf(column));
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

  private String nameOf(int column) {
    int axes = header.space().axes();
    return column < axes ? namedAxes.get(column) : properties.get(column - axes);
  }

  private RowText textOf(JsonNode position, JsonNode feature) {
    var names = new ArrayList<String>();
    var values = new ArrayList<String>();
    if (!axesAreProperties) {
      names.addAll(header.names().subList(0, 2));
      values.addAll(List.of(position.path(0).toString(), position.path(1).toString()));
    }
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
