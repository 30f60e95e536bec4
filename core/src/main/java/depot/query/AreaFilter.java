package depot.query;

import depot.geometry.Space;
import depot.spatial.Area;
import java.nio.ByteBuffer;

/// Passes the drops in an area.
///
/// ```
/// filter = within exclude      see PolygonCodec for both
/// ```
public record AreaFilter(Area area) implements DropFilter {
  @Override
  public PartitionSnapshot view(PartitionSnapshot all) {
    return all.mapSegments(segment -> segment.clippedTo(area));
  }

  @Override
  public QueryType type() {
    return QueryType.AREA;
  }

  @Override
  public Space space() {
    return area.space();
  }

  @Override
  public int encodedBytes() {
    return PolygonCodec.size(area.within()) + PolygonCodec.size(area.exclude());
  }

  @Override
  public void encode(ByteBuffer bytes) {
    PolygonCodec.put(bytes, area.within());
    PolygonCodec.put(bytes, area.exclude());
  }

  static FilteredQuery<?> decode(ByteBuffer bytes, Space space) {
    var area = new Area(space, PolygonCodec.read(bytes), PolygonCodec.read(bytes));
    return FilteredQuery.decode(new AreaFilter(area), bytes);
  }
}
