package depot.store;

import depot.query.PartitionSnapshot;
import java.util.List;

/// Keeps the segments of a snapshot mapped, whatever becomes of their files, until it is closed.
/// For one thread.
public final class SnapshotLease implements AutoCloseable {
  private final PartitionSnapshot snapshot;
  private List<SortedRun> held;

  SnapshotLease(PartitionSnapshot snapshot, List<SortedRun> held) {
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
