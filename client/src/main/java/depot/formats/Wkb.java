package depot.formats;

import static depot.formats.GeometryValue.NonPoint.MALFORMED;
import static java.nio.ByteOrder.BIG_ENDIAN;
import static java.nio.ByteOrder.LITTLE_ENDIAN;

import depot.formats.GeometryValue.NonPoint;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;

/// Points in Well-Known Binary, as ISO and as PostGIS write it.
///
/// ```
/// point = littleEndian:1 type:4 srid:4? x:8 y:8 z:8? m:8?
/// ```
public final class Wkb {
  private static final int POSTGIS_Z = 0x8000_0000;
  private static final int POSTGIS_M = 0x4000_0000;
  private static final int POSTGIS_SRID = 0x2000_0000;
  private static final int PREFIX_BYTES = 5;
  private static final List<String> KINDS =
      List.of(
          "a line", "a polygon", "a multipoint", "a multiline", "a multipolygon", "a collection");

  private Wkb() {}

  /// A multipoint of one point is that point.
  public static GeometryValue parse(byte[] geometry) {
    GeometryValue plain = parsePoint(geometry);
    if (!plain.equals(NonPoint.MULTIPOINT)) {
      return plain;
    }
    var bytes = ByteBuffer.wrap(geometry).order(geometry[0] == 1 ? LITTLE_ENDIAN : BIG_ENDIAN);
    boolean hasSrid = (bytes.getInt(1) & POSTGIS_SRID) != 0;
    int start = PREFIX_BYTES + (hasSrid ? 2 : 1) * Integer.BYTES;
    return geometry.length > start
            && bytes.getInt(start - Integer.BYTES) == 1
            && parsePoint(Arrays.copyOfRange(geometry, start, geometry.length))
                instanceof GeometryValue.Point only
        ? new GeometryValue.Point(
            only.x(),
            only.y(),
            only.z(),
            hasSrid ? SystemNames.ofSrid(bytes.getInt(PREFIX_BYTES)) : only.system())
        : plain;
  }

  /// Before release 0.3, any multipoint in WKB was a bad row.
  static boolean isMultipoint(byte[] geometry) {
    return parsePoint(geometry).equals(NonPoint.MULTIPOINT);
  }

  private static GeometryValue parsePoint(byte[] geometry) {
    if (geometry.length < PREFIX_BYTES || (geometry[0] != 0 && geometry[0] != 1)) {
      return MALFORMED;
    }
    var bytes = ByteBuffer.wrap(geometry).order(geometry[0] == 1 ? LITTLE_ENDIAN : BIG_ENDIAN);
    int type = bytes.getInt(1);
    int code = type & ~(POSTGIS_Z | POSTGIS_M | POSTGIS_SRID);
    int kind = code % 1000;
    if (code >= 4000 || kind != 1) {
      return code < 4000 && kind >= 2 && kind < 2 + KINDS.size()
          ? new NonPoint(KINDS.get(kind - 2))
          : MALFORMED;
    }
    boolean hasZ = (type & POSTGIS_Z) != 0 || code / 1000 % 2 == 1;
    boolean hasM = (type & POSTGIS_M) != 0 || code >= 2000;
    boolean hasSrid = (type & POSTGIS_SRID) != 0;
    int start = PREFIX_BYTES + (hasSrid ? Integer.BYTES : 0);
    if (geometry.length != start + (2 + (hasZ ? 1 : 0) + (hasM ? 1 : 0)) * Double.BYTES) {
      return MALFORMED;
    }
    double x = bytes.getDouble(start);
    double y = bytes.getDouble(start + Double.BYTES);
    if (Double.isNaN(x) && Double.isNaN(y)) {
      return new NonPoint("empty");
    }
    return new GeometryValue.Point(
        x,
        y,
        hasZ ? bytes.getDouble(start + 2 * Double.BYTES) : Double.NaN,
        SystemNames.ofSrid(hasSrid ? bytes.getInt(PREFIX_BYTES) : 0));
  }
}
