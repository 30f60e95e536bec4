package depot.index;

import static depot.index.SegmentFormat.TRAILER_BYTES;
import static java.nio.ByteOrder.LITTLE_ENDIAN;

import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;

/// Counts the drops of a segment that cannot be mapped, from its last bytes. The caller has checked
/// those.
public final class SegmentEnd {
  public interface Bytes<E extends Exception> {
    byte[] read(long offset, int length) throws E;
  }

  private SegmentEnd() {}

  public static <E extends Exception> long drops(Bytes<E> segment, long segmentBytes) throws E {
    long end = segmentBytes - TRAILER_BYTES;
    MemorySegment trailer = movedToStart(segment.read(end, TRAILER_BYTES));
    if (SegmentFormat.hasMonths(trailer)) {
      return dropsOfMonths(segment, end - MonthDirectory.SIZE_BYTES);
    } else if (end == 0) {
      return 0;
    }
    SegmentFormat.Layout layout = SegmentFormat.readTrailer(trailer);
    int length = layout.recordBytes();
    MemorySegment root = movedToStart(segment.read(end - length, length));
    return SegmentFormat.readRecord(root, 0, length, layout.space().axes(), new byte[length])
        .drops();
  }

  private static <E extends Exception> long dropsOfMonths(Bytes<E> segment, long directoryEnd)
      throws E {
    int months =
        littleEndian(segment.read(directoryEnd, MonthDirectory.SIZE_BYTES)).getInt(Integer.BYTES);
    int length = months * MonthDirectory.ENTRY_BYTES;
    ByteBuffer entries = littleEndian(segment.read(directoryEnd - length, length));
    long drops = 0;
    for (int entry = 0; entry < length; entry += MonthDirectory.ENTRY_BYTES) {
      drops += entries.getLong(entry + 2 * Integer.BYTES);
    }
    return drops;
  }

  /// A checksum depends on its record's offset.
  private static MemorySegment movedToStart(byte[] record) {
    SegmentFormat.writeChecksum(record, record.length, 0);
    return MemorySegment.ofArray(record);
  }

  private static ByteBuffer littleEndian(byte[] bytes) {
    return ByteBuffer.wrap(bytes).order(LITTLE_ENDIAN);
  }
}
