package depot.cli.plans;

import depot.geometry.Drops;
import depot.index.Segment;
import depot.query.PartitionSnapshot;
import java.util.ArrayList;
import java.util.List;

/// The drops of one file, as they are read. Safe for any number of threads.
///
/// Each chunk is sorted and packed at once, so raw drops never pile up. The chunks of an unsorted
/// file all cover the same area, and an audit would have to search every one; so they are merged, a
/// few dozen at a time, which bounds the memory that a merge takes.
final class SegmentAccumulator {
  private static final int CHUNKS_PER_MERGE = 32;
  private static final int MIN_CHUNKS_TO_MERGE = 4;

  private final List<Segment> chunks = new ArrayList<>();
  private final List<Segment> merged = new ArrayList<>();

  void add(Drops drops) {
    mergeAll(addAndTakeIfFull(Segment.of(drops)));
  }

  /// A file is one batch, so its version is 1, or 0 if it has no drops. Call this once, at the end.
  PartitionSnapshot finish(int partition) {
    if (chunks.size() >= MIN_CHUNKS_TO_MERGE) {
      mergeAll(take());
    }
    merged.addAll(take());
    return PartitionSnapshot.of(partition, merged.isEmpty() ? 0 : 1, merged);
  }

  private synchronized List<Segment> addAndTakeIfFull(Segment chunk) {
    chunks.add(chunk);
    return chunks.size() < CHUNKS_PER_MERGE ? List.of() : take();
  }

  private List<Segment> take() {
    List<Segment> taken = List.copyOf(chunks);
    chunks.clear();
    return taken;
  }

  private void mergeAll(List<Segment> parts) {
    if (!parts.isEmpty()) {
      Segment whole = Segment.of(parts.getFirst().space(), parts);
      synchronized (this) {
        merged.add(whole);
      }
    }
  }
}
