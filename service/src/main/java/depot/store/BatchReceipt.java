package depot.store;

import java.nio.ByteBuffer;

/// All that is remembered of a saved batch, for ever, apart from its drops.
///
/// @param restored whether it came from a backup. It then made no version of its own, and has that
///   of the change that brought it. Stored as the sign of the drops
record BatchReceipt(BatchKey batch, long version, int drops, boolean restored) {
  static final int BYTES = BatchKey.BYTES + Long.BYTES + Integer.BYTES;

  BatchReceipt(BatchKey batch, long version, int drops) {
    this(batch, version, drops, false);
  }

  static BatchReceipt read(ByteBuffer bytes) {
    BatchKey batch = BatchKey.read(bytes);
    long version = bytes.getLong();
    int drops = bytes.getInt();
    return new BatchReceipt(batch, version, Math.abs(drops), drops < 0);
  }

  void write(ByteBuffer bytes) {
    batch.write(bytes);
    bytes.putLong(version).putInt(restored ? -drops : drops);
  }

  Digest id() {
    return batch.id();
  }

  /// A version's digest is the sum of this over its batches, so that of an earlier version is found
  /// by subtraction.
  long shareOfDigest() {
    return restored ? 0 : batch.content().high();
  }

  /// The answer to a batch with this receipt's id.
  SaveResult answer(BatchKey offered) {
    return batch.equals(offered)
        ? new SaveResult.Saved(version, drops)
        : new SaveResult.Conflict(version);
  }
}
