package depot.store;

import depot.query.PartitionSnapshot;
import java.util.List;

/// Keeps the segments of a snapshot mapped, whatever becomes of their files, until it is closed.
/// For one thread.
public final class SnapshotHandle implements AutoCloseable {
  private final PartitionSnapshot snapshot;
  private List<SortedRun> held;

  SnapshotHandle(PartitionSnapshot snapshot, List<SortedRun> held) {
    this.snapshot = snapshot;
    this.held = held;
  }

  public PartitionSnapshot snapshot() {
    return snapshot;
  }

  @Override
  public void close() {
    held.forEach(SortedRun::release);
    held = List.of();
  }
}
