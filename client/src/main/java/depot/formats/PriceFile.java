package depot.formats;

import static java.nio.charset.StandardCharsets.US_ASCII;

import depot.geometry.Points;
import depot.geometry.Space;
import depot.plan.Plan;
import depot.plan.PriceCertificate;
import depot.spatial.CellBoxes;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Optional;

/// `prices.bin`: a [PriceCertificate] in about 19 bytes a box.
///
/// ```
/// file = "depot-prices" version:1 decimal:1 count:4 box*                big-endian
/// box  = low:number low:number high:number high:number weight:number price:4
/// ```
///
/// A number is a zigzag varint. A coordinate is its code less that of the last one on its axis, or
/// of 0. A code is the coordinate times 1e7 if `decimal` is 1, and otherwise the double's bits. A
/// weight is in thousandths, and a price is the first 32 bits of a double.
public final class PriceFile {
  private static final byte[] MAGIC = "depot-prices\1".getBytes(US_ASCII);
  private static final double DECIMAL_UNITS = 1e7;
  private static final int MIN_BOX_BYTES = 9;
  private static final int MAX_BOX_BYTES = 54;

  private PriceFile() {}

  /// Empty for a plan that has no prices.
  public static Optional<byte[]> of(Plan plan) {
    return plan.details(PriceCertificate.class).map(PriceFile::write);
  }

  public static byte[] write(PriceCertificate prices) {
    double[] corners = prices.corners().coordinates();
    boolean decimal =
        Arrays.stream(corners)
            .allMatch(it -> Double.compare(coordinate(code(it, true), true), it) == 0);
    var out = ByteBuffer.allocate(MAGIC.length + 1 + Integer.BYTES + MAX_BOX_BYTES * prices.size());
    out.put(MAGIC).put((byte) (decimal ? 1 : 0)).putInt(prices.size());
    for (int box = 0; box < prices.size(); box++) {
      for (int at = 4 * box; at < 4 * box + 4; at++) {
        putNumber(code(corners[at], decimal) - (at < 2 ? 0 : code(corners[at - 2], decimal)), out);
      }
      putNumber(prices.weights()[box], out);
      out.putInt((int) (Double.doubleToRawLongBits(prices.prices()[box]) >>> Integer.SIZE));
    }
    return Arrays.copyOf(out.array(), out.position());
  }

  /// Reads the rest of the buffer.
  ///
  /// @throws IllegalArgumentException if that is no such file
  public static PriceCertificate read(ByteBuffer in, Space space) {
    try {
      var magic = new byte[MAGIC.length];
      int decimal = in.get(magic).get();
      int count = in.getInt();
      if (!Arrays.equals(magic, MAGIC) || (decimal & ~1) != 0) {
        throw new IllegalArgumentException("it is not a file of prices in format 1");
      } else if (count < 0 || count > in.remaining() / MIN_BOX_BYTES) {
        throw new BufferUnderflowException();
      }
      var corners = new double[4 * count];
      var weights = new long[count];
      var prices = new double[count];
      var codes = new long[2];
      for (int box = 0; box < count; box++) {
        for (int at = 4 * box; at < 4 * box + 4; at++) {
          codes[at % 2] += number(in);
          corners[at] = coordinate(codes[at % 2], decimal == 1);
        }
        weights[box] = number(in);
        prices[box] = Double.longBitsToDouble((long) in.getInt() << Integer.SIZE);
      }
      if (in.hasRemaining()) {
        throw new IllegalArgumentException("%s bytes follow its boxes".formatted(in.remaining()));
      }
      var points = new Points(space, corners);
      points.requireValid("the priced boxes");
      if (!CellBoxes.areInOrder(corners)) {
        throw new IllegalArgumentException("its boxes are out of order or malformed");
      }
      return new PriceCertificate(points, weights, prices);
    } catch (BufferUnderflowException _) {
      throw new IllegalArgumentException("it is cut short");
    }
  }

  private static long code(double coordinate, boolean decimal) {
    return decimal
        ? Math.round(coordinate * DECIMAL_UNITS)
        : Double.doubleToRawLongBits(coordinate);
  }

  private static double coordinate(long code, boolean decimal) {
    return decimal ? code / DECIMAL_UNITS : Double.longBitsToDouble(code);
  }

  private static void putNumber(long number, ByteBuffer out) {
    long rest = (number << 1) ^ (number >> 63);
    for (; (rest & ~0x7FL) != 0; rest >>>= 7) {
      out.put((byte) (rest | 0x80));
    }
    out.put((byte) rest);
  }

  private static long number(ByteBuffer in) {
    long bits = 0;
    for (int shift = 0; shift < Long.SIZE; shift += 7) {
      byte next = in.get();
      bits |= (next & 0x7FL) << shift;
      if (next >= 0) {
        return (bits >>> 1) ^ -(bits & 1);
      }
    }
    throw new IllegalArgumentException("it has a number of over 64 bits");
  }
}
