package depot.cluster.partition;

import depot.store.PartitionStore;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// The background work on a node's replicas: compaction.
final class Upkeep implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Upkeep.class);

  /// Two, so that one long merge does not hold up every other partition's short ones.
  private static final int MERGE_THREADS = 2;

  private static final Duration MERGE_REST = Duration.ofSeconds(1);

  private final Collection<Hosted> replicas;
  private final List<Thread> threads = new ArrayList<>();
  private volatile boolean closed;

  /// @param replicas a live view, safe for threads
  Upkeep(Collection<Hosted> replicas, RightOfWay plans) {
    this.replicas = replicas;
    for (int i = 0; i < MERGE_THREADS; i++) {
      threads.add(Thread.ofPlatform().name("merge-" + i).daemon().start(() -> merge(plans)));
    }
  }

  @Override
  public void close() {
    closed = true;
    threads.forEach(LockSupport::unpark);
  }

  /// Rests after a round in which no replica had a merge due.
  private void merge(RightOfWay plans) {
    while (!closed) {
      boolean worked = false;
      for (Hosted hosted : replicas) {
        worked |= attempt(hosted, plans);
      }
      if (!worked) {
        LockSupport.parkNanos(MERGE_REST.toNanos());
      }
    }
  }

  private boolean attempt(Hosted hosted, RightOfWay plans) {
    try {
      return hosted.replica().status().phase().running()
          && hosted.machine().use(store -> compact(hosted, store, plans)).orElse(false);
    } catch (IOException | RuntimeException failure) {
      if (!closed) {
        LOG.warn("a merge failed, and will be tried again", failure);
      }
      return false;
    }
  }

  private static Optional<Boolean> compact(Hosted hosted, PartitionStore store, RightOfWay plans)
      throws IOException {
    boolean merged = store.compact(hosted.roomBytes(), plans.giveWay());
    if (!merged && store.wantsCheckpoint()) {
      hosted.replica().requestCheckpoint();
    }
    return Optional.of(merged);
  }
}
