package depot.store;

import java.nio.ByteBuffer;

/// All that is remembered of a saved batch, for ever, apart from its drops.
record Receipt(BatchKey batch, long version, int drops) {
  static final int BYTES = BatchKey.BYTES + Long.BYTES + Integer.BYTES;

  private static final Digest NO_CONTENT = new Digest(0, 0);

  /// A mark is a name that the batch of a version was the first to carry. It has no drops.
  static Receipt ofMark(Digest mark, long version) {
    return new Receipt(new BatchKey(mark, NO_CONTENT), version, 0);
  }

  static Receipt read(ByteBuffer bytes) {
    return new Receipt(BatchKey.read(bytes), bytes.getLong(), bytes.getInt());
  }

  void write(ByteBuffer bytes) {
    batch.write(bytes);
    bytes.putLong(version).putInt(drops);
  }

  boolean isMark() {
    return batch.content().equals(NO_CONTENT);
  }

  Digest id() {
    return batch.id();
  }

  /// A version's digest is the sum of this over its batches, so that of an earlier version is found
  /// by subtraction.
  long shareOfDigest() {
    return batch.content().high();
  }

  /// The answer to a batch with this receipt's id.
  Saving answer(BatchKey offered) {
    return batch.equals(offered) ? new Saving.Saved(version, drops) : new Saving.Conflict(version);
  }
}
