package depot.cluster.partition;

import depot.raft.Replica;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/// Queues a partition's batches in front of its log. A log is first in, first out, so few bytes are
/// let into it at once. Pins bypass this queue, and so wait for only those bytes, however many
/// batches are waiting.
final class WriteQueue {
  /// Enough to keep the leader's disk, the network and the followers' disks all at work.
  private static final int MAX_IN_LOG_BYTES = 3 * Replica.MAX_COMMAND_BYTES;

  private static final int MAX_HELD_BYTES = 3 * MAX_IN_LOG_BYTES;

  /// What a small batch counts as: 256 fit in the log.
  private static final int MIN_BATCH_BYTES = MAX_IN_LOG_BYTES / 256;

  private final Semaphore held = new Semaphore(MAX_HELD_BYTES);
  private final Semaphore inLog = new Semaphore(MAX_IN_LOG_BYTES, true);

  interface Submission {
    PartitionReply run() throws InterruptedException;
  }

  /// Runs the submission in its turn. Empty if the queue is full, or no turn came in time.
  Optional<PartitionReply> submit(int bytes, Duration timeout, Submission submission)
      throws InterruptedException {
    int weight = Math.clamp(bytes, MIN_BATCH_BYTES, MAX_IN_LOG_BYTES);
    if (!held.tryAcquire(weight)) {
      return Optional.empty();
    }
    try {
      if (!inLog.tryAcquire(weight, timeout.toNanos(), TimeUnit.NANOSECONDS)) {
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
