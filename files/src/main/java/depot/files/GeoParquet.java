package depot.files;

import static depot.formats.BadInputException.quote;
import static java.nio.charset.StandardCharsets.UTF_8;

import depot.formats.BadInputException;
import depot.formats.JsonValue;
import depot.formats.RowRules;
import depot.formats.SystemNames;
import dev.hardwood.metadata.LogicalType;
import dev.hardwood.reader.ParquetFileReader;
import dev.hardwood.schema.ColumnSchema;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/// A geometry column, as a file's `geo` metadata or else Parquet's own geometry types declare it.
/// Either way x is the longitude, whatever order the CRS prescribes.
///
/// @param system as [SystemNames] spells it; empty if the file leaves it to the default
/// @param unknown whether the file says that it does not know the system
/// @param angular whether its positions are angles, and so on no plane
record GeoParquet(String name, String system, boolean unknown, boolean angular) {
  private static final String METADATA_KEY_PREFIX = "projjson:";

  static boolean isGeometry(ColumnSchema column) {
    return column.logicalType() instanceof LogicalType.GeometryType
        || column.logicalType() instanceof LogicalType.GeographyType;
  }

  /// The file's main geometry.
  static Optional<GeoParquet> primary(ParquetFileReader file) {
    JsonNode geo = metadata(file, "geo");
    String primary = geo.path("primary_column").asString("");
    return file.getFileSchema().getColumns().stream()
        .filter(column -> geo.isEmpty() ? isGeometry(column) : topName(column).equals(primary))
        .findFirst()
        .flatMap(column -> of(file, column));
  }

  /// Empty unless the column's type, or the file's metadata, calls it a geometry.
  static Optional<GeoParquet> of(ParquetFileReader file, ColumnSchema column) {
    JsonNode declared = metadata(file, "geo").path("columns").path(topName(column));
    if (declared.isMissingNode() && !isGeometry(column)) {
      return Optional.empty();
    }
    String name = isGeometry(column) ? ParquetField.pathOf(column) : topName(column);
    JsonNode crs = declared.path("crs");
    return Optional.of(
        crs.isObject()
            ? ofProjJson(name, crs)
            : crs.isNull()
                ? new GeoParquet(name, "", true, false)
                : ofText(file, name, crs.isString() ? crs.asString() : crsOfType(column)));
  }

  /// The [ParquetField] of each axis.
  ///
  /// @throws BadInputException if nothing says what its coordinates mean
  SortedMap<String, String> columns(String source, RowRules rules) {
    if (unknown) {
      throw new BadInputException(
          source,
          "the geometry %s is not known to be in degrees or projected; give --columns lon=NAME.x,lat=NAME.y or x=NAME.x,y=NAME.y"
              .formatted(quote(name)));
    }
    boolean plane = !angular && rules.planar().getAsBoolean();
    return new TreeMap<>(
        Map.of(plane ? "x" : "lon", name + ".x", plane ? "y" : "lat", name + ".y"));
  }

  private static @Nullable String crsOfType(ColumnSchema column) {
    return switch (column.logicalType()) {
      case LogicalType.GeometryType type -> type.crs();
      case LogicalType.GeographyType type -> type.crs();
      case null, default -> null;
    };
  }

  private static GeoParquet ofText(ParquetFileReader file, String name, @Nullable String crs) {
    if (crs == null || crs.isEmpty()) {
      return new GeoParquet(name, "", false, true);
    } else if (crs.startsWith("{")) {
      return ofProjJson(name, JsonValue.parse(crs.getBytes(UTF_8)).node());
    } else if (crs.startsWith(METADATA_KEY_PREFIX)) {
      return ofProjJson(name, metadata(file, crs.substring(METADATA_KEY_PREFIX.length())));
    }
    String system = SystemNames.canonical(crs);
    return new GeoParquet(
        name, system, system.equals("EPSG:0"), EpsgCatalog.INSTANCE.isGeographic(system));
  }

  private static GeoParquet ofProjJson(String name, JsonNode crs) {
    String type = crs.path("type").asString("");
    if (type.equals("BoundCRS")) {
      return ofProjJson(name, crs.required("source_crs"));
    } else if (type.equals("CompoundCRS")) {
      // The parts have no codes if the whole has one.
      JsonNode horizontal = crs.required("components").required(0);
      return idOf(horizontal).has("code") || !idOf(crs).has("code")
          ? ofProjJson(name, horizontal)
          : ofProjJson(name, horizontal, idOf(crs));
    }
    return ofProjJson(name, crs, idOf(crs));
  }

  private static JsonNode idOf(JsonNode crs) {
    return crs.has("ids") ? crs.path("ids").path(0) : crs.path("id");
  }

  private static GeoParquet ofProjJson(String name, JsonNode crs, JsonNode id) {
    String type = crs.path("type").asString("");
    String system =
        id.has("code")
            ? SystemNames.canonical(
                id.path("authority").asString("") + ":" + id.path("code").asString(""))
            : "%s (no code; %08x)"
                .formatted(crs.path("name").asString(""), crs.toString().hashCode());
    boolean angular = type.equals("GeographicCRS");
    boolean lonLat = angular && EpsgCatalog.INSTANCE.find(system).isEmpty() && isModernLonLat(crs);
    return new GeoParquet(name, lonLat ? SystemNames.WGS84 : system, type.isEmpty(), angular);
  }

  /// For a system that has no code, or a newer one than the list: whether it is in degrees from
  /// Greenwich, on the ellipsoid that WGS 84 shares with the datums of the satellite age.
  private static boolean isModernLonLat(JsonNode crs) {
    JsonNode unit = crs.at("/coordinate_system/axis/0/unit");
    JsonNode datum = crs.has("datum") ? crs.path("datum") : crs.path("datum_ensemble");
    return (unit.isMissingNode() || unit.asString("").equals("degree"))
        && datum.at("/prime_meridian/name").asString("Greenwich").equals("Greenwich")
        && datum.at("/ellipsoid/semi_major_axis").asDouble(6_378_137) == 6_378_137;
  }

  private static String topName(ColumnSchema column) {
    return column.fieldPath().elements().getFirst();
  }

  static JsonNode metadata(ParquetFileReader file, String key) {
    String json = file.getFileMetaData().keyValueMetadata().getOrDefault(key, "{}");
    return JsonValue.parse(json.getBytes(UTF_8)).node();
  }
}
