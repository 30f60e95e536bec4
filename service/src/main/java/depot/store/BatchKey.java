package depot.store;

import java.nio.ByteBuffer;

/// The hashes of a batch's id and of its content.
///
/// A [receipt][BatchReceipt] of format level 7 has a random *salt* in place of the first half of
/// the content's hash. So the same batch has different keys in two histories: see [#matches].
public record BatchKey(Digest id, Digest content) {
  public static final int BYTES = 2 * Digest.BYTES;

  /// In place of the second half of the content's hash.
  private static final long FORGOTTEN = 0;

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

  BatchKey forgotten() {
    return new BatchKey(id, new Digest(content.high(), FORGOTTEN));
  }

  BatchKey withSalt(long salt) {
    return new BatchKey(id, new Digest(salt, content.low()));
  }

  public void write(ByteBuffer bytes) {
    id.write(bytes);
    content.write(bytes);
  }
}
