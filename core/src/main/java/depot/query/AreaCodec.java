package depot.query;

import depot.geometry.Space;
import depot.spatial.Area;
import java.nio.ByteBuffer;

/// The part of the [QueryCodec] that carries an [AreaQuery].
///
/// ```
/// area     = within exclude query
///   within, exclude = see PolygonCodec
/// ```
@SuppressWarnings("ByteBufferBackingArray") // The buffer was allocated for this.
final class AreaCodec {
  private AreaCodec() {}

  static byte[] encode(AreaQuery<?> query) {
    Area area = query.area();
    byte[] inner = query.inner().encode();
    int length =
        PolygonCodec.size(area.within()) + PolygonCodec.size(area.exclude()) + inner.length;
    ByteBuffer bytes = QueryCodec.header(QueryCodec.AREA, area.space(), length);
    PolygonCodec.put(bytes, area.within());
    PolygonCodec.put(bytes, area.exclude());
    return bytes.put(inner).array();
  }

  static AreaQuery<?> decode(ByteBuffer bytes, Space space) {
    var area = new Area(space, PolygonCodec.read(bytes), PolygonCodec.read(bytes));
    int at = bytes.position();
    if (bytes.remaining() > 2
        && (bytes.get(at + 1) == QueryCodec.AREA || bytes.get(at + 2) != space.ordinal())) {
      throw new IllegalArgumentException(
          "not the bytes of a query: an area holds another, or another space");
    }
    return new AreaQuery<>(area, QueryCodec.decode(bytes));
  }
}
