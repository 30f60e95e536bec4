package depot.cluster.archive;

import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;

/// Runs beside one pin. A partition that has lost a seal is never pinned, though all its shards
/// answer, so no comparison of a cut would show its loss.
final class StuckPinWatch {
  private final RecordCheck records;
  private final Set<Integer> partitions;
  private final AtomicBoolean surveying = new AtomicBoolean();
  private volatile Optional<Comparison> found = Optional.empty();

  StuckPinWatch(RecordCheck records, Set<Integer> partitions) {
    this.records = records;
    this.partitions = Set.copyOf(partitions);
  }

  /// For the pin to poll. Once it is stuck, this has the partitions' leaders surveyed.
  boolean hasFoundLoss() {
    if (found.isEmpty() && records.isAnyStuck(partitions) && surveying.compareAndSet(false, true)) {
      Thread.startVirtualThread(() -> found = records.lossesOfStuck(partitions));
    }
    return found.isPresent();
  }

  Optional<Comparison> losses() {
    return found;
  }
}
