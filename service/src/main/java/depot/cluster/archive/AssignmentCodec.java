package depot.cluster.archive;

import depot.geometry.Space;
import depot.plan.Assignment;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Optional;
import java.util.stream.IntStream;

/// The binary form of an [Assignment].
///
/// ```
/// MARK i64 | how many rows i32 | their least corners f64... | their greatest corners f64...
/// | their sites i32... | their weights i64...
/// ```
final class AssignmentCodec {
  /// The bits of a NaN, with which neither a certificate nor the length of one begins.
  private static final long MARK = -3;

  private static final int ROW_BYTES = 5 * Long.BYTES + Integer.BYTES;

  private AssignmentCodec() {}

  static byte[] bytes(Assignment rows) {
    var out = ByteBuffer.allocate(Long.BYTES + Integer.BYTES + ROW_BYTES * rows.sites().length);
    out.putLong(MARK).putInt(rows.sites().length);
    CertificateCodec.writePoints(rows.lows(), out);
    CertificateCodec.writePoints(rows.highs(), out);
    Arrays.stream(rows.sites()).forEachOrdered(out::putInt);
    Arrays.stream(rows.weights()).forEachOrdered(out::putLong);
    return out.array();
  }

  /// Takes the bytes of the assignment that comes next, if one does.
  static Optional<ByteBuffer> take(ByteBuffer in) {
    if (in.remaining() < Long.BYTES + Integer.BYTES || in.getLong(in.position()) != MARK) {
      return Optional.empty();
    }
    int rows = in.position(in.position() + Long.BYTES).getInt();
    if (rows < 0 || rows > in.remaining() / ROW_BYTES) {
      throw new IllegalArgumentException(
          "an assignment of %s rows in %s bytes".formatted(rows, in.remaining()));
    }
    ByteBuffer own = in.slice(in.position(), ROW_BYTES * rows);
    in.position(in.position() + own.remaining());
    return Optional.of(own);
  }

  /// Reads what [#take] returned.
  static Assignment read(ByteBuffer in, Space space) {
    int rows = in.remaining() / ROW_BYTES;
    if (space.axes() != 2) {
      throw new IllegalArgumentException("an assignment of space " + space);
    }
    return new Assignment(
        CertificateCodec.readPoints(in, space, rows), CertificateCodec.readPoints(in, space, rows),
        IntStream.range(0, rows).map(_ -> in.getInt()).toArray(), CertificateCodec.longs(in, rows));
  }
}
