package depot.index;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.nio.ByteOrder.LITTLE_ENDIAN;

import depot.geometry.Days;
import depot.geometry.Drops;
import depot.geometry.Space;
import depot.lab.fuzz.FuzzSeeds;
import depot.lab.fuzz.FuzzTarget;
import depot.query.DayFilter;
import depot.query.PartitionSnapshot;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.time.LocalDate;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/// Fuzzing of segments with dates, with every checksum recomputed.
final class DatedSegmentTarget {
  private static final int FIRST_DAY = Days.of(LocalDate.of(2026, 1, 20));
  private static final int EVERY_MONTH = 0xFFF;
  private static final int ROWS = 9;

  private DatedSegmentTarget() {}

  static FuzzTarget create() {
    return new FuzzTarget(
        "segment-dated",
        DamagedSegmentException.class,
        input -> {
          reseal(input);
          walk(Segment.open(MemorySegment.ofArray(input)));
        },
        () ->
            Stream.of(
                    drops(Space.GEO, 1, false),
                    drops(Space.GEO, 5, true),
                    drops(Space.EUCLIDEAN_3, 9, false))
                .map(drops -> Segment.of(drops).bytes().toArray(JAVA_BYTE))
                .toList());
  }

  /// The first is undated, unless they are a day apart.
  private static Drops drops(Space space, int daysApart, boolean weighted) {
    var places = FuzzSeeds.drops(space, ROWS);
    return new Drops(
        places,
        null,
        weighted ? LongStream.rangeClosed(1, places.size()).map(row -> 250 * row).toArray() : null,
        IntStream.range(0, places.size())
            .map(row -> row == 0 && daysApart > 1 ? Days.NONE : FIRST_DAY + daysApart * row)
            .toArray());
  }

  private static void walk(Segment segment) {
    Space space = segment.space();
    new DayFilter(space, FIRST_DAY + 3, FIRST_DAY + 30, EVERY_MONTH, true)
        .view(PartitionSnapshot.of(0, 1, List.of(segment)));
    Drops others = drops(space, 2, false);
    List<Segment> parts = List.of(segment, Segment.of(others));
    Segment.page(space, parts, Optional.empty(), 4);
    Segment merged = Segment.of(space, parts);
    segment.check();
    FuzzTarget.require(
        merged.drops() == segment.drops() + others.size(), "a merge keeps every drop");
  }

  private static void reseal(byte[] bytes) {
    int trailer = bytes.length - SegmentFormat.TRAILER_BYTES;
    int size = trailer - MonthDirectory.SIZE_BYTES;
    if (size < 0) {
      return;
    }
    SegmentTargets.seal(bytes, trailer, bytes.length);
    SegmentTargets.seal(bytes, size, trailer);
    long months = ByteBuffer.wrap(bytes).order(LITTLE_ENDIAN).getInt(size + Integer.BYTES);
    long start = size - Integer.BYTES - months * MonthDirectory.ENTRY_BYTES;
    if (months < 0 || start < 0) {
      return;
    }
    SegmentTargets.seal(bytes, (int) start, size);
    MonthDirectory directory = MonthDirectory.read(MemorySegment.ofArray(bytes));
    Consumer<byte[]> resealTree = tree -> SegmentTargets.reseal(tree, 0, tree.length);
    rewrite(directory.allTime(), resealTree);
    for (SegmentMonth month : directory.months()) {
      rewrite(month.tree, resealTree);
      rewrite(
          month.column,
          column -> {
            for (int at = 0; at + Integer.BYTES < column.length; at += DayColumn.BLOCK_BYTES) {
              SegmentTargets.seal(column, at, Math.min(column.length, at + DayColumn.BLOCK_BYTES));
            }
          });
    }
  }

  private static void rewrite(MemorySegment slice, Consumer<byte[]> change) {
    byte[] bytes = slice.toArray(JAVA_BYTE);
    change.accept(bytes);
    slice.copyFrom(MemorySegment.ofArray(bytes));
  }
}
