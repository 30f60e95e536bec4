package depot.store;

import java.nio.ByteBuffer;

/// The hashes of a batch's id and of its content.
public record BatchKey(Digest id, Digest content) {
  public static final int BYTES = 2 * Digest.BYTES;

  public static BatchKey read(ByteBuffer bytes) {
    return new BatchKey(Digest.read(bytes), Digest.read(bytes));
  }

  public void write(ByteBuffer bytes) {
    id.write(bytes);
    content.write(bytes);
  }
}
