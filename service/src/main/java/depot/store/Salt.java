package depot.store;

import java.nio.ByteBuffer;
import java.security.SecureRandom;

/// The random numbers that a leader adds to a change, so that every replica has the same.
///
/// @param share the change's share of the digest, which plans show; see [BatchKey]
/// @param secret for the [ReceiptMasks], if they need a new one
public record Salt(long share, Digest secret) {
  public static final int BYTES = Long.BYTES + Digest.BYTES;

  private static final SecureRandom RANDOM = new SecureRandom();

  public static Salt draw() {
    var bytes = new byte[BYTES];
    RANDOM.nextBytes(bytes);
    return read(ByteBuffer.wrap(bytes));
  }

  public static Salt read(ByteBuffer bytes) {
    return new Salt(bytes.getLong(), Digest.read(bytes));
  }

  public void write(ByteBuffer bytes) {
    secret.write(bytes.putLong(share));
  }
}
