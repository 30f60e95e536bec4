package depot.store;

import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;

/// The parts of large batches that are not yet whole, each in a [SortedRun] of no versions. Which
/// are kept depends on the log alone, so every replica completes the same batches.
final class PendingBatchParts {
  /// Past this, the batch that has waited longest is forgotten, and its sender must start again.
  private static final int MAX_PARTS = 4 * BatchPart.MAX_PER_BATCH;

  private final SequencedMap<BatchPart, SortedRun> runs = new LinkedHashMap<>();

  boolean has(BatchPart part) {
    return runs.containsKey(part);
  }

  /// Whether the same batch is here in another number of parts, which would not fit with this one.
  boolean hasDifferentPartCount(BatchPart part) {
    return runs.keySet().stream()
        .anyMatch(other -> other.batch().equals(part.batch()) && other.count() != part.count());
  }

  void add(BatchPart part, SortedRun run) throws IOException {
    if (runs.size() == MAX_PARTS) {
      forget(runs.firstEntry().getKey().batch().id());
    }
    runs.put(part, run);
  }

  /// In order of arrival.
  List<BatchPart> parts() {
    return List.copyOf(runs.keySet());
  }

  List<SortedRun> all() {
    return List.copyOf(runs.values());
  }

  List<SortedRun> of(BatchKey batch) {
    var found = new ArrayList<SortedRun>();
    runs.forEach((part, run) -> {
      if (part.batch().equals(batch)) {
        found.add(run);
      }
    });
    return found;
  }

  void forgetAll() throws IOException {
    while (!runs.isEmpty()) {
      runs.pollFirstEntry().getValue().delete();
    }
  }

  void forget(Digest id) throws IOException {
    for (var entries = runs.entrySet().iterator(); entries.hasNext(); ) {
      Map.Entry<BatchPart, SortedRun> entry = entries.next();
      if (entry.getKey().batch().id().equals(id)) {
        entries.remove();
        entry.getValue().delete();
      }
    }
  }
}
