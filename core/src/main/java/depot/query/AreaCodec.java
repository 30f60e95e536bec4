package depot.query;

import depot.geometry.Points;
import depot.geometry.Polygon;
import depot.geometry.Space;
import depot.spatial.Area;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/// The part of the [QueryCodec] that carries an [AreaQuery].
///
/// ```
/// area     = within exclude query
///   within, exclude = count:4 (rings:4 (bytes:4 points)*)*
/// ```
@SuppressWarnings("ByteBufferBackingArray") // The buffer was allocated for this.
final class AreaCodec {
  private AreaCodec() {}

  static byte[] encode(AreaQuery<?> query) {
    Area area = query.area();
    byte[] inner = query.inner().encode();
    int length = size(area.within()) + size(area.exclude()) + inner.length;
    ByteBuffer bytes = QueryCodec.header(QueryCodec.AREA, area.space(), length);
    put(bytes, area.within());
    put(bytes, area.exclude());
    return bytes.put(inner).array();
  }

  static AreaQuery<?> decode(ByteBuffer bytes, Space space) {
    var area = new Area(space, polygons(bytes), polygons(bytes));
    int at = bytes.position();
    if (bytes.remaining() > 2
        && (bytes.get(at + 1) == QueryCodec.AREA || bytes.get(at + 2) != space.ordinal())) {
      throw new IllegalArgumentException(
          "not the bytes of a query: an area holds another, or another space");
    }
    return new AreaQuery<>(area, QueryCodec.decode(bytes));
  }

  private static int size(List<Polygon> polygons) {
    return 4 + polygons.stream().mapToInt(p -> 4 + 4 * p.rings().size() + 16 * p.vertices()).sum();
  }

  private static void put(ByteBuffer bytes, List<Polygon> polygons) {
    bytes.putInt(polygons.size());
    for (Polygon polygon : polygons) {
      bytes.putInt(polygon.rings().size());
      for (Points ring : polygon.rings()) {
        bytes.putInt(16 * ring.size());
        Arrays.stream(ring.coordinates()).forEach(bytes::putDouble);
      }
    }
  }

  private static List<Polygon> polygons(ByteBuffer bytes) {
    var polygons = new ArrayList<Polygon>();
    for (int left = bytes.getInt(); left > 0; left--) {
      var rings = new ArrayList<Points>();
      for (int count = bytes.getInt(); count > 0; count--) {
        int length = Math.clamp(bytes.getInt(), 0, bytes.remaining());
        rings.add(QueryFields.points(bytes, Space.EUCLIDEAN_2, length));
      }
      polygons.add(new Polygon(rings));
    }
    return polygons;
  }
}
