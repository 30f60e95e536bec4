package depot.raft.replica;

import depot.raft.ratis.RatisStateMachineAdapter;
import depot.raft.recovery.CatchUpSource;
import depot.raft.storage.Checkpoint;
import depot.runtime.Timing;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import org.apache.ratis.server.raftlog.RaftLog;

/// Decides when a running replica takes a checkpoint, and when it drops what came before.
final class CheckpointPolicy {
  private static final long MIN_IDLE_LOG_BYTES = 1 << 20;

  /// About a hundred small entries. A node may replay so many for each of hundreds of groups.
  private static final long MIN_QUIET_LOG_BYTES = 128 << 10;

  /// A peer's copy or a slow follower holds back trimming, but by no more checkpoints than this.
  private static final int MAX_UNTRIMMED_CHECKPOINTS = 64;

  /// What is kept for peers may take at most 1/N of the disk's free space.
  private static final int FREE_BYTES_PER_KEPT_BYTE = 8;

  private record Taken(Checkpoint checkpoint, long atNanos) {}

  private final RatisStateMachineAdapter adapter;
  private final RaftLog log;
  private final CatchUpSource catchUpSource;
  private final Deque<Taken> untrimmed = new ArrayDeque<>();
  private long takenAtNanos = System.nanoTime();

  /// How many of the untrimmed ones, the oldest, wait only for peers.
  private int urgent;

  CheckpointPolicy(RatisStateMachineAdapter adapter, RaftLog log, CatchUpSource catchUpSource) {
    this.adapter = adapter;
    this.log = log;
    this.catchUpSource = catchUpSource;
    untrimmed.add(new Taken(adapter.checkpoint(), takenAtNanos));
  }

  /// @param trimRequested the checkpoints so far need not wait for [Timing.Checkpoints#TRIM_DELAY]
  void maintain(boolean requested, boolean trimRequested) throws IOException {
    Duration age = Duration.ofNanos(System.nanoTime() - takenAtNanos);
    if (requested || adapter.uncheckpointedBytes() >= logBytesWorthACheckpoint(age)) {
      adapter.takeCheckpoint();
      takenAtNanos = System.nanoTime();
      untrimmed.add(new Taken(adapter.checkpoint(), takenAtNanos));
    }
    if (trimRequested) {
      urgent = untrimmed.size();
    }
    while (!untrimmed.isEmpty() && mayTrim(untrimmed.getFirst())) {
      urgent = Math.max(0, urgent - 1);
      trimTo(untrimmed.removeFirst().checkpoint);
    }
  }

  /// @param age of the last checkpoint
  static long logBytesWorthACheckpoint(Duration age) {
    if (age.compareTo(Timing.Checkpoints.QUIET_INTERVAL) >= 0) {
      return MIN_QUIET_LOG_BYTES;
    }
    return age.compareTo(Timing.Checkpoints.IDLE_INTERVAL) >= 0
        ? MIN_IDLE_LOG_BYTES
        : Checkpoint.MAX_REPLAY_BYTES;
  }

  private boolean mayTrim(Taken oldest) {
    return untrimmed.size() > MAX_UNTRIMMED_CHECKPOINTS
        || adapter.replicaDir().freeBytes()
            < FREE_BYTES_PER_KEPT_BYTE * Checkpoint.MAX_REPLAY_BYTES * untrimmed.size()
        || ((urgent > 0
                || System.nanoTime() - oldest.atNanos >= Timing.Checkpoints.TRIM_DELAY.toNanos())
            && !catchUpSource.isServingCopy()
            && !awaitedByFollower(oldest.checkpoint));
  }

  /// Just after a copy, one that is still starting counts too, or it would have to copy again. It
  /// holds back no trim that was requested.
  private boolean awaitedByFollower(Checkpoint checkpoint) {
    boolean awaitsStart = urgent == 0 && catchUpSource.hasJustServedCopy();
    return adapter.senders().values().stream()
        .filter(sender -> {
          Duration silence = awaitsStart ? sender.timeSinceContact() : sender.timeSinceRaftReply();
          return silence.compareTo(Timing.Checkpoints.TRIM_DELAY) < 0;
        })
        .anyMatch(sender -> sender.acknowledgedIndex() < checkpoint.position().index());
  }

  /// The checkpoint's own entry stays, as the predecessor that followers compare.
  @SuppressWarnings("FutureReturnValueIgnored") // Ratis logs a failure; the next purge repeats it.
  private void trimTo(Checkpoint checkpoint) throws IOException {
    checkpoint.deletePredecessors(adapter.replicaDir().directory());
    log.purge(checkpoint.position().index() - 1);
  }
}
