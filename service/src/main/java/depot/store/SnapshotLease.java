package depot.store;

import depot.query.PartitionSnapshot;
import java.util.List;

/// Keeps the segments of a holding mapped, whatever becomes of their files, until it is closed. For
/// one thread.
public final class SnapshotLease implements AutoCloseable {
  private final PartitionSnapshot holding;
  private List<SortedRun> held;

  SnapshotLease(PartitionSnapshot holding, List<SortedRun> held) {
    this.holding = holding;
    this.held = held;
  }

  public PartitionSnapshot holding() {
    return holding;
  }

  @Override
  public void close() {
    held.forEach(SortedRun::release);
    held = List.of();
  }
}
