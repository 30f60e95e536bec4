package depot.store;

import depot.geometry.Polygon;
import depot.query.PolygonCodec;
import java.nio.ByteBuffer;
import java.util.List;

/// A version that took drops away: the *retraction* of a batch, or the *erasure* of an area.
///
/// It has a [SortedRun] of its own, which is *pending* until a [RunMerge] joins it with every run
/// that it takes drops from. A retraction's run holds the drops to subtract; an erasure's is empty.
///
/// @param since it takes no drop of the versions up to this one
/// @param drops how many it took
/// @param erased the polygons of an erasure; none for a retraction
record Removal(long version, long since, long drops, List<Polygon> erased) {
  Removal {
    if (since < 0 || version <= since + 1 || drops < 1) {
      throw new IllegalArgumentException(
          "version %s cannot remove %s drops saved after version %s"
              .formatted(version, drops, since));
    }
    erased = List.copyOf(erased);
  }

  static Removal read(ByteBuffer bytes) {
    return new Removal(bytes.getLong(), bytes.getLong(), bytes.getLong(), PolygonCodec.read(bytes));
  }

  int bytes() {
    return 3 * Long.BYTES + PolygonCodec.size(erased);
  }

  void write(ByteBuffer bytes) {
    PolygonCodec.put(bytes.putLong(version).putLong(since).putLong(drops), erased);
  }
}
