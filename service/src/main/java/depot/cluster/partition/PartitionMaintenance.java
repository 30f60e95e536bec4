package depot.cluster.partition;

import depot.runtime.PeriodicTask;
import depot.runtime.Threads;
import depot.runtime.Timing;
import depot.store.PartitionStore;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// The background work on a node's replicas: compaction.
final class PartitionMaintenance implements AutoCloseable {
  private static final Logger log = LoggerFactory.getLogger(PartitionMaintenance.class);

  /// Two, so that one long merge does not hold up every other partition's short ones.
  private static final int MERGE_THREADS = 2;

  private final Collection<HostedPartition> replicas;
  private final List<PeriodicTask> tasks = new ArrayList<>();
  private volatile boolean closed;

  /// @param replicas a live view, safe for threads
  PartitionMaintenance(Collection<HostedPartition> replicas, CompactionThrottle throttle) {
    this.replicas = replicas;
    for (int i = 0; i < MERGE_THREADS; i++) {
      tasks.add(
          PeriodicTask.withFixedDelay(
              Threads.daemon("merge-" + i),
              Duration.ZERO,
              Timing.Disk.MERGE_DELAY,
              () -> merge(throttle)));
    }
  }

  @Override
  public void close() {
    closed = true;
    tasks.forEach(PeriodicTask::close);
  }

  /// Goes on until no replica has a merge due.
  private void merge(CompactionThrottle throttle) {
    boolean worked = true;
    while (worked && !closed) {
      worked = false;
      for (HostedPartition hosted : replicas) {
        worked |= attempt(hosted, throttle);
      }
    }
  }

  private boolean attempt(HostedPartition hosted, CompactionThrottle throttle) {
    try {
      return hosted.replica().status().phase().running()
          && hosted.machine().use(store -> compact(hosted, store, throttle)).orElse(false);
    } catch (IOException | RuntimeException failure) {
      if (!closed) {
        log.warn("A merge failed, and will be tried again", failure);
      }
      return false;
    }
  }

  private static Optional<Boolean> compact(
      HostedPartition hosted, PartitionStore store, CompactionThrottle throttle)
      throws IOException {
    boolean merged = store.compact(hosted.freeBytes(), throttle.yieldPoint());
    if (store.checkpointHoldsNeededRoom(hosted.freeBytes()) || store.restores().wantsCheckpoint()) {
      hosted.replica().requestCheckpoint();
      hosted.replica().requestTrim();
    } else if (!merged && store.wantsCheckpoint()) {
      hosted.replica().requestCheckpoint();
    }
    return Optional.of(merged);
  }
}
