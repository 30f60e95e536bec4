package depot.store;

import java.nio.ByteBuffer;

/// What a batch is called and what it holds, in a fixed size.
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
