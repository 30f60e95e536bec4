package depot.formats;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import depot.geometry.Days;
import depot.geometry.Drops;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.geometry.Weights;
import java.nio.ByteBuffer;
import java.time.LocalDate;
import java.util.Arrays;

/// The compact binary form of a batch, little-endian.
///
/// ```
/// block   = "DRP" format:1 axes:1 width:1 drops:4 (coordinate:width)* columns
/// columns = nothing in format 1; in format 2, `weights`, `days` or both, in that order
/// weights = 'W' width:1 (thousandths:width)*
/// days    = 'D' 2 (day:2)*
/// ```
///
/// Coordinates go drop by drop, latitude first. Width 8 is an IEEE double, and width 4 a signed
/// number of ten-millionths. A weight is a signed integer of either width. A day is the unsigned
/// number of days since 1970-01-01, or 0 for none.
public final class DropBinary {
  public static final String MEDIA_TYPE = "application/vnd.depot.drops";
  public static final int HEADER_BYTES = 10;

  private static final int MAGIC = 'D' | 'R' << 8 | 'P' << 16;
  private static final int FORMAT_OFFSET = 3;
  private static final int PLAIN = MAGIC | 1 << 24;
  private static final int WITH_COLUMNS = MAGIC | 2 << 24;
  private static final byte WEIGHTS = 'W';
  private static final byte DAYS = 'D';
  private static final int COLUMN_HEADER_BYTES = 2;
  private static final double UNITS_PER_ONE = 1e7;

  private final Space space;
  private final ByteBuffer values;
  private final int width;

  /// Empty if every drop weighs 1.
  private final ByteBuffer weights;

  /// Empty if no drop has a date.
  private final ByteBuffer days;

  private DropBinary(
      Space space, ByteBuffer values, int width, ByteBuffer weights, ByteBuffer days) {
    this.days = days;
    this.weights = weights;
    this.space = space;
    this.values = values;
    this.width = width;
  }

  /// Takes the rest of the buffer, without copying it.
  ///
  /// @throws IllegalArgumentException if it is not a block of drops in this space
  public static DropBinary open(Space space, ByteBuffer block) {
    ByteBuffer bytes = block.slice().order(LITTLE_ENDIAN);
    int start = bytes.remaining() < HEADER_BYTES ? 0 : bytes.getInt();
    if (start != PLAIN && start != WITH_COLUMNS) {
      throw new IllegalArgumentException("binary drops must begin with 'DRP' and the byte 1 or 2");
    }
    int axes = bytes.get();
    int width = bytes.get();
    long drops = Integer.toUnsignedLong(bytes.getInt());
    if (axes != space.axes() || (width != Integer.BYTES && width != Double.BYTES)) {
      throw new IllegalArgumentException(
          "%s takes %s coordinates of 4 or 8 bytes, not %s of %s"
              .formatted(space, space.axes(), axes, width));
    }
    long coordinateBytes = drops * axes * width;
    long length = coordinateBytes;
    long weightBytes = 0;
    if (start == WITH_COLUMNS && !beginsDays(bytes, HEADER_BYTES + length)) {
      weightBytes = drops * widthOfWeights(bytes, HEADER_BYTES + coordinateBytes);
      length += COLUMN_HEADER_BYTES + weightBytes;
    }
    long weightsEnd = HEADER_BYTES + length;
    long dayBytes = 0;
    if (start == WITH_COLUMNS && beginsDays(bytes, weightsEnd)) {
      dayBytes = drops * Character.BYTES;
      length += COLUMN_HEADER_BYTES + dayBytes;
    }
    if (length != bytes.remaining()) {
      throw new IllegalArgumentException(
          "%s drops take %s bytes after the header, not %s"
              .formatted(drops, length, bytes.remaining()));
    }
    return new DropBinary(
        space,
        bytes.slice(HEADER_BYTES, (int) coordinateBytes).order(LITTLE_ENDIAN),
        width,
        bytes.slice((int) (weightsEnd - weightBytes), (int) weightBytes).order(LITTLE_ENDIAN),
        bytes.slice(bytes.limit() - (int) dayBytes, (int) dayBytes).order(LITTLE_ENDIAN));
  }

  private static boolean beginsDays(ByteBuffer bytes, long at) {
    return at + COLUMN_HEADER_BYTES <= bytes.limit()
        && bytes.get((int) at) == DAYS
        && bytes.get((int) at + 1) == Character.BYTES;
  }

