package depot.store;

import depot.geometry.Polygon;
import java.util.List;
import java.util.UUID;

/// The partitions that the cluster had when an erasure was first made. Any drop of a later one
/// arrived after that erasure.
///
/// It is kept in the erasure's receipt, in place of a count of drops, so every backup has it.
///
/// @param exact false if the catalog did not confirm the number, so that there may have been more
public record ErasureScope(int partitions, boolean exact) {
  /// That of an erasure from before format level 6.
  public static final ErasureScope UNKNOWN = new ErasureScope(0, false);

  private static final int NEW_ID_PREFIX_CHARS = 8;

  /// The scope of the erasure that has some id.
  public record Found(ErasureScope scope, boolean samePolygons) {}

  public ErasureScope {
    if (partitions < 0 || partitions >= Integer.MAX_VALUE / 2) {
      throw new IllegalArgumentException("an erasure of %s partitions".formatted(partitions));
    }
  }

  /// No erasure from before a cluster was founded has an id that begins so. Only the end of an
  /// identity is random.
  public static String newIdPrefix(String clusterIdentity) {
    return clusterIdentity.substring(clusterIdentity.length() - NEW_ID_PREFIX_CHARS);
  }

  public static String newId(String clusterIdentity) {
    return newIdPrefix(clusterIdentity)
        + UUID.randomUUID().toString().substring(NEW_ID_PREFIX_CHARS);
  }

  /// The key of an erasure's receipt.
  public static BatchKey keyOf(Digest id, List<Polygon> polygons) {
    return Remover.erasureKey(id, polygons);
  }

  /// What the catalog knows an erasure by.
  public static long hashOf(BatchKey key) {
    return key.id().high() ^ key.content().high();
  }

  /// [StoreRemovals#scopeOfErasure] finds this in a shard that is
  /// [exempt][StoreRemovals#exemptFrom] from a hash.
  public static BatchKey keyOfExemption(long hash) {
    Digest id = Remover.exemptionId(hash);
    return new BatchKey(id, id);
  }

  public static ErasureScope decode(int code) {
    return new ErasureScope(Math.floorDiv(code - 1, 2), code % 2 == 0);
  }

  /// Positive, since backups keep only receipts that have drops.
  public int encode() {
    return 1 + 2 * partitions + (exact ? 1 : 0);
  }
}
