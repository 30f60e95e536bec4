package depot.index;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.nio.ByteOrder.LITTLE_ENDIAN;

import depot.geometry.Space;
import depot.geometry.Weights;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.zip.CRC32C;

/// The bytes of a segment, little-endian. Children come before their parent, so a segment is
/// written in one pass, and the root is found from the end.
///
/// ```
/// segment = subtree? trailer
/// subtree = places record | subtree subtree record          places: see SegmentLeaf
/// record  = checksum:4 splitLevel:2 places:1 decimalAxes:1 drops:8 link:8 box:16·axes weights?
/// weights = weight:8 coding:2                               in each record, or in none
/// trailer = checksum:4 "DSEG" version:1 (space + 16·columns):1
/// ```
///
/// `columns` has a bit for each optional column, and the weights' is the lowest. The version is 1
/// with none of them, and otherwise 2. Version 3, whose last byte is 0, ends a [MonthDirectory].
///
/// A checksum is the CRC-32C of the rest, plus the offset, so that a misplaced write fails too.
final class SegmentFormat {
  static final int TRAILER_BYTES = 10;
  static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, LITTLE_ENDIAN);

  private static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, LITTLE_ENDIAN);
  private static final VarHandle SHORT =
      MethodHandles.byteArrayViewVarHandle(short[].class, LITTLE_ENDIAN);
  private static final int MAGIC = 'D' | 'S' << 8 | 'E' << 16 | 'G' << 24;
  private static final byte VERSION = 1;
  private static final byte VERSION_WITH_COLUMNS = 2;
  private static final byte VERSION_WITH_MONTHS = 3;
  private static final int WEIGHTS_COLUMN = 1 << 4;
  private static final int BOX_OFFSET = 24;
  private static final int WEIGHTS_BYTES = Long.BYTES + Short.BYTES;

  /// What a trailer says of the rest.
  record Layout(Space space, boolean weighted) {
    int recordBytes() {
      return weightsOffset(space.axes()) + (weighted ? WEIGHTS_BYTES : 0);
    }
  }

  private SegmentFormat() {}

  private static int weightsOffset(int axes) {
    return BOX_OFFSET + 2 * axes * Double.BYTES;
  }

  static void writeRecord(SegmentNode node, byte[] record) {
    SHORT.set(record, 4, (short) node.splitLevel());
    record[6] = (byte) node.places();
    record[7] = (byte) node.decimalAxes();
    LONG.set(record, 8, node.drops());
    LONG.set(record, 16, node.link());
    for (int i = 0; i < node.box().length; i++) {
      LONG.set(record, BOX_OFFSET + i * Double.BYTES, Double.doubleToRawLongBits(node.box()[i]));
    }
    int weights = weightsOffset(node.axes());
    if (record.length > weights) {
      LONG.set(record, weights, node.weight());
      SHORT.set(record, weights + Long.BYTES, (short) node.weightCoding());
    }
    writeChecksum(record, record.length, node.offset());
  }

  /// Reads the record that ends the subtree in `[start, end)`, through the scratch array `record`.
  static SegmentNode readRecord(
      MemorySegment segment, long start, long end, int axes, byte[] record) {
    long offset = end - record.length;
    readChecked(segment, start, offset, record, record.length);
    var box = new double[2 * axes];
    for (int i = 0; i < box.length; i++) {
      box[i] = Double.longBitsToDouble((long) LONG.get(record, BOX_OFFSET + i * Double.BYTES));
    }
    long drops = (long) LONG.get(record, 8);
    int weights = weightsOffset(axes);
    boolean weighted = record.length > weights;
    return new SegmentNode(
        start,
        offset,
        (short) SHORT.get(record, 4),
        Byte.toUnsignedInt(record[6]),
        record[7],
        drops,
        weighted ? (long) LONG.get(record, weights) : drops * Weights.UNIT,
        weighted ? Short.toUnsignedInt((short) SHORT.get(record, weights + Long.BYTES)) : 0,
        (long) LONG.get(record, 16),
        box);
  }

  static byte[] trailer(Layout layout, long offset) {
    var trailer = new byte[TRAILER_BYTES];
    INT.set(trailer, 4, MAGIC);
    trailer[8] = layout.weighted ? VERSION_WITH_COLUMNS : VERSION;
    trailer[9] = (byte) (layout.space.ordinal() + (layout.weighted ? WEIGHTS_COLUMN : 0));
    writeChecksum(trailer, TRAILER_BYTES, offset);
    return trailer;
  }

  /// It still lacks its checksum.
  static byte[] uncheckedTrailerOfMonths() {
    var trailer = new byte[TRAILER_BYTES];
    INT.set(trailer, 4, MAGIC);
    trailer[8] = VERSION_WITH_MONTHS;
    return trailer;
  }

  static boolean hasMonths(MemorySegment segment) {
    return Arrays.equals(
        trailerOf(segment), 4, TRAILER_BYTES, uncheckedTrailerOfMonths(), 4, TRAILER_BYTES);
  }

  private static byte[] trailerOf(MemorySegment segment) {
    var trailer = new byte[TRAILER_BYTES];
    readChecked(segment, 0, segment.byteSize() - TRAILER_BYTES, trailer, TRAILER_BYTES);
    return trailer;
  }

  static Layout readTrailer(MemorySegment segment) {
    byte[] trailer = trailerOf(segment);
    boolean weighted = trailer[8] == VERSION_WITH_COLUMNS;
    int space = Byte.toUnsignedInt(trailer[9]) ^ (weighted ? WEIGHTS_COLUMN : 0);
    if ((int) INT.get(trailer, 4) != MAGIC
        || (trailer[8] != VERSION && !weighted)
        || space >= Space.values().length) {
      throw new DamagedSegmentException(
          "not a segment of format 1 or 2: format %s, space %s".formatted(trailer[8], space));
    }
    return new Layout(Space.values()[space], weighted);
  }

  static int checksum(byte[] bytes, int from, int to) {
    var crc = new CRC32C();
    crc.update(bytes, from, to - from);
    return (int) crc.getValue();
  }

  static void writeChecksum(byte[] bytes, int length, long offset) {
    INT.set(bytes, 0, checksum(bytes, Integer.BYTES, length) + (int) offset);
  }

  /// Copies before it checks, so what is used is what was checked.
  static void readChecked(
      MemorySegment segment, long start, long offset, byte[] bytes, int length) {
    if (offset < start) {
      throw new DamagedSegmentException("no room for a record at offset " + offset);
    }
    MemorySegment.copy(segment, JAVA_BYTE, offset, bytes, 0, length);
    if ((int) INT.get(bytes, 0) != checksum(bytes, Integer.BYTES, length) + (int) offset) {
      throw new DamagedSegmentException(
          "the record at offset %s fails its checksum".formatted(offset));
    }
  }
}
