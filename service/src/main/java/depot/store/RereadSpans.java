package depot.store;

import depot.store.RunChanges.Change;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/// Finds the batches of one history whose rows another has in other portions, as after a stream was
/// read again. See [OffsetSpan].
///
/// Covered offsets alone do not show that, since a compacted source covers them with fewer rows. So
/// the rows are counted too, on the assumption that every offset outside the lacking ones has one.
public final class RereadSpans {
  private record Range(List<Change> lacking, List<Change> present) {}

  private final Map<Digest, Range> byGroup = new HashMap<>();

  /// All of these come first.
  public void addLacking(Change batch) {
    byGroup
        .computeIfAbsent(
            OffsetSpan.groupOf(batch.key().id()),
            _ -> new Range(new ArrayList<>(), new ArrayList<>()))
        .lacking()
        .add(batch);
  }

  public void addPresent(Change change) {
    Range range = byGroup.get(OffsetSpan.groupOf(change.key().id()));
    if (range != null
        && maySpan(change)
        && range.lacking().stream()
            .anyMatch(it -> OffsetSpan.areOtherPortions(it.key().id(), change.key().id()))) {
      range.present().add(change);
    }
  }

  /// Whether the present batches surely have every row of the lacking ones.
  public boolean haveEveryRow() {
    return byGroup.values().stream().allMatch(RereadSpans::hasEveryRow);
  }

  private static boolean hasEveryRow(Range range) {
    var wanted = new BitSet();
    range.lacking().forEach(it -> wanted.or(OffsetSpan.offsetsIn(it.key().id())));
    var uncovered = (BitSet) wanted.clone();
    long rows = 0;
    for (Change batch : range.present()) {
      BitSet offsets = OffsetSpan.offsetsIn(batch.key().id());
      uncovered.andNot(offsets);
      offsets.andNot(wanted);
      rows += Math.max(0, batch.drops() - offsets.cardinality());
    }
    return range.lacking().stream().allMatch(RereadSpans::maySpan)
        && uncovered.isEmpty()
        && rows >= range.lacking().stream().mapToLong(Change::drops).sum();
  }

  /// A [Tombstone], or a record of an [ErasureHistory], has more drops than any span.
  private static boolean maySpan(Change change) {
    return change.drops() <= OffsetSpan.offsetsIn(change.key().id()).cardinality();
  }
}
