package depot.client;

import depot.geometry.Points;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;

/// The SHA-256 of a load's rows: every coordinate in order, as a big-endian IEEE double, with -0.0
/// as 0.0. Nothing else of the file counts. Not thread-safe.
public final class RowHasher {
  private static final int BUFFER_BYTES = 4096;

  private final MessageDigest sha256;
  private long rows;

  public RowHasher() {
    try {
      sha256 = MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError("every Java platform has SHA-256", e);
    }
  }

  public void add(Points drops) {
    add(drops, drops.size());
  }

  /// Adds the first `count` drops.
  public void add(Points drops, int count) {
    double[] coordinates = drops.coordinates();
    var buffer = ByteBuffer.allocate(BUFFER_BYTES);
    for (int i = 0, end = drops.offset(count); i < end; i++) {
      if (!buffer.putDouble(coordinates[i] + 0.0).hasRemaining()) {
        sha256.update(buffer.flip());
        buffer.clear();
      }
    }
    sha256.update(buffer.flip());
    rows += count;
  }

  public long rows() {
    return rows;
  }

  /// The hash in hexadecimal. Call it once, after the last row.
  public String finish() {
    return HexFormat.of().formatHex(sha256.digest());
  }
}
