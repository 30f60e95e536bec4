package depot.store;

import depot.geometry.Days;
import depot.geometry.Polygon;
import depot.query.PolygonCodec;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;

/// The removals that a sealed shard 0 has applied, and that may not have reached every leaf. Any
/// node can go on with them. Big-endian:
///
/// ```
/// walks = expiry:4 (0 | 1 id:16 polygons)                     see PolygonCodec
/// ```
///
/// @param expiry its month, or [Days#NONE]
public record UnfinishedWalks(Optional<Erasure> erasure, int expiry) {
  public static final UnfinishedWalks NONE = new UnfinishedWalks(Optional.empty(), Days.NONE);

  public record Erasure(Digest id, List<Polygon> polygons) {}

  UnfinishedWalks withErasure(Digest id, List<Polygon> polygons) {
    return new UnfinishedWalks(Optional.of(new Erasure(id, polygons)), expiry);
  }

  UnfinishedWalks withExpiry(int before) {
    return new UnfinishedWalks(erasure, before);
  }

  /// Once these have reached every leaf. Later ones stay.
  UnfinishedWalks without(Optional<Digest> erased, int expiredBefore) {
    return new UnfinishedWalks(
        erasure.filter(it -> !erased.equals(Optional.of(it.id()))),
        expiry <= expiredBefore ? Days.NONE : expiry);
  }

  public byte[] encode() {
    int size = erasure.map(it -> Digest.BYTES + PolygonCodec.size(it.polygons())).orElse(0);
    var encoded = new byte[Integer.BYTES + 1 + size];
    ByteBuffer bytes = ByteBuffer.wrap(encoded).putInt(expiry).put((byte) (size > 0 ? 1 : 0));
    erasure.ifPresent(it -> {
      it.id().write(bytes);
      PolygonCodec.put(bytes, it.polygons());
    });
    return encoded;
  }

  public static UnfinishedWalks read(ByteBuffer bytes) {
    int expiry = bytes.getInt();
    return new UnfinishedWalks(
        bytes.get() == 0
            ? Optional.empty()
            : Optional.of(new Erasure(Digest.read(bytes), PolygonCodec.read(bytes))),
        expiry);
  }
}
