package depot.raft.replica;

import depot.raft.ratis.RunningReplica;
import depot.raft.ratis.SharedRatisServer;
import depot.raft.storage.Checkpoint;
import depot.raft.storage.LogPosition;
import depot.raft.storage.PeerState;
import depot.raft.storage.ReplicaDirectory;
import depot.raft.storage.SetAside;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// What a running replica must now and then ask its peers outside Raft: whether one has a more
/// advanced log while nobody leads, and whether the group is whole, so that the files that a repair
/// set aside can go.
final class PeerCheck {
  private static final Logger LOG = LoggerFactory.getLogger(PeerCheck.class);
  private static final long INTERVAL_NANOS = Duration.ofSeconds(10).toNanos();

  /// With less room, files that were set aside give way to new entries.
  private static final long MIN_ROOM_BYTES = 8 * Checkpoint.MAX_REPLAY_BYTES;

  private final SharedRatisServer engine;
  private final RunningReplica replica;
  private final ReplicaDirectory home;
  private final Runnable startOver;
  private long dueAtNanos = System.nanoTime() + INTERVAL_NANOS;
  private boolean sawLeader;
  private volatile boolean mayHaveFilesAside = true;

  PeerCheck(SharedRatisServer engine, RunningReplica replica, Runnable startOver) {
    this.engine = engine;
    this.replica = replica;
    this.home = replica.applier().home();
    this.startOver = startOver;
  }

  /// Returns at once.
  void tend() {
    sawLeader |= replica.leader().isPresent();
    if (System.nanoTime() - dueAtNanos >= 0) {
      boolean leaderless = !sawLeader;
      if (leaderless || mayHaveFilesAside) {
        Thread.startVirtualThread(() -> check(leaderless));
      }
      dueAtNanos = System.nanoTime() + INTERVAL_NANOS;
      sawLeader = false;
    }
  }

  private void check(boolean leaderless) {
    try {
      List<Path> setAside = SetAside.list(home);
      mayHaveFilesAside = !setAside.isEmpty();
      if (!leaderless && setAside.isEmpty()) {
        return;
      }
      Map<String, PeerState> answers =
          engine.rollCall.ask(home.group(), replica.standing().referrals());
      PeerState own = replica.standing();
      if (whole(own, answers) || home.roomBytes() < MIN_ROOM_BYTES) {
        SetAside.delete(setAside);
      }
      // The peer that is ahead refuses to vote for a shorter log, and may be unable to stand
      // itself:
      // it may be the only one that holds its own removal.
      if (leaderless
          && replica.leader().isEmpty()
          && answers.values().stream().anyMatch(peer -> own.last().precedes(peer.last()))) {
        startOver.run();
      }
    } catch (IOException | IllegalStateException e) {
      LOG.debug("{}: the check will be repeated", home.group(), e);
    }
  }

  private boolean whole(PeerState own, Map<String, PeerState> answers) {
    LogPosition checkpoint = replica.applier().checkpoint().position();
    return replica.leader().isPresent()
        && own.members().everyone().stream()
            .map(peer -> peer.id().equals(engine.self.id()) ? own : answers.get(peer.id()))
            .allMatch(it -> it != null && it.running() && !it.last().precedes(checkpoint));
  }
}
