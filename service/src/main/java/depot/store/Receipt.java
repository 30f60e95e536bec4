package depot.store;

import java.nio.ByteBuffer;

/// All that is remembered of a saved batch, for ever, apart from its drops.
record Receipt(BatchKey batch, long version, int drops) {
  static final int BYTES = BatchKey.BYTES + Long.BYTES + Integer.BYTES;

  static Receipt read(ByteBuffer bytes) {
    return new Receipt(BatchKey.read(bytes), bytes.getLong(), bytes.getInt());
  }

  void write(ByteBuffer bytes) {
    batch.write(bytes);
    bytes.putLong(version).putInt(drops);
  }

  Digest id() {
    return batch.id();
  }

  /// The answer to a batch with this receipt's id.
  Saving answer(BatchKey offered) {
    return batch.equals(offered) ? new Saving.Saved(version, drops) : new Saving.Conflict(version);
  }
}
