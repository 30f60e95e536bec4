package depot.files;

import static depot.formats.BadInputException.quote;

import depot.formats.BadInputException;
import depot.formats.ColumnHeader;
import depot.formats.ColumnMapping;
import depot.formats.CsvRowParser;
import depot.formats.GeometryValue;
import depot.formats.JsonValue;
import depot.formats.ParsedRows;
import depot.formats.PositionResolver;
import depot.formats.Reprojection;
import depot.formats.RowText;
import depot.formats.SystemNames;
import depot.geometry.Days;
import depot.geometry.Space;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.json.JsonReadFeature;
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
      JsonMapper.builder()
          .enable(JsonReadFeature.ALLOW_RS_CONTROL_CHAR)
          .disable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .build();

  private final TextInput text;
  private final Options options;
  private final String source;
  private final List<String> properties;

  /// The coordinates' columns, if they may be properties; otherwise empty.
  private final List<String> namedAxes;

  private final JsonParser json;
  private final Map<String, Integer> axisByProperty = new HashMap<>();

  /// The members so far of the outermost object that is being read, except for its features.
  private ObjectNode outer = JSON.createObjectNode();

  private volatile ColumnHeader header;

  private @Nullable PositionResolver positions;
  private boolean axesAreProperties;
  private boolean hasSeenFeature;

  /// The properties that a feature may lack, and that none has had yet.
  private final Set<String> unseen = new TreeSet<>();

  private long outerLine;
  private String outerSystem = "";
  private boolean hasFeatures;
  private long nextChunkNumber;
  private boolean finished;

  GeoJsonChunkReader(String source, TextInput text, Options options) {
    this.text = text;
    this.options = options;
    ColumnMapping columns = options.columns();
    properties =
        Stream.of(columns.partition(), columns.count(), columns.weight(), columns.dates().column())
            .flatMap(Optional::stream)
            .toList();
    this.source = source;
    columns.weight().ifPresent(unseen::add);
    columns.dates().column().ifPresent(unseen::add);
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
  public ColumnHeader header() {
    return header;
  }

  @Override
  public synchronized Optional<RawChunk> next(byte[] unused) throws IOException {
    if (finished) {
      return Optional.empty();
    }
    var rows = new ParsedRows(header, CHUNK_FEATURES, options.rules().keepRejects());
    positions = null;
    axisByProperty.clear();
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
    if (rows.rowCount() > 0 && !unseen.isEmpty()) {
      close();
      throw refusal(
          "none of its first %,d points has the property %s"
              .formatted(rows.rowCount(), quote(unseen.iterator().next())));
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
        add(JSON.readTree(json), outerSystem, line, rows);
      }
    } else if (token == JsonToken.START_OBJECT) {
      outer = JSON.createObjectNode();
      outerLine = line;
      outerSystem = "";
      hasFeatures = false;
    } else if (token == JsonToken.PROPERTY_NAME) {
      readMember(json.currentName(), rows);
    } else if (token != JsonToken.END_OBJECT) {
      throw refusal("line %s does not begin a GeoJSON object".formatted(line));
    } else if (!hasFeatures) {
      add(outer, "", outerLine, rows);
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

  private void readMember(String name, ParsedRows rows) {
    if (json.nextToken() == JsonToken.START_ARRAY && name.equals("features")) {
      hasFeatures = true;
      return;
    }
    JsonNode value = JSON.readTree(json);
    outer.set(name, value);
    if (name.equals("crs")) {
      outerSystem = SystemNames.ofGeoJson(outer, "");
      if (hasFeatures && !axesAreProperties) {
        acceptLateSystem(outerSystem, rows);
      }
    }
  }

  /// The features before it have been read as if there were none.
  private void acceptLateSystem(String system, ParsedRows rows) {
    if (header.space() != Space.GEO) {
      positions(rows).resolve(system, new double[2]);
    } else if (!system.isEmpty()
        && !options.rules().literal()
        && !options.rules().systems().find(system).equals(Optional.of(Reprojection.NONE))) {
      throw new BadInputException(
          source,
          0,
          "its reference system %s is declared after its features; put 'crs' before them, as GeoPandas' to_file does, or convert the file, as with 'ogr2ogr -t_srs EPSG:4326'"
              .formatted(quote(system)),
          BadInputException.Fault.DOUBT);
    }
  }

  /// Before a position that is out of range ends the reading: a `crs` after the features is then
  /// the true cause.
  private void refuseIfSystemFollows(ParsedRows rows) {
    if (options.rules().keepRejects() || axesAreProperties || !json.streamReadContext().inArray()) {
      return;
    }
    try {
      while (json.streamReadContext().inArray() && json.nextToken() != null) {
        json.skipChildren();
      }
      while (json.nextToken() == JsonToken.PROPERTY_NAME) {
        readMember(json.currentName(), rows);
      }
    } catch (JacksonException _) {
      // The position is the first fault.
    }
  }

  private PositionResolver positions(ParsedRows rows) {
    if (positions == null) {
      positions = new PositionResolver(header, options.rules(), rows, "");
    }
    return positions;
  }

  /// @param inherited the reference system of its collection
  private void add(JsonNode feature, String inherited, long line, ParsedRows rows) {

    JsonNode geometry = feature.has("geometry") ? feature.path("geometry") : feature;
    if (readsProperties(feature, line)) {
      addPosition(feature.path("properties"), feature, "", line, rows);
      return;
    }
    String system = SystemNames.ofGeoJson(geometry, SystemNames.ofGeoJson(feature, inherited));
    JsonNode coordinates = geometry.path("coordinates");
    String type = geometry.path("type").asString("null");
    if (type.equals("Point")) {
      addPosition(coordinates, feature, system, line, rows);
      if (!header.namedByUser() && !options.rules().literal()) {
        requireAgreement(feature.path("properties"), coordinates, system, line, rows);
      }
    } else if (type.equals("MultiPoint")
        && coordinates.size() > 1
        && quantityOf(feature).isPresent()) {
      rows.reject(
          line,
          "its %s points have one %s, which may be that of each or of all; make each a feature"
              .formatted(coordinates.size(), quantityOf(feature).get()),
          feature.toString());
    } else if (type.equals("MultiPoint") && coordinates.isArray()) {
      coordinates.forEach(position -> addPosition(position, feature, system, line, rows));
      if (coordinates.size() == 1 && !header.namedByUser() && options.rules().current()) {
        requireAgreement(feature.path("properties"), coordinates.path(0), system, line, rows);
      }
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

  private void requireAgreement(
      JsonNode properties, JsonNode position, String system, long line, ParsedRows rows) {
    double[] columns = {Double.NaN, Double.NaN};
    properties.forEachEntry((name, value) -> {
      int axis =
          axisByProperty.computeIfAbsent(
              name, _ -> Space.GEO.axisNames().indexOf(ColumnHeader.canonicalName(name)));
      if (axis >= 0) {
        columns[axis] = number(value);
      }
    });
    if (header.allows(0, columns[0]) && header.allows(1, columns[1])) {
      var point =
          new GeometryValue.Point(
              number(position.path(0)), number(position.path(1)), Double.NaN, system);
      Optional<BadInputException> conflict = positions(rows).disagreement(line, columns, point);
      if (conflict.isPresent()) {
        throw conflict.get();
      }
    }
  }

  private void addPosition(
      JsonNode position, JsonNode feature, String system, long line, ParsedRows rows) {
    var slots = new double[header.names().size()];
    for (int column = 0; column < slots.length; column++) {
      int slot = header.slotByColumn()[column];
      JsonNode value = valueOf(column, position, feature);
      if (slot >= header.space().axes() && !value.isMissingNode()) {
        unseen.remove(nameOf(column));
      }
      Optional<String> ambiguity =
          value.isString() ? header.ambiguityOfText(slot, value.asString()) : Optional.empty();
      if (ambiguity.isPresent()) {
        rows.reject(line, ambiguity.get(), feature.toString());
        return;
      } else if (slot == header.dateSlot()) {
        slots[slot] =
            value.isMissingNode() || value.isNull()
                ? Days.NONE
                : header.parseDay(written(value), line);
      } else {
        slots[slot] = slot == header.weightSlot() ? weight(value) : number(value);
      }
    }
    positions(rows).resolve(system, slots);
    for (int column = 0; column < slots.length; column++) {
      int slot = header.slotByColumn()[column];
      if (!header.allows(slot, slots[slot])) {
        if (slot < header.space().axes() && Double.isFinite(slots[slot]) && system.isEmpty()) {
          refuseIfSystemFollows(rows);
        }
        String written = written(valueOf(column, position, feature));
        rows.reject(line, header.describeError(slot, slots[slot], written), feature.toString());
        return;
      }
    }
    String error = header.errorIn(slots, options.rules());
    if (error != null) {
      rows.reject(line, error, feature.toString());
      return;
    }
    rows.add(slots);
    if (options.keepText()) {
      rows.addText(textOf(position, feature, slots));
    }
  }

  /// What a feature has that its points could share, or each have in full.
  private Optional<String> quantityOf(JsonNode feature) {
    JsonNode values = feature.path("properties");
    if (hasWeight(feature)) {
      return Optional.of("weight");
    } else if (!options.rules().current()) {
      return Optional.empty();
    } else if (options
        .columns()
        .count()
        .filter(name -> number(values.path(name)) > 0)
        .isPresent()) {
      return Optional.of("count");
    }
    return values.propertyNames().stream()
        .filter(name ->
            options.keepText() && name.equalsIgnoreCase("capacity") && values.hasNonNull(name))
        .findAny();
  }

  private boolean hasWeight(JsonNode feature) {
    Optional<String> given =
        options
            .columns()
            .weight()
            .filter(
                name -> weight(feature.path("properties").path(name)) != ColumnHeader.NO_WEIGHT);
    given.ifPresent(unseen::remove);
    return given.isPresent();
  }

  private static double weight(JsonNode value) {
    return value.isMissingNode() || value.isNull() || written(value).isBlank()
        ? ColumnHeader.NO_WEIGHT
        : number(value);
  }

  private JsonNode valueOf(int column, JsonNode position, JsonNode feature) {
    return column < 2 && !axesAreProperties
        ? position.path(column)
        : feature.path("properties").path(nameOf(column));
  }

  private static String written(JsonNode value) {
    return value.isValueNode() ? value.asString("null") : value.toString();
  }

  private static double number(JsonNode value) {
    String text = written(value);
    return CsvRowParser.parseDecimal(text.toCharArray(), 0, text.length());
  }

  private String nameOf(int column) {
    int axes = header.space().axes();
    return column < axes ? namedAxes.get(column) : properties.get(column - axes);
  }

  private RowText textOf(JsonNode position, JsonNode feature, double[] slots) {
    var names = new ArrayList<String>();
    var values = new ArrayList<Object>();
    if (!axesAreProperties) {
      names.addAll(header.names().subList(0, 2));
      for (int column = 0; column < 2; column++) {
        double used = slots[header.slotByColumn()[column]];
        JsonNode given = position.path(column);
        values.add(used == number(given) ? given.toString() : Double.toString(used));
      }
    }
    boolean hasFeatureId = feature.has("id") && !feature.path("properties").has("id");
    if (hasFeatureId) {
      names.add("id");
      values.add(JsonValue.asField(feature.get("id")));
    }
    feature
        .path("properties")
        .forEachEntry((name, value) -> {
          names.add(name);
          values.add(value);
        });
    return RowText.ofFeature(
        RowText.distinctNames(names),
        new RowValues(values.toArray()),
        header.coordinateNames(),
        hasFeatureId);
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
