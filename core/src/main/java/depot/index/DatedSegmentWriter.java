package depot.index;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import depot.geometry.Days;
import depot.geometry.Drops;
import depot.geometry.Space;
import depot.spatial.NestedGrid;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/// Writes a segment with dates, month by month: see [MonthDirectory].
final class DatedSegmentWriter {
  /// A month's column is made along with its tree, and waits on the heap. With more drops than
  /// this, the month is read a second time instead.
  private static final long MAX_BUFFERED_DROPS = 1 << 23;

  private static final int COPY_BUFFER_BYTES = 64 << 10;
  private static final Segment.Sink NOWHERE = (_, _) -> {};

  private final Space space;
  private final Segment.Sink sink;
  private final List<MonthDirectory.Entry> entries = new ArrayList<>();
  private long written;

  private DatedSegmentWriter(Space space, Segment.Sink sink) {
    this.space = space;
    this.sink = sink;
  }

  /// @param order that of the rows' places
  static void write(Drops drops, int[] order, Segment.Sink sink, Consumer<Segment.Sink> allTime) {
    var starts = new int[Days.monthOf(Days.LAST) + 2];
    for (int row = 0; row < order.length; row++) {
      starts[Days.monthOf(drops.day(row)) + 1]++;
    }
    for (int month = 1; month < starts.length; month++) {
      starts[month] += starts[month - 1];
    }
    int[] ends = starts.clone();
    var byMonth = new int[order.length];
    for (int row : order) {
      byMonth[ends[Days.monthOf(drops.day(row))]++] = row;
    }
    var writer = new DatedSegmentWriter(drops.space(), sink);
    for (int month = 0; month < starts.length; month++) {
      if (starts[month] < ends[month]) {
        int[] rows = Arrays.copyOfRange(byMonth, starts[month], ends[month]);
        writer.writeMonth(month, drops.isWeighted(), rows.length, out -> out.addRows(drops, rows));
      }
    }
    writer.finish(allTime);
  }

  /// The drops of some parts, less those of others. A month that only one part has is copied.
  static void merge(
      Space space,
      List<Segment> added,
      List<Segment> taken,
      Segment.Sink sink,
      Consumer<Segment.Sink> allTime) {
    Map<Integer, List<Segment>> addedByMonth = byMonth(added);
    Map<Integer, List<Segment>> takenByMonth = byMonth(taken);
    var months = new TreeSet<>(addedByMonth.keySet());
    months.addAll(takenByMonth.keySet());
    var writer = new DatedSegmentWriter(space, sink);
    for (int month : months) {
      List<Segment> plus = addedByMonth.getOrDefault(month, List.of());
      List<Segment> minus = takenByMonth.getOrDefault(month, List.of());
      long drops = plus.stream().mapToLong(Segment::drops).sum();
      if (minus.isEmpty() && plus.size() == 1 && drops == plus.getFirst().onlyMonth().drops) {
        writer.copy(plus.getFirst());
      } else {
        writer.writeMonth(
            month,
            Segment.anyHasWeights(plus) || Segment.anyHasWeights(minus),
            drops,
            out -> {
              for (var merged = new DayMerge(space, plus, minus, Optional.empty());
                  merged.next(); ) {
                out.add(merged.place, 0, merged.totals);
              }
            });
      }
    }
    writer.finish(allTime);
  }

  private static Map<Integer, List<Segment>> byMonth(List<Segment> parts) {
    return DatedSegments.monthsOf(parts).stream().collect(Collectors.groupingBy(Segment::month));
  }

  private void append(byte[] bytes, int length) {
    sink.append(bytes, length);
    written += length;
  }

  /// It is checked first, or the checksum of the new file would vouch for damage in the old.
  private void copy(Segment part) {
    part.check();
    SegmentMonth month = part.onlyMonth();
    for (MemorySegment bytes : List.of(month.tree, month.column)) {
      for (long done = 0; done < bytes.byteSize(); done += COPY_BUFFER_BYTES) {
        int length = (int) Math.min(COPY_BUFFER_BYTES, bytes.byteSize() - done);
        append(bytes.asSlice(done, length).toArray(JAVA_BYTE), length);
      }
    }
    entries.add(
        new MonthDirectory.Entry(
            month.number,
            month.dayMask,
            month.drops,
            month.tree.byteSize(),
            month.column.byteSize()));
  }

  /// @param places adds the month's places in order, and may be called twice
  private void writeMonth(
      int month, boolean weighted, long maxDrops, Consumer<MonthWriter> places) {
    boolean buffered = maxDrops <= MAX_BUFFERED_DROPS;
    var blocks = new ArrayList<byte[]>();
    Segment.Sink buffer = (bytes, length) -> blocks.add(Arrays.copyOf(bytes, length));
    long start = written;
    var first = new MonthWriter(space, month, weighted, this::append, buffered ? buffer : NOWHERE);
    first.write(places);
    long treeEnd = written;
    if (Integer.bitCount(first.dayMask) > 1) {
      blocks.forEach(block -> append(block, block.length));
      if (!buffered) {
        new MonthWriter(space, month, weighted, NOWHERE, this::append).write(places);
      }
    }
    entries.add(
        new MonthDirectory.Entry(
            month, first.dayMask, first.drops, treeEnd - start, written - treeEnd));
  }

  private void finish(Consumer<Segment.Sink> allTime) {
    if (entries.stream().filter(entry -> entry.drops() > 0).count() != 1) {
      allTime.accept(this::append);
    }
    MonthDirectory.write(entries, written, sink);
  }

  private static final class MonthWriter {
    private final int month;
    private final int firstDay;
    private final SegmentWriter tree;
    private final DayColumn.Writer column;
    int dayMask;
    long drops;

    MonthWriter(
        Space space, int month, boolean weighted, Segment.Sink treeSink, Segment.Sink columnSink) {
      this.month = month;
      this.firstDay = Days.firstOf(month);
      this.tree = new SegmentWriter(space, weighted, treeSink);
      this.column = new DayColumn.Writer(weighted, columnSink);
    }

    void write(Consumer<MonthWriter> places) {
      places.accept(this);
      tree.finish();
      column.finish();
    }

    /// @param rows in the order of their places
    void addRows(Drops all, int[] rows) {
      var totals = new DayTotals(month, month);
      double[] coordinates = all.places().coordinates();
      int axes = all.space().axes();
      for (int i = 0; i < rows.length; i++) {
        int row = rows[i];
        totals.add(all.day(row), all.count(row), all.weight(row));
        if (i + 1 == rows.length
            || NestedGrid.compare(coordinates, row * axes, coordinates, rows[i + 1] * axes, axes)
                != 0) {
          add(coordinates, row * axes, totals);
          totals.clear();
        }
      }
    }

    void add(double[] coordinates, int offset, DayTotals totals) {
      long count = 0;
      long weight = 0;
      for (int day = totals.first(); day >= 0; day = totals.after(day)) {
        Segment.requireRemainder(totals.count(day), totals.weight(day));
        if (totals.count(day) > 0) {
          column.add(day - firstDay, totals.count(day), totals.weight(day));
          dayMask |= 1 << (day - firstDay);
          count += totals.count(day);
          weight += totals.weight(day);
        }
      }
      if (count > 0) {
        tree.add(coordinates, offset, count, weight);
        drops += count;
      }
    }
  }
}
