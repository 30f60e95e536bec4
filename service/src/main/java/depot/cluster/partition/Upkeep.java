package depot.cluster.partition;

import depot.store.PartitionStore;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// The background work on a node's replicas: compaction and the scrub.
final class Upkeep implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Upkeep.class);

  /// Two, so that one long merge does not hold up every other partition's short ones.
  private static final int MERGE_THREADS = 2;

  private static final Duration MERGE_REST = Duration.ofSeconds(1);
  private static final Duration SCRUB_REST = Duration.ofSeconds(20);

  /// A terabyte in a day and a half.
  private static final long SCRUB_BYTES_PER_SECOND = 8 << 20;

  private final Collection<Hosted> replicas;
  private final List<Thread> threads = new ArrayList<>();
  private volatile boolean closed;

  /// @param replicas a live view, safe for threads
  Upkeep(Collection<Hosted> replicas, RightOfWay plans) {
    this.replicas = replicas;
    for (int i = 0; i < MERGE_THREADS; i++) {
      start("merge-" + i, MERGE_REST, hosted -> store -> compact(hosted, store, plans));
    }
    start("scrub", SCRUB_REST, _ -> this::scrub);
  }

  @Override
  public void close() {
    closed = true;
    threads.forEach(LockSupport::unpark);
  }

  /// A chore says whether it found work. The thread rests after a round in which none did.
  private void start(
      String name, Duration rest, Function<Hosted, PartitionMachine.Use<Boolean>> chore) {
    Runnable rounds =
        () -> {
          while (!closed) {
            boolean worked = false;
            for (Hosted hosted : replicas) {
              worked |= attempt(name, hosted, chore.apply(hosted));
            }
            if (!worked) {
              LockSupport.parkNanos(rest.toNanos());
            }
          }
        };
    threads.add(Thread.ofPlatform().name(name).daemon().start(rounds));
  }

  private boolean attempt(String name, Hosted hosted, PartitionMachine.Use<Boolean> chore) {
    try {
      return hosted.replica().status().phase().running()
          && hosted.machine().use(chore).orElse(false);
    } catch (IOException | RuntimeException failure) {
      if (!closed) {
        LOG.warn("{} failed, and will be tried again", name, failure);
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

  private Optional<Boolean> scrub(PartitionStore store) {
    store.scrub(bytes -> {
      if (closed) {
        throw new CancellationException("the node is stopping");
      }
      LockSupport.parkNanos(bytes * 1_000_000_000L / SCRUB_BYTES_PER_SECOND);
    });
    return Optional.of(false);
  }
}
