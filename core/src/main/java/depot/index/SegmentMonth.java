package depot.index;

import java.lang.foreign.MemorySegment;
import java.lang.ref.SoftReference;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/// The drops of one month of a segment with dates, or its undated drops: a tree of their own, and
/// their [DayColumn]. All the views of a segment share one instance.
final class SegmentMonth {
  /// For as many windows as are likely to be planned at once.
  private static final int MAX_SELECTIONS = 8;

  /// See [Days#monthOf].
  final int number;

  /// A bit for each day that has drops, from the lowest.
  final int dayMask;

  final long drops;
  final MemorySegment tree;

  /// Empty if only one day has drops.
  final MemorySegment column;

  private final SequencedMap<Integer, SoftReference<Segment>> selections =
      new LinkedHashMap<>(MAX_SELECTIONS, 0.75f, true);

  SegmentMonth(int number, int dayMask, long drops, MemorySegment tree, MemorySegment column) {
    this.number = number;
    this.dayMask = dayMask;
    this.drops = drops;
    this.tree = tree;
    this.column = column;
  }

  /// The drops of some of its days, on the heap. Every query of a plan wants the same, so they are
  /// kept while there is room. No lock is held meanwhile, since `make` may pause at a yield point.
  Segment selection(int days, Supplier<Segment> make) {
    Segment selected = remembered(days);
    if (selected == null) {
      selected = make.get();
      remember(days, selected);
    }
    return selected;
  }

  private synchronized @Nullable Segment remembered(int days) {
    SoftReference<Segment> reference = selections.get(days);
    return reference == null ? null : reference.get();
  }

  private synchronized void remember(int days, Segment selected) {
    selections.put(days, new SoftReference<>(selected));
    if (selections.size() > MAX_SELECTIONS) {
      selections.pollFirstEntry();
    }
  }
}