  private static int widthOfWeights(ByteBuffer bytes, long at) {
    boolean begins = at + COLUMN_HEADER_BYTES <= bytes.limit() && bytes.get((int) at) == WEIGHTS;
    int width = begins ? bytes.get((int) at + 1) : 0;
    if (width != Integer.BYTES && width != Long.BYTES) {
      throw new IllegalArgumentException(
          "in format 2, the coordinates are followed by 'W', a width of 4 or 8, and the weights; or by 'D', 2 and the days; or by both");
    }
    return width;
  }

  /// Whether a block is of format 2, which release 0.1 cannot read.
  public static boolean hasColumns(ByteBuffer block) {
    return block.remaining() > FORMAT_OFFSET && block.get(block.position() + FORMAT_OFFSET) == 2;
  }

  /// Narrow if that loses nothing, so equal drops always give equal bytes. -0.0 becomes 0.0.
  public static byte[] encode(Points drops) {
    return encode(Drops.of(drops));
  }

  /// The same, in format 1 if every drop weighs 1 and none has a date.
  ///
  /// @throws IllegalArgumentException if a row stands for several drops
  public static byte[] encode(Drops drops) {
    if (drops.counts() != null) {
      throw new IllegalArgumentException("a batch has one drop to a row; see Drops.singly");
    }
    double[] coordinates = drops.places().coordinates();
    boolean narrow = areTenMillionths(coordinates);
    int width = narrow ? Integer.BYTES : Double.BYTES;
    byte[] weights = weightsOf(drops);
    byte[] days = daysOf(drops);
    var bytes =
        ByteBuffer.allocate(
                HEADER_BYTES + coordinates.length * width + weights.length + days.length)
            .order(LITTLE_ENDIAN);
    bytes.putInt(weights.length + days.length == 0 ? PLAIN : WITH_COLUMNS);
    bytes.put((byte) drops.space().axes()).put((byte) width).putInt(drops.size());
    for (double coordinate : coordinates) {
      if (narrow) {
        bytes.putInt(units(coordinate));
      } else {
        bytes.putDouble(coordinate + 0.0);
      }
    }
    return bytes.put(weights).put(days).array();
  }

  private static byte[] daysOf(Drops drops) {
    if (!drops.isDated()) {
      return new byte[0];
    }
    var column = new byte[COLUMN_HEADER_BYTES + drops.size() * Character.BYTES];
    ByteBuffer bytes =
        ByteBuffer.wrap(column).order(LITTLE_ENDIAN).put(DAYS).put((byte) Character.BYTES);
    for (int drop = 0; drop < drops.size(); drop++) {
      bytes.putChar((char) drops.day(drop));
    }
    return column;
  }

  private static byte[] weightsOf(Drops drops) {
    long[] weights = drops.thousandths();
    if (weights == null) {
      return new byte[0];
    }
    boolean narrow = Arrays.stream(weights).allMatch(weight -> weight <= Integer.MAX_VALUE);
    int width = narrow ? Integer.BYTES : Long.BYTES;
    var column = new byte[COLUMN_HEADER_BYTES + weights.length * width];
    ByteBuffer bytes = ByteBuffer.wrap(column).order(LITTLE_ENDIAN).put(WEIGHTS).put((byte) width);
    for (long weight : weights) {
      if (narrow) {
        bytes.putInt((int) weight);
      } else {
        bytes.putLong(weight);
      }
    }
    return column;
  }

  public int size() {
    return values.capacity() / width / space.axes();
  }

  /// Decodes the drops in `[from, to)`.
  ///
  /// @throws BadRowException for the first that the space does not allow, or with a bad weight or
  ///   day
  public Drops drops(int from, int to) {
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
    return new Drops(
        new Points(space, coordinates),
        null,
        weights.hasRemaining() ? weights(from, to) : null,
        days.hasRemaining() ? days(from, to) : null);
  }

  private int[] days(int from, int to) {
    var read = new int[to - from];
    for (int drop = from; drop < to; drop++) {
      int day = days.getChar(drop * Character.BYTES);
      if (day != Days.NONE && !Days.isDay(day)) {
        throw new BadRowException(
            drop + 1, "%s is not %s".formatted(LocalDate.ofEpochDay(day), Days.RULE));
      }
      read[drop - from] = day;
    }
    return read;
  }

  private long[] weights(int from, int to) {
    boolean narrow = weights.remaining() / size() == Integer.BYTES;
    var read = new long[to - from];
    for (int drop = from; drop < to; drop++) {
      long weight =
          narrow ? weights.getInt(drop * Integer.BYTES) : weights.getLong(drop * Long.BYTES);
      if (weight < 1 || weight > Weights.MAX) {
        throw new BadRowException(drop + 1, WeightText.error(Weights.decimal(weight).toString()));
      }
      read[drop - from] = weight;
    }
    return read;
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
