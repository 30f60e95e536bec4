package depot.index;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import depot.geometry.Days;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/// The bytes of a segment with dates, little-endian. Each `tree` is a whole segment without dates,
/// as in [SegmentFormat], so a query reads it like any other.
///
/// ```
/// dated     = (tree column)* tree? directory size trailer     column: see DayColumn
/// directory = checksum:4 (month:4 dayMask:4 drops:8 treeBytes:8 columnBytes:8)*
/// size      = checksum:4 months:4
/// ```
///
/// The months ascend, from the undated drops. The last tree has the drops of all time, and is left
/// out if just one month has any.
///
/// @param allTime the tree of all the drops
/// @param months those that have drops; none if no drop has a date
record MonthDirectory(MemorySegment allTime, List<SegmentMonth> months) {
  static final int ENTRY_BYTES = 32;
  static final int SIZE_BYTES = 8;
  private static final int LAST_MONTH = Days.monthOf(Days.LAST);

  /// A month that has been written. Removals may have left it with no drops.
  record Entry(int month, int dayMask, long drops, long treeBytes, long columnBytes) {
    private boolean isPossible() {
      if (month < 0
          || month > LAST_MONTH
          || (month != Days.NONE && !Days.isDay(Days.firstOf(month)))) {
        return false;
      }
      int days = month == Days.NONE ? 1 : Days.yearMonth(month).lengthOfMonth();
      return dayMask >>> days == 0
          && drops >= 0
          && (drops == 0) == (dayMask == 0)
          && treeBytes >= 0
          && columnBytes >= 0;
    }
  }

  /// Of a segment with dates or without.
  static MonthDirectory read(MemorySegment segment) {
    if (!SegmentFormat.hasMonths(segment)) {
      return new MonthDirectory(segment, List.of());
    }
    long sizeOffset = segment.byteSize() - SegmentFormat.TRAILER_BYTES - SIZE_BYTES;
    int size = readChecked(segment, sizeOffset, SIZE_BYTES).getInt();
    require(size >= 0 && size <= LAST_MONTH);
    int length = Integer.BYTES + size * ENTRY_BYTES;
    long end = sizeOffset - length;
    ByteBuffer bytes = readChecked(segment, end, length);
    var months = new ArrayList<SegmentMonth>();
    long offset = 0;
    for (int previous = -1; bytes.hasRemaining(); ) {
      var entry =
          new Entry(
              bytes.getInt(), bytes.getInt(), bytes.getLong(), bytes.getLong(), bytes.getLong());
      require(
          entry.isPossible()
              && entry.month > previous
              && entry.treeBytes <= end - offset - entry.columnBytes);
      if (entry.drops > 0) {
        months.add(
            new SegmentMonth(
                entry.month,
                entry.dayMask,
                entry.drops,
                segment.asSlice(offset, entry.treeBytes),
                segment.asSlice(offset + entry.treeBytes, entry.columnBytes)));
      }
      offset += entry.treeBytes + entry.columnBytes;
      previous = entry.month;
    }
    require((offset == end) == (months.size() == 1));
    return of(
        offset == end ? months.getFirst().tree : segment.asSlice(offset, end - offset), months);
  }

  static MonthDirectory of(MemorySegment allTime, List<SegmentMonth> months) {
    boolean dated = !months.isEmpty() && months.getLast().number != Days.NONE;
    return new MonthDirectory(allTime, dated ? List.copyOf(months) : List.of());
  }

  /// Ends a segment whose trees and columns have been written.
  ///
  /// @param offset how many bytes those took
  static void write(List<Entry> entries, long offset, Segment.Sink sink) {
    var directory = new byte[Integer.BYTES + entries.size() * ENTRY_BYTES];
    ByteBuffer bytes = afterChecksum(directory);
    for (Entry entry : entries) {
      bytes.putInt(entry.month).putInt(entry.dayMask).putLong(entry.drops);
      bytes.putLong(entry.treeBytes).putLong(entry.columnBytes);
    }
    var size = new byte[SIZE_BYTES];
    afterChecksum(size).putInt(entries.size());
    long at = offset;
    for (byte[] piece : List.of(directory, size, SegmentFormat.uncheckedTrailerOfMonths())) {
      SegmentFormat.writeChecksum(piece, piece.length, at);
      sink.append(piece, piece.length);
      at += piece.length;
    }
  }

  private static ByteBuffer readChecked(MemorySegment segment, long offset, int length) {
    var bytes = new byte[length];
    SegmentFormat.readChecked(segment, 0, offset, bytes, length);
    return afterChecksum(bytes);
  }

  private static ByteBuffer afterChecksum(byte[] bytes) {
    return ByteBuffer.wrap(bytes).order(LITTLE_ENDIAN).position(Integer.BYTES);
  }

  private static void require(boolean holds) {
    if (!holds) {
      throw new DamagedSegmentException("the directory of months does not fit its segment");
    }
  }
}
