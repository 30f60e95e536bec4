package depot.formats;

import static depot.formats.BadInputException.quote;

import java.util.Locale;
import java.util.regex.Pattern;
import tools.jackson.databind.JsonNode;

/// Spells the names of reference systems in one way, such as `EPSG:32632`. The empty name stands
/// for a system that is not declared.
public final class SystemNames {
  /// Longitude and latitude on WGS 84. Geometries put x first, whatever order EPSG prescribes.
  public static final String WGS84 = "EPSG:4326";

  private static final Pattern PREFIX =
      Pattern.compile(
          "^(?:URN:(?:X-)?OGC:DEF:CRS:(\\w+):(?:[^:]*:)?|HTTPS?://WWW\\.OPENGIS\\.NET/DEF/CRS/(\\w+)/[^/]*/)");
  private static final Pattern CODE = Pattern.compile("\\w+:\\w+");

  /// CRS84h and EPSG:4979 add a height.
  private static final Pattern OF_WGS84 = Pattern.compile("(OGC:)?CRS:?84H?|EPSG:4979");

  private SystemNames() {}

  /// Understands OGC's URNs and URLs, and Parquet's `srid:4326`.
  public static String canonical(String name) {
    String code =
        PREFIX
            .matcher(name.strip().toUpperCase(Locale.ROOT))
            .replaceFirst("$1$2:")
            .replace("SRID:", "EPSG:");

    if (OF_WGS84.matcher(code).matches()) {
      return WGS84;
    }
    return CODE.matcher(code).matches() ? code : name;
  }

  /// Databases number their systems as EPSG does, and an unknown one 0 or -1.
  static String ofSrid(int srid) {
    return srid <= 0 ? "" : "EPSG:" + srid;
  }

  /// GeoJSON from before RFC 7946 may declare a system in any of its objects.
  ///
  /// @param inherited that of the object around it
  public static String ofGeoJson(JsonNode object, String inherited) {
    JsonNode crs = object.path("crs");
    if (crs.isMissingNode() || crs.isNull()) {
      return inherited;
    }
    JsonNode properties = crs.path("properties");
    if (properties.path("code").isValueNode()) {
      return canonical(crs.path("type").asString("") + ":" + properties.path("code").asString(""));
    }
    JsonNode name = crs.isString() ? crs : properties.path("name");
    return name.isString() ? canonical(name.asString()) : crs.toString();
  }

  /// Equal numbers are different places in two systems, such as two UTM zones.
  public static void requireSame(String source, String system, String other, String expected) {
    if (!system.equals(expected)) {
      throw new BadInputException(
          source,
          0,
          "its reference system is %s, but that of %s is %s; reproject them to one"
              .formatted(quote(system), other, quote(expected)),
          BadInputException.Fault.DOUBT);
    }
  }
}
