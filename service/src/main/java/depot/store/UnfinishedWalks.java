package depot.store;

import depot.geometry.Days;
import depot.geometry.Polygon;
import depot.query.PolygonCodec;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;

/// The removals that a sealed shard 0 has applied, and that may not have reached every leaf. Any
/// node can go on with them. Big-endian:
///
/// ```
/// walks = expiry:4 flags:1 (id:16 polygons)? limit:8? limit:8?      see PolygonCodec
/// ```
///
/// The flags 1, 2 and 4 say whether there are an erasure, its limit and the expiry's. Limits are
/// from format level 8.
///
/// @param expiry its month, or [Days#NONE]. One that has met its limit stays here until a request
///   with a higher one ends it
/// @param expiryLimit the most drops that it may take from all the other shards
public record UnfinishedWalks(Optional<Erasure> erasure, int expiry, long expiryLimit) {
  public static final long NO_LIMIT = Long.MAX_VALUE;

  public static final UnfinishedWalks NONE =
      new UnfinishedWalks(Optional.empty(), Days.NONE, NO_LIMIT);

  private static final int WITH_ERASURE = 1;
  private static final int WITH_ERASURE_LIMIT = 2;
  private static final int WITH_EXPIRY_LIMIT = 4;

  /// @param limit the most drops that it may take from all the other shards
  public record Erasure(Digest id, List<Polygon> polygons, long limit) {}

  /// What is left of a limit once some drops have been taken.
  public static long leftOf(long limit, long taken) {
    return limit == NO_LIMIT ? NO_LIMIT : Math.max(0, limit - taken);
  }

  UnfinishedWalks withErasure(Erasure begun) {
    return new UnfinishedWalks(Optional.of(begun), expiry, expiryLimit);
  }

  UnfinishedWalks withExpiry(int before, long limit) {
    return new UnfinishedWalks(erasure, before, limit);
  }

  /// Once these have reached every leaf. Later ones stay.
  UnfinishedWalks without(Optional<Digest> erased, int expiredBefore) {
    Optional<Erasure> left = erasure.filter(it -> !erased.equals(Optional.of(it.id())));
    return expiry <= expiredBefore
        ? new UnfinishedWalks(left, Days.NONE, NO_LIMIT)
        : new UnfinishedWalks(left, expiry, expiryLimit);
  }

  boolean hasLimit() {
    return erasureLimit() != NO_LIMIT || expiryLimit != NO_LIMIT;
  }

  private long erasureLimit() {
    return erasure.map(Erasure::limit).orElse(NO_LIMIT);
  }

  public byte[] encode() {
    int size = erasure.map(it -> Digest.BYTES + PolygonCodec.size(it.polygons())).orElse(0);
    long[] limits =
        LongStream.of(erasureLimit(), expiryLimit).filter(it -> it != NO_LIMIT).toArray();
    int flags =
        (erasure.isPresent() ? WITH_ERASURE : 0)
            | (erasureLimit() != NO_LIMIT ? WITH_ERASURE_LIMIT : 0)
            | (expiryLimit != NO_LIMIT ? WITH_EXPIRY_LIMIT : 0);
    var encoded = new byte[Integer.BYTES + 1 + size + limits.length * Long.BYTES];
    ByteBuffer bytes = ByteBuffer.wrap(encoded).putInt(expiry).put((byte) flags);
    erasure.ifPresent(it -> {
      it.id().write(bytes);
      PolygonCodec.put(bytes, it.polygons());
    });
    LongStream.of(limits).forEach(bytes::putLong);
    return encoded;
  }

  public static UnfinishedWalks read(ByteBuffer bytes) {
    int expiry = bytes.getInt();
    int flags = bytes.get();
    Optional<Erasure> erasure =
        (flags & WITH_ERASURE) == 0
            ? Optional.empty()
            : Optional.of(
                new Erasure(
                    Digest.read(bytes),
                    PolygonCodec.read(bytes),
                    (flags & WITH_ERASURE_LIMIT) == 0 ? NO_LIMIT : bytes.getLong()));
    return new UnfinishedWalks(
        erasure, expiry, (flags & WITH_EXPIRY_LIMIT) == 0 ? NO_LIMIT : bytes.getLong());
  }
}
