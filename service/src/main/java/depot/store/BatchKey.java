package depot.store;

import java.nio.ByteBuffer;

/// The hashes of a batch's id and of its content.
///
/// A [receipt][BatchReceipt] of format level 7 has a random *salt* in place of the first half of
/// the content's hash. So the same batch has different keys in two histories: see [#matches].
///
/// A stream's batch has a *label* in that half: `"OFFSET":6 lastOffset:2`. Its receipt keeps the
/// last ten bits in place of the salt's, so that even a purge leaves where the batch ended.
public record BatchKey(Digest id, Digest content) {
  public static final int BYTES = 2 * Digest.BYTES;

  /// In place of the second half of the content's hash.
  private static final long FORGOTTEN = 0;

  /// "OFFSET" in ASCII, and two zeros.
  private static final long LABEL = 0x4F46465345540000L;

  /// More than a stream's range has offsets.
  private static final long OFFSET_MASK = (1 << 10) - 1;

  public static BatchKey read(ByteBuffer bytes) {
    return new BatchKey(Digest.read(bytes), Digest.read(bytes));
  }

  /// Whether both have the same id and the same content, whatever their salts.
  public boolean matches(BatchKey other) {
    return id.equals(other.id) && content.low() == other.content.low();
  }

  /// Whether a purge has taken the hash of its content, so that no rows can be compared with it.
  public boolean isForgotten() {
    return content.low() == FORGOTTEN;
  }

  /// For a batch of a stream.
  public BatchKey withLastOffset(long offset) {
    return new BatchKey(id, new Digest(LABEL | (offset & OFFSET_MASK), content.low()));
  }

  public boolean hasLastOffset() {
    return (content.high() & ~OFFSET_MASK) == LABEL;
  }

  /// Whether this names another last offset than a receipt's key has kept.
  boolean endsElsewhereThan(BatchKey saved) {
    return hasLastOffset() && ((content.high() ^ saved.content.high()) & OFFSET_MASK) != 0;
  }

  BatchKey forgotten() {
    return new BatchKey(id, new Digest(content.high(), FORGOTTEN));
  }

  BatchKey withSalt(long salt) {
    long kept = hasLastOffset() ? OFFSET_MASK : 0;
    return new BatchKey(id, new Digest((salt & ~kept) | (content.high() & kept), content.low()));
  }

  public void write(ByteBuffer bytes) {
    id.write(bytes);
    content.write(bytes);
  }
}
