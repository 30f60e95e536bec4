package depot.query;

import depot.geometry.Points;
import depot.geometry.Polygon;
import depot.geometry.Space;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/// The bytes of a list of polygons, in the buffer's byte order.
///
/// ```
/// polygons = count:4 (rings:4 (bytes:4 (x:8 y:8)*)*)*
/// ```
public final class PolygonCodec {
  private PolygonCodec() {}

  public static int size(List<Polygon> polygons) {
    return 4 + polygons.stream().mapToInt(p -> 4 + 4 * p.rings().size() + 16 * p.vertices()).sum();
  }

  public static void put(ByteBuffer bytes, List<Polygon> polygons) {
    bytes.putInt(polygons.size());
    for (Polygon polygon : polygons) {
      bytes.putInt(polygon.rings().size());
      for (Points ring : polygon.rings()) {
        bytes.putInt(16 * ring.size());
        Arrays.stream(ring.coordinates()).forEach(bytes::putDouble);
      }
    }
  }

  public static List<Polygon> read(ByteBuffer bytes) {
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
