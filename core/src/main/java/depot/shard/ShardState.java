package depot.shard;

import depot.geometry.Days;
import java.util.Optional;
import java.util.OptionalLong;

/// What a shard's log holds for the protocol, beside its receipts and drops.
///
/// @param lineage its ancestors' seals, as its first batch found them
/// @param fence the least revision of the load whose batches may still be new. A real shard has one
///   for each load
/// @param expiredBefore the month of its latest expiry, or [Days#NONE]
public record ShardState(
    Optional<Seal> seal, OptionalLong lineage, Erasures erasures, int fence, int expiredBefore) {
  /// The lineage of shard 0.
  public static final long NO_ANCESTORS = 0;

  public static final ShardState OPENED =
      new ShardState(Optional.empty(), OptionalLong.empty(), Erasures.NONE, 0, Days.NONE);

  /// After it the shard takes no new batch id, and everything else as before.
  ///
  /// @param split the id of the [ShardTree.Split] that opened its children
  /// @param digest of the shard's history up to the seal
  public record Seal(long split, long digest) {
    /// The lineage of a child, from the parent's own.
    public long extend(long lineage) {
      return Long.rotateLeft((lineage + split) * 0x9E3779B97F4A7C15L, 31) + digest;
    }
  }

  public boolean isSealed() {
    return seal.isPresent();
  }

  public ShardState withSeal(Seal made) {
    return new ShardState(Optional.of(made), lineage, erasures, fence, expiredBefore);
  }

  public ShardState withLineage(long found) {
    return new ShardState(seal, OptionalLong.of(found), erasures, fence, expiredBefore);
  }

  public ShardState withErasures(Erasures now) {
    return new ShardState(seal, lineage, now, fence, expiredBefore);
  }

  public ShardState withFence(int revision) {
    return new ShardState(seal, lineage, erasures, Math.max(fence, revision), expiredBefore);
  }

  public ShardState withExpiredBefore(int month) {
    return new ShardState(seal, lineage, erasures, fence, month);
  }
}
