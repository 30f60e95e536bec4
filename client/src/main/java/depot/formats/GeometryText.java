package depot.formats;

import static depot.formats.GeometryValue.NonPoint.MALFORMED;
import static java.nio.charset.StandardCharsets.UTF_8;

import depot.formats.GeometryValue.NonPoint;
import java.util.HexFormat;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tools.jackson.databind.JsonNode;

/// A point in one field of CSV, as GIS tools and databases write it: WKT, PostGIS's EWKT, either
/// kind of WKB in hexadecimal, GeoJSON, or R's `c(10, 60)`.
final class GeometryText {
  private static final String NUMBER = "([-+]?[\\d.]++(?:[eE][-+]?\\d++)?)";
  private static final int MIN_MULTIPOINT_HEX_DIGITS = 60;
  private static final String SRID = "(?:SRID=(-?\\d{1,9});\\s*+)?";

  /// A multipoint of one point is how a shapefile's points often come out.
  private static final Pattern WKT_POINT =
      Pattern.compile(
          SRID
              + "(?:MULTI)?POINT\\s*+(ZM|Z|M)?\\s*+\\(\\s*+\\(?\\s*+%1$s\\s++%1$s(?:\\s++%1$s)?(?:\\s++%1$s)?\\s*+\\)\\s*+\\)?"
                  .formatted(NUMBER),
          Pattern.CASE_INSENSITIVE);

  private static final Pattern WKT_OTHER =
      Pattern.compile(
          SRID
              + "(MULTIPOINT|(?:MULTI)?(?:LINESTRING|POLYGON)|GEOMETRYCOLLECTION|POINT(?=[ZM\\s]*+EMPTY))[ZM\\s]*+(?:\\(|EMPTY)",
          Pattern.CASE_INSENSITIVE);
  private static final Pattern HEX_WKB = Pattern.compile("(?:\\\\x|0x)?(0[01]\\p{XDigit}{40,}+)");
  private static final Pattern PAIR =
      Pattern.compile("(c?)[(\\[]?\\s*+%1$s\\s*+,\\s*+%1$s\\s*+[)\\]]?".formatted(NUMBER));

  private GeometryText() {}

  /// @param anyPair whether to take a bare pair such as `(10, 60)`, with x first. PostgreSQL writes
  ///   the longitude first and Socrata the latitude, so only the user can say which it is
  static GeometryValue parse(String field, boolean anyPair) {
    String text = field.strip();
    Matcher point = WKT_POINT.matcher(text);
    if (point.matches()) {
      boolean hasZ = point.group(5) != null && !"M".equalsIgnoreCase(point.group(2));
      return new GeometryValue.Point(
          number(point.group(3)),
          number(point.group(4)),
          hasZ ? number(point.group(5)) : Double.NaN,
          SystemNames.ofSrid(point.group(1) == null ? 0 : Integer.parseInt(point.group(1))));
    }
    Matcher hex = HEX_WKB.matcher(text);
    if (hex.matches() && hex.group(1).length() % 2 == 0) {
      return Wkb.parse(HexFormat.of().parseHex(hex.group(1)));
    }
    Matcher pair = PAIR.matcher(text);
    if (pair.matches() && (anyPair || !pair.group(1).isEmpty())) {
      return new GeometryValue.Point(number(pair.group(2)), number(pair.group(3)), Double.NaN, "");
    }
    Matcher other = WKT_OTHER.matcher(text);
    if (other.lookingAt()) {
      String kind = other.group(2).toLowerCase(Locale.ROOT);
      return new NonPoint(kind.equals("point") ? "empty" : "a " + kind);
    }
    return text.startsWith("{") ? ofGeoJson(text) : MALFORMED;
  }

  /// See [Wkb#isMultipoint].
  static boolean isWkbMultipoint(String field) {
    Matcher hex = HEX_WKB.matcher(field.strip());
    return field.length() >= MIN_MULTIPOINT_HEX_DIGITS
        && hex.matches()
        && hex.group(1).length() % 2 == 0
        && Wkb.isMultipoint(HexFormat.of().parseHex(hex.group(1)));
  }

  /// Whether it is two numbers that do not say which is the latitude.
  static boolean isBarePair(String field) {
    return field.contains(".") && PAIR.matcher(field.strip()).matches();
  }

  private static GeometryValue ofGeoJson(String text) {
    JsonNode geometry;
    try {
      geometry = JsonValue.parse(text.getBytes(UTF_8)).node();
    } catch (IllegalArgumentException _) {
      return MALFORMED;
    }
    JsonNode at = geometry.path("coordinates");
    if (!geometry.path("type").asString("").equals("Point")) {
      return at.path(0).isArray() ? new NonPoint("a shape") : MALFORMED;
    }
    return new GeometryValue.Point(
        number(at.path(0).toString()),
        number(at.path(1).toString()),
        at.size() > 2 ? number(at.path(2).toString()) : Double.NaN,
        SystemNames.ofGeoJson(geometry, ""));
  }

  private static double number(String text) {
    return CsvRowParser.parseDecimal(text.toCharArray(), 0, text.length());
  }
}
