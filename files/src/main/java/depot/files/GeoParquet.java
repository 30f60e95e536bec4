package depot.files;

import static depot.formats.BadInputException.quote;
import static java.nio.charset.StandardCharsets.UTF_8;

import depot.formats.BadInputException;
import depot.formats.JsonValue;
import depot.geometry.Space;
import dev.hardwood.metadata.LogicalType;
import dev.hardwood.reader.ParquetFileReader;
import dev.hardwood.schema.ColumnSchema;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import tools.jackson.databind.JsonNode;

/// Finds a file's main geometry, and whether it is in degrees, from its `geo` metadata or else from
/// Parquet's own geometry types. Either way x is the longitude, whatever order the CRS prescribes.
final class GeoParquet {
  private static final Set<String> IN_DEGREES = Set.of("", "OGC:CRS84", "EPSG:4326", "SRID:4326");

  private GeoParquet() {}

  static boolean isGeometry(ColumnSchema column) {
    return column.logicalType() instanceof LogicalType.GeometryType
        || column.logicalType() instanceof LogicalType.GeographyType;
  }

  /// Whether the column's type, or the file's metadata, calls it a geometry.
  static boolean isDeclared(ParquetFileReader file, ColumnSchema column) {
    return isGeometry(column) || !metadataOf(file, column).isMissingNode();
  }

  /// The id of the system that is declared for a column's geometry, or else its definition.
  static Optional<String> referenceSystem(ParquetFileReader file, ColumnSchema column) {
    JsonNode declared = metadataOf(file, column).path("crs");
    if (declared.isObject()) {
      return Optional.of(nameOf(declared));
    }
    String crs = column.logicalType() instanceof LogicalType.GeometryType type ? type.crs() : null;
    return Optional.ofNullable(crs)
        .filter(it -> !it.isEmpty())
        .map(it -> it.startsWith("{") ? nameOf(JsonValue.parse(it.getBytes(UTF_8)).node()) : it);
  }

  private static String nameOf(JsonNode crs) {
    JsonNode id = crs.path("id");
    return switch (crs.path("type").asString("")) {
      case "BoundCRS" -> nameOf(crs.required("source_crs"));
      case "CompoundCRS" -> nameOf(crs.required("components").required(0));
      default ->
          id.has("code")
              ? id.path("authority").asString("") + ":" + id.path("code").asString("")
              : crs.toString();
    };
  }

  private static JsonNode metadataOf(ParquetFileReader file, ColumnSchema column) {
    String metadata = file.getFileMetaData().keyValueMetadata().getOrDefault("geo", "{}");
    return JsonValue.parse(metadata.getBytes(UTF_8))
        .node()
        .path("columns")
        .path(column.fieldPath().elements().getFirst());
  }

  /// The [ParquetField] of each axis; none if the file has no geometry.
  ///
  /// @throws BadInputException if nothing says what its coordinates mean
  static SortedMap<String, String> columns(String source, ParquetFileReader file) {
    String metadata = file.getFileMetaData().keyValueMetadata().get("geo");
    if (metadata != null) {
      JsonNode geo = JsonValue.parse(metadata.getBytes(UTF_8)).node();
      String name = geo.path("primary_column").asString("");
      return columns(source, name, spaceOf(geo.path("columns").path(name).path("crs")));
    }
    return file.getFileSchema().getColumns().stream()
        .filter(GeoParquet::isGeometry)
        .findFirst()
        .map(column -> columns(source, ParquetField.pathOf(column), spaceOf(column)))
        .orElseGet(TreeMap::new);
  }

  private static SortedMap<String, String> columns(
      String source, String name, Optional<Space> space) {
    if (space.isEmpty()) {
      throw new BadInputException(
          source,
          "the geometry %s is not known to be in degrees or projected; give --columns lon=NAME.x,lat=NAME.y or x=NAME.x,y=NAME.y"
              .formatted(quote(name)));
    }
    boolean geo = space.get() == Space.GEO;
    return new TreeMap<>(Map.of(geo ? "lon" : "x", name + ".x", geo ? "lat" : "y", name + ".y"));
  }

  private static Optional<Space> spaceOf(ColumnSchema column) {
    String crs = column.logicalType() instanceof LogicalType.GeometryType type ? type.crs() : null;
    return crs != null && crs.startsWith("{")
        ? spaceOf(JsonValue.parse(crs.getBytes(UTF_8)).node())
        : Optional.of(Space.GEO)
            .filter(_ -> crs == null || IN_DEGREES.contains(crs.toUpperCase(Locale.ROOT)));
  }

  /// @param crs in PROJJSON; an absent one means longitude and latitude, and a null one is unknown
  private static Optional<Space> spaceOf(JsonNode crs) {
    if (crs.isMissingNode()) {
      return Optional.of(Space.GEO);
    }
    return switch (crs.path("type").asString("")) {
      case "GeographicCRS" -> Optional.of(Space.GEO).filter(_ -> isInDegrees(crs));
      case "ProjectedCRS" -> Optional.of(Space.EUCLIDEAN_2);
      case "BoundCRS" -> spaceOf(crs.required("source_crs"));
      case "CompoundCRS" -> spaceOf(crs.required("components").required(0));
      default -> Optional.empty();
    };
  }

  private static boolean isInDegrees(JsonNode crs) {
    JsonNode unit = crs.path("coordinate_system").path("axis").path(0).path("unit");
    return unit.isMissingNode() || unit.asString("").equals("degree");
  }
}
