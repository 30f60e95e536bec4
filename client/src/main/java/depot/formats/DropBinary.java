package depot.formats;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import depot.geometry.Points;
import depot.geometry.Space;
import java.nio.ByteBuffer;

/// The compact binary form of a batch, little-endian.
///
/// ```
/// block = "DRP" format:1 axes:1 width:1 drops:4 (coordinate:width)*       format is 1
/// ```
///
/// Coordinates go drop by drop, latitude first. Width 8 is an IEEE double, and width 4 a signed
/// number of ten-millionths.
public final class DropBinary {
  public static final String MEDIA_TYPE = "application/vnd.depot.drops";
  public static final int HEADER_BYTES = 10;

  private static final int MAGIC_AND_FORMAT = 'D' | 'R' << 8 | 'P' << 16 | 1 << 24;
  private static final double UNITS_PER_ONE = 1e7;

  private final Space space;
  private final ByteBuffer values;
  private final int width;

  private DropBinary(Space space, ByteBuffer values, int width) {
    this.space = space;
    this.values = values;
    this.width = width;
  }

  /// Takes the rest of the buffer, without copying it.
  ///
  /// @throws IllegalArgumentException if it is not a block of drops in this space
  public static DropBinary open(Space space, ByteBuffer block) {
    ByteBuffer bytes = block.slice().order(LITTLE_ENDIAN);
    if (bytes.remaining() < HEADER_BYTES || bytes.getInt() != MAGIC_AND_FORMAT) {
      throw new IllegalArgumentException("binary drops must begin with 'DRP' and the byte 1");
    }
    int axes = bytes.get();
    int width = bytes.get();
    long drops = Integer.toUnsignedLong(bytes.getInt());
    if (axes != space.axes() || (width != Integer.BYTES && width != Double.BYTES)) {
      throw new IllegalArgumentException(
          "%s takes %s coordinates of 4 or 8 bytes, not %s of %s"
              .formatted(space, space.axes(), axes, width));
    }
    if (drops * axes * width != bytes.remaining()) {
      throw new IllegalArgumentException(
          "%s drops take %s bytes after the header, not %s"
              .formatted(drops, drops * axes * width, bytes.remaining()));
    }
    return new DropBinary(space, bytes.slice().order(LITTLE_ENDIAN), width);
  }

  /// Narrow if that loses nothing, so equal drops always give equal bytes. -0.0 becomes 0.0.
  public static byte[] encode(Points drops) {
    double[] coordinates = drops.coordinates();
    boolean narrow = areTenMillionths(coordinates);
    int width = narrow ? Integer.BYTES : Double.BYTES;
    var bytes = ByteBuffer.allocate(HEADER_BYTES + coordinates.length * width).order(LITTLE_ENDIAN);
    bytes.putInt(MAGIC_AND_FORMAT).put((byte) drops.space().axes()).put((byte) width);
    bytes.putInt(drops.size());
    for (double coordinate : coordinates) {
      if (narrow) {
        bytes.putInt(units(coordinate));
      } else {
        bytes.putDouble(coordinate + 0.0);
      }
    }
    return bytes.array();
  }

  public int size() {
    return values.capacity() / width / space.axes();
  }

  /// Decodes the drops in `[from, to)`.
  ///
  /// @throws BadRowException for the first that the space does not allow
  public Points drops(int from, int to) {
    int axes = space.axes();
    var coordinates = new double[(to - from) * axes];
    for (int drop = from, next = 0; drop < to; drop++) {
      for (int axis = 0; axis < axes; axis++) {
        int offset = (drop * axes + axis) * width;
        double value =
            width == Integer.BYTES
                ? values.getInt(offset) / UNITS_PER_ONE
                : values.getDouble(offset);
        if (!space.allows(axis, value)) {
          throw new BadRowException(drop + 1, space.describeError(axis, value).orElseThrow());
        }
        coordinates[next++] = value;
      }
    }
    return new Points(space, coordinates);
  }

  private static boolean areTenMillionths(double[] coordinates) {
    for (double coordinate : coordinates) {
      if (units(coordinate) / UNITS_PER_ONE != coordinate) {
        return false;
      }
    }
    return true;
  }

  private static int units(double coordinate) {
    return (int) Math.rint(coordinate * UNITS_PER_ONE);
  }
}
