package depot.store;

import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;

/// The parts of large batches that are not yet whole, each in a [Run] of no versions. Which are
/// kept depends on the log alone, so every replica completes the same batches.
final class Uploads {
  /// Past this, the batch that has waited longest is forgotten, and its sender must start again.
  private static final int MOST_PARTS = 4 * Part.MOST_IN_A_BATCH;

  private final SequencedMap<Part, Run> runs = new LinkedHashMap<>();

  boolean has(Part part) {
    return runs.containsKey(part);
  }

  /// Whether the same batch is here in another number of parts, which would not fit with this one.
  boolean isCutOtherwise(Part part) {
    return runs.keySet().stream()
        .anyMatch(other -> other.batch().equals(part.batch()) && other.count() != part.count());
  }

  void add(Part part, Run run) throws IOException {
    if (runs.size() == MOST_PARTS) {
      forget(runs.firstEntry().getKey().batch().id());
    }
    runs.put(part, run);
  }

  /// In order of arrival.
  List<Part> parts() {
    return List.copyOf(runs.keySet());
  }

  List<Run> all() {
    return List.copyOf(runs.values());
  }

  List<Run> of(BatchKey batch) {
    var found = new ArrayList<Run>();
    runs.forEach((part, run) -> {
      if (part.batch().equals(batch)) {
        found.add(run);
      }
    });
    return found;
  }

  void forget(Digest id) throws IOException {
    for (var entries = runs.entrySet().iterator(); entries.hasNext(); ) {
      Map.Entry<Part, Run> entry = entries.next();
      if (entry.getKey().batch().id().equals(id)) {
        entries.remove();
        entry.getValue().delete();
      }
    }
  }
}
