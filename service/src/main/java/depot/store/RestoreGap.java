package depot.store;

/// What an abandoned restore has left a partition without, though it has drops of the backup.
///
/// Each is noted as an [exemption][StoreRemovals#exemptFrom] from an erasure that no client can
/// name, so every later backup has it. Only format level 6 left the first two.
public enum RestoreGap {
  /// The loads that its batches belong to.
  LOADS(1),
  /// The ids of some of its batches.
  BATCH_IDS(2),
  /// Which erasures are older than its drops. It has lost their ids, or partition 0 has.
  ERASURE_IDS(3),
  /// In partition 0: which partitions the earlier erasures were for. It says that the others have
  /// been given [#ERASURE_IDS].
  ERASURE_SCOPES(4);

  private final long hash;

  RestoreGap(long hash) {
    this.hash = hash;
  }

  /// In place of an [erasure's][ErasureScope#hashOf].
  public long hash() {
    return hash;
  }

  /// [StoreRemovals#scopeOfErasure] finds this in a partition that has the gap.
  public BatchKey key() {
    return ErasureScope.keyOfExemption(hash);
  }
}
