package depot.store;

/// The receipt that a retraction leaves under the id of a batch that has not come, so that it is
/// refused if it does. It is saved as a batch of no drops, which no client can send, and counts as
/// a removal that took nothing. From format level 8.
public final class Tombstone {
  /// In its receipt, since backups keep only those that have drops. No batch has so many.
  static final int NOMINAL_DROPS = ErasureHistory.RECORD_DROPS - 1;

  /// "TOMBSTONE", in ASCII and in place of a hash.
  private static final Digest CONTENT = new Digest(0x544F4D4253544F4EL, 0x45);

  private Tombstone() {}

  public static BatchKey keyOf(Digest batchId) {
    return new BatchKey(batchId, CONTENT);
  }

  static boolean isKey(BatchKey key) {
    return key.content().equals(CONTENT);
  }
}
