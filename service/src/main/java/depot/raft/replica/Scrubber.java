package depot.raft.replica;

import depot.raft.ratis.RunningReplica;
import depot.runtime.PeriodicTask;
import depot.runtime.Threads;
import depot.runtime.Timing;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/// The node's background checks of its running replicas. One thread looks for missing files, one
/// reads the logs, and one the checkpoints and working files, which can take days.
final class Scrubber implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Scrubber.class);

  /// For each thread: a terabyte in a day and a half.
  private static final long MAX_BYTES_PER_SECOND = 8 << 20;

  /// A pass over more bytes than this is followed by a rest. Without one, a node with a gigabyte
  /// would read it from the disk every two minutes, for ever.
  private static final long MAX_BYTES_WITHOUT_REST = 64 << 20;

  private static final int REST_PER_READING_TIME = 30;
  private static final Duration MAX_REST = Duration.ofHours(6);

  private interface Check {
    void run(RunningReplica replica, IntConsumer onRead) throws IOException, InterruptedException;
  }

  private final Collection<ReplicaLifecycle> replicas;
  private final List<PeriodicTask> tasks;

  /// @param replicas a live view, safe for threads
  Scrubber(Collection<ReplicaLifecycle> replicas) {
    this.replicas = replicas;
    this.tasks =
        List.of(
            start(
                "scrub-names",
                Timing.Disk.EXISTENCE_SCRUB_DELAY,
                (replica, _) -> replica.diskCheck().checkFilesExist()),
            start(
                "scrub-logs",
                Timing.Disk.CONTENTS_SCRUB_DELAY,
                (replica, onRead) -> replica.diskCheck().checkLogContents(onRead)),
            start("scrub-state", Timing.Disk.CONTENTS_SCRUB_DELAY, Scrubber::checkState));
  }

  private static void checkState(RunningReplica replica, IntConsumer onRead)
      throws IOException, InterruptedException {
    replica.diskCheck().checkCheckpointContents(onRead);
    replica.adapter().machine().scrub(onRead);
  }

  private static void throttle(int bytes) {
    if (Thread.currentThread().isInterrupted()) {
      throw new CancellationException("the node is stopping");
    }
    LockSupport.parkNanos(bytes * 1_000_000_000L / MAX_BYTES_PER_SECOND);
  }

  private PeriodicTask start(String name, Duration delay, Check check) {
    return PeriodicTask.withFixedDelay(
        Threads.daemon(name),
        delay,
        delay,
        () -> {
          var read = new LongAdder();
          IntConsumer onRead =
              bytes -> {
                read.add(bytes);
                throttle(bytes);
              };
          for (ReplicaLifecycle replica : replicas) {
            check(replica, check, onRead);
          }
          Thread.sleep(restAfter(read.sum()));
        });
  }

  static Duration restAfter(long bytesRead) {
    long seconds = Math.max(0, bytesRead - MAX_BYTES_WITHOUT_REST) / MAX_BYTES_PER_SECOND;
    return Duration.ofSeconds(Math.min(REST_PER_READING_TIME * seconds, MAX_REST.toSeconds()));
  }

  private static void check(ReplicaLifecycle hosted, Check check, IntConsumer onRead)
      throws InterruptedException {
    Optional<RunningReplica> running = hosted.handle().running();
    try {
      if (running.isPresent()) {
        check.run(running.get(), onRead);
      }
    } catch (IOException e) {
      // A replica that has stopped meanwhile may have changed its files.
      if (isStillRunning(hosted, running)) {
        hosted.reportDamage(e.toString());
      }
    } catch (RuntimeException | Error e) {
      LOG.atLevel(isStillRunning(hosted, running) ? Level.WARN : Level.DEBUG)
          .setCause(e)
          .log("a scrub was interrupted by an error, and will be repeated");
    }
  }

  /// False once the replica that was being checked has stopped, or the node is stopping.
  private static boolean isStillRunning(ReplicaLifecycle hosted, Optional<RunningReplica> checked) {
    return checked.equals(hosted.handle().running()) && !Thread.currentThread().isInterrupted();
  }

  @Override
  public void close() {
    tasks.forEach(PeriodicTask::closeNow);
  }
}
