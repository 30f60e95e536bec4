package depot.cluster.partition;

import depot.raft.Replica;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/// Where a partition's batches queue for its log. Nothing overtakes in a log, so the queue there is
/// kept short; pins do not pass this door, and so wait for only that much, however great the flood.
final class WriteQueue {
  /// Enough to keep the leader's disk, the network and the followers' disks all at work.
  private static final int LOG_BYTES = 3 * Replica.MAX_COMMAND_BYTES;

  private static final int HELD_BYTES = 3 * LOG_BYTES;

  /// What a small batch counts as: 256 fit in the log.
  private static final int MIN_BYTES = LOG_BYTES / 256;

  private final Semaphore held = new Semaphore(HELD_BYTES);
  private final Semaphore inLog = new Semaphore(LOG_BYTES, true);

  interface Submission {
    PartitionReply run() throws InterruptedException;
  }

  /// Runs the submission in its turn. Empty if the queue is full, or no turn came in time.
  Optional<PartitionReply> pass(int bytes, Duration patience, Submission submission)
      throws InterruptedException {
    int weight = Math.clamp(bytes, MIN_BYTES, LOG_BYTES);
    if (!held.tryAcquire(weight)) {
      return Optional.empty();
    }
    try {
      if (!inLog.tryAcquire(weight, patience.toNanos(), TimeUnit.NANOSECONDS)) {
        return Optional.empty();
      }
      try {
        return Optional.of(submission.run());
      } finally {
        inLog.release(weight);
      }
    } finally {
      held.release(weight);
    }
  }
}
