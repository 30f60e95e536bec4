package depot.store;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.List;

/// The first 128 bits of a SHA-256. Among a trillion of them, the chance that any two agree by
/// accident is about 1e-15.
public record Digest(long high, long low) implements Comparable<Digest> {
  public static final int BYTES = 2 * Long.BYTES;

  /// The digest of the pieces, one after another.
  public static Digest of(List<byte[]> pieces) {
    MessageDigest sha = sha256();
    pieces.forEach(sha::update);
    return read(ByteBuffer.wrap(sha.digest()));
  }

  public static MessageDigest sha256() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError("every Java platform has SHA-256", e);
    }
  }

  public static Digest read(ByteBuffer bytes) {
    return new Digest(bytes.getLong(), bytes.getLong());
  }

  public void write(ByteBuffer bytes) {
    bytes.putLong(high).putLong(low);
  }

  /// The greatest digest below this one.
  public Digest previous() {
    return new Digest(low == Long.MIN_VALUE ? high - 1 : high, low - 1);
  }

  /// The least digest above this one.
  Digest next() {
    return new Digest(low == Long.MAX_VALUE ? high + 1 : high, low + 1);
  }

  @Override
  public int compareTo(Digest other) {
    return high != other.high ? Long.compare(high, other.high) : Long.compare(low, other.low);
  }

  @Override
  public String toString() {
    return "%016x%016x".formatted(high, low);
  }
}
