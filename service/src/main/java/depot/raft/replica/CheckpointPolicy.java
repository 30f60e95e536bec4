package depot.raft.replica;

import depot.raft.ratis.RatisStateMachineAdapter;
import depot.raft.recovery.CatchUpSource;
import depot.raft.storage.Checkpoint;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import org.apache.ratis.server.raftlog.RaftLog;

/// Decides when a running replica takes a checkpoint, and when it drops what came before.
final class CheckpointPolicy {
  private static final long QUIET_BYTES = 1 << 20;
  private static final long QUIET_NANOS = Duration.ofSeconds(20).toNanos();

  /// For so long after a checkpoint, a follower that is a little behind still finds its entries.
  private static final long GRACE_NANOS = Duration.ofSeconds(10).toNanos();

  /// A peer's copy or a slow follower holds back trimming, but by no more checkpoints than this.
  private static final int MAX_KEPT = 64;

  /// Nor may what is kept for others take more than this fraction of the disk's free room.
  private static final int SPARE_FACTOR = 8;

  private record Taken(Checkpoint checkpoint, long atNanos) {}

  private final RatisStateMachineAdapter applier;
  private final RaftLog log;
  private final CatchUpSource donor;
  private final Deque<Taken> untrimmed = new ArrayDeque<>();
  private long takenAtNanos = System.nanoTime();

  CheckpointPolicy(RatisStateMachineAdapter applier, RaftLog log, CatchUpSource donor) {
    this.applier = applier;
    this.log = log;
    this.donor = donor;
    untrimmed.add(new Taken(applier.checkpoint(), takenAtNanos));
  }

  void tend(boolean requested) throws IOException {
    long bytes = applier.uncheckpointedBytes();
    boolean quiet = System.nanoTime() - takenAtNanos >= QUIET_NANOS;
    if (requested || bytes >= (quiet ? QUIET_BYTES : Checkpoint.MAX_REPLAY_BYTES)) {
      applier.takeCheckpoint();
      takenAtNanos = System.nanoTime();
      untrimmed.add(new Taken(applier.checkpoint(), takenAtNanos));
    }
    while (!untrimmed.isEmpty() && expired(untrimmed.getFirst())) {
      trimTo(untrimmed.removeFirst().checkpoint);
    }
  }

  private boolean expired(Taken oldest) {
    return untrimmed.size() > MAX_KEPT
        || applier.home().roomBytes()
            < SPARE_FACTOR * Checkpoint.MAX_REPLAY_BYTES * untrimmed.size()
        || (System.nanoTime() - oldest.atNanos >= GRACE_NANOS
            && !donor.lending()
            && !awaitedByFollower(oldest.checkpoint));
  }

  private boolean awaitedByFollower(Checkpoint checkpoint) {
    return applier.feeders().values().stream()
        .filter(feeder -> feeder.absence().toNanos() < GRACE_NANOS)
        .anyMatch(feeder -> feeder.getFollower().getMatchIndex() < checkpoint.position().index());
  }

  /// The checkpoint's own entry stays, as the predecessor that followers compare.
  @SuppressWarnings("FutureReturnValueIgnored") // Ratis logs a failure; the next purge repeats it.
  private void trimTo(Checkpoint checkpoint) throws IOException {
    checkpoint.deletePredecessors(applier.home().directory());
    log.purge(checkpoint.position().index() - 1);
  }
}
