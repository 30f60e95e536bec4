package depot.query;

import depot.audit.DropLookup;
import depot.geometry.Points;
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
  public byte[] encode() {
    return QueryCodec.encode(this);
  }
}
