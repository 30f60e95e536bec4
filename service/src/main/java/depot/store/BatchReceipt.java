package depot.store;

import java.nio.ByteBuffer;

/// All that is remembered of a saved batch, for ever, apart from its drops.
///
/// @param restored whether it came from a backup. It then made no version of its own, and has that
///   of the change that brought it. Stored as the sign of the drops
/// @param masked whether its hash is stored under one of the [ReceiptMasks]. Stored as the sign of
///   the version
record BatchReceipt(BatchKey batch, long version, int drops, boolean restored, boolean masked) {
  static final int BYTES = BatchKey.BYTES + Long.BYTES + Integer.BYTES;

  /// "ORDERING" in ASCII.
  private static final long ORDER_ID_PREFIX = 0x4F52444552494E47L;

  BatchReceipt(BatchKey batch, long version, int drops) {
    this(batch, version, drops, false);
  }

  BatchReceipt(BatchKey batch, long version, int drops, boolean restored) {
    this(batch, version, drops, restored, false);
  }

  /// The digest is a sum, since batches commute. A removal does not commute with them, so it has
  /// this second receipt, whose content depends on the digest before it. A salted one needs none.
  static BatchReceipt ofOrder(long version, Digest content) {
    return new BatchReceipt(
        new BatchKey(new Digest(ORDER_ID_PREFIX, version), content), version, 0);
  }

  /// Each version has exactly one such receipt.
  boolean madeVersion() {
    return !restored && id().high() != ORDER_ID_PREFIX;
  }

  static BatchReceipt read(ByteBuffer bytes) {
    BatchKey batch = BatchKey.read(bytes);
    long version = bytes.getLong();
    int drops = bytes.getInt();
    return new BatchReceipt(batch, Math.abs(version), Math.abs(drops), drops < 0, version < 0);
  }

  void write(ByteBuffer bytes) {
    batch.write(bytes);
    bytes.putLong(masked ? -version : version).putInt(restored ? -drops : drops);
  }

  Digest id() {
    return batch.id();
  }

  /// A version's digest is the sum of this over its batches, so that of an earlier version is found
  /// by subtraction. From format level 7 it is the [salt][BatchKey], which tells nothing of the
  /// rows and is not drawn again after a loss.
  long shareOfDigest() {
    return restored ? 0 : batch.content().high();
  }

  /// The answer to a batch with this receipt's id, or one that [collides][OffsetSpan#collide] with
  /// it.
  SaveResult answer(BatchKey offered) {
    if (!offered.id().equals(id())) {
      return new SaveResult.Overlap(id(), version, drops);
    } else if (batch.matches(offered)) {
      return new SaveResult.Saved(version, drops);
    }
    return batch.isForgotten()
        ? new SaveResult.Forgotten(version, drops)
        : new SaveResult.Conflict(version, drops);
  }
}
