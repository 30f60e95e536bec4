package depot.cluster.backup;

import depot.cluster.partition.Marks;
import depot.runtime.Threads;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// The stored versions that a node's plans must descend from, until the [RollbackCheck] has
/// compared them. Disks are put back only while their nodes are down, so once the store has had
/// none, it is not asked again until another process leads the catalog. A plan goes on without a
/// store that does not answer, and the next asks again, until such attempts have taken [#TIMEOUT]
/// in all.
final class VersionsAtStart implements Supplier<Marks> {
  private static final Logger log = LoggerFactory.getLogger(VersionsAtStart.class);

  private static final Duration TIMEOUT = Duration.ofSeconds(4);

  private final Callable<Marks> uncompared;
  private final AtomicLong wastedNanos = new AtomicLong();
  private final Supplier<Optional<String>> catalogLeader;

  /// The leader under which the store last had none.
  private volatile Optional<String> doneUnder = Optional.empty();

  /// @param catalogLeader the id of its process, if that is known
  VersionsAtStart(Callable<Marks> uncompared, Supplier<Optional<String>> catalogLeader) {
    this.catalogLeader = catalogLeader;
    this.uncompared = uncompared;
  }

  @Override
  public Marks get() {
    long leftNanos = TIMEOUT.toNanos() - wastedNanos.get();
    if (leftNanos <= 0) {
      return Marks.NONE;
    }
    Optional<String> leader = catalogLeader.get();
    if (doneUnder.isPresent() && (leader.isEmpty() || leader.equals(doneUnder))) {
      return Marks.NONE;
    }
    long startNanos = System.nanoTime();
    var reading = new FutureTask<>(uncompared);
    Threads.daemon("backup-versions").start(reading);
    try {
      Marks versions = reading.get(leftNanos, TimeUnit.NANOSECONDS);
      doneUnder = leader.filter(_ -> versions.list().isEmpty());
      return versions;
    } catch (ExecutionException | TimeoutException failure) {
      if (wastedNanos.getAndAdd(System.nanoTime() - startNanos) == 0) {
        log.warn("Plans go on before a comparison with the backup store: {}", failure.toString());
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
    return Marks.NONE;
  }
}
