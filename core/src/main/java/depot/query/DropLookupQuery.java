package depot.query;

import depot.audit.DropLookup;
import depot.geometry.Points;
import depot.geometry.Space;
import java.nio.ByteBuffer;
import java.util.BitSet;

/// Asks which of some points are drops.
public record DropLookupQuery(Points points) implements BooleanQuery {

  @Override
  public int bitCount() {
    return points.size();
  }

  @Override
  public BitSet answer(PartitionSnapshot snapshot) {
    return DropLookup.of(points, snapshot.segments());
  }

  @Override
  public QueryType type() {
    return QueryType.DROP_LOOKUP;
  }

  /// `points`
  @Override
  public byte[] encode() {
    return QueryFields.endWith(type().header(points.space(), QueryFields.size(points)), points);
  }

  static DropLookupQuery decode(ByteBuffer bytes, Space space) {
    return new DropLookupQuery(QueryFields.points(bytes, space, bytes.remaining()));
  }
}
