package depot.raft.replica;

import depot.raft.ratis.RunningReplica;
import depot.raft.ratis.SharedRatisServer;
import depot.raft.storage.AppliedVersion;
import depot.raft.storage.Checkpoint;
import depot.raft.storage.EntryDigests;
import depot.raft.storage.LogPosition;
import depot.raft.storage.PeerState;
import depot.raft.storage.ReplacedFiles;
import depot.raft.storage.ReplicaDirectory;
import depot.runtime.Timing;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Periodically asks a running replica's peers three things outside Raft: whether they have
/// [committed the same entries][LogComparison], whether one has a more advanced log while nobody
/// leads, and whether every member has caught up, so that the files that a repair set aside can be
/// deleted.
final class PeerCheck {
  private static final Logger LOG = LoggerFactory.getLogger(PeerCheck.class);

  /// With less free space, files that were set aside are deleted at once.
  private static final long MIN_FREE_BYTES = 8 * Checkpoint.MAX_REPLAY_BYTES;

  /// The pause is out of step with the rounds in which replicas restart.
  private static final Duration REPEAT_DELAY = Duration.ofMillis(330);

  private static final int MAX_REPEATS = 4;

  /// After a power cut on few cores, comparisons were a third of all the calls between replicas.
  private static final int PERIODS_PER_COMPARISON_IF_OVERLOADED = 4;

  private final SharedRatisServer ratisServer;
  private final RunningReplica replica;
  private final ReplicaDirectory replicaDir;
  private final Consumer<String> onOutvoted;
  private final Consumer<LogPosition> restartToCopy;
  private final Consumer<Optional<String>> showDifference;
  private long dueAtNanos = System.nanoTime() + Timing.Replicas.PEER_CHECK_PERIOD.toNanos();
  private boolean sawLeader;
  private int periods;
  private boolean ended;
  private volatile boolean mayHaveFilesAside = true;

  /// The last entry that every member has been found to agree on.
  private volatile long agreedIndex = -1;

  PeerCheck(
      SharedRatisServer ratisServer,
      RunningReplica replica,
      Consumer<String> onOutvoted,
      Consumer<LogPosition> restartToCopy,
      Consumer<Optional<String>> showDifference) {
    this.showDifference = showDifference;
    this.ratisServer = ratisServer;
    this.replica = replica;
    this.replicaDir = replica.adapter().replicaDir();
    this.onOutvoted = onOutvoted;
    this.restartToCopy = restartToCopy;
  }

  /// Returns at once.
  void startIfDue() {
    sawLeader |= replica.leader().isPresent();
    if (System.nanoTime() - dueAtNanos >= 0) {
      boolean leaderless = !sawLeader;
      if (leaderless || mayHaveFilesAside) {
        Thread.startVirtualThread(() -> check(leaderless));
      }
      boolean mayCompare =
          ++periods % PERIODS_PER_COMPARISON_IF_OVERLOADED == 0
              || !ratisServer.peerClient.adaptiveTimeout().isOverloaded();
      if (mayCompare && replica.adapter().digests().last() > agreedIndex) {
        AppliedVersion compared = replica.adapter().markedVersion();
        Thread.startVirtualThread(() -> compareLogs(compared));
      }
      dueAtNanos = System.nanoTime() + Timing.Replicas.PEER_CHECK_PERIOD.toNanos();
      sawLeader = false;
    }
  }

  /// Call it before the run's files are read again. They may then be repaired or replaced, so a
  /// comparison that is still under way says nothing about them.
  synchronized void end() {
    ended = true;
  }

  private void compareLogs(AppliedVersion compared) {
    EntryDigests own = replica.adapter().digests();
    long last = own.last();
    boolean isLatest = compared.version() == replica.adapter().version().version();
    try {
      LogComparison.Result result =
          new LogComparison(
                  ratisServer.peerClient,
                  replicaDir.group(),
                  own,
                  compared,
                  replica.members(),
                  id -> !id.equals(ratisServer.self.id()))
              .run();
      report(result);
      if (result.complete() && isLatest) {
        agreedIndex = last;
      }
    } catch (IllegalStateException stopping) {
      LOG.debug("{}: the comparison will be repeated", replicaDir.group(), stopping);
    }
  }

  private synchronized void report(LogComparison.Result result) {
    if (!ended) {
      showDifference.accept(
          result.differences().stream().findFirst().map(LogComparison.Difference::describe));
      result.outvoted().map(LogComparison.Difference::describe).ifPresent(onOutvoted);
    }
  }

  private void check(boolean leaderless) {
    try {
      List<Path> setAside = ReplacedFiles.list(replicaDir);
      mayHaveFilesAside = !setAside.isEmpty();
      if (!leaderless && setAside.isEmpty()) {
        return;
      }
      Map<String, PeerState> answers = askPeers();
      PeerState own = replica.peerState();
      if (allMembersCaughtUp(own, answers) || replicaDir.freeBytes() < MIN_FREE_BYTES) {
        ReplacedFiles.delete(setAside);
      }
      // The peer that is ahead refuses to vote for a shorter log, and may be unable to become a
      // candidate itself: it may be the only one that holds its own removal.
      // It then restarts again and again, and does not answer meanwhile.
      for (int repeats = 0; leaderless && replica.leader().isEmpty(); repeats++) {
        LogPosition last = replica.peerState().last();
        LogPosition best =
            answers.values().stream().map(PeerState::last).reduce(last, LogPosition::max);
        if (last.precedes(best)) {
          restartToCopy.accept(best);
          return;
        } else if (repeats == MAX_REPEATS) {
          return;
        }
        Thread.sleep(REPEAT_DELAY);
        answers = askPeers();
      }
    } catch (IOException | IllegalStateException | InterruptedException e) {
      LOG.debug("{}: the check will be repeated", replicaDir.group(), e);
    }
  }

  private Map<String, PeerState> askPeers() throws InterruptedException {
    return ratisServer.peerStateCollector.ask(
        replicaDir.group(), replica.peerState().referrals(), _ -> false);
  }

  private boolean allMembersCaughtUp(PeerState own, Map<String, PeerState> answers) {
    LogPosition checkpoint = replica.adapter().checkpoint().position();
    return replica.leader().isPresent()
        && own.members().everyone().stream()
            .map(peer -> peer.id().equals(ratisServer.self.id()) ? own : answers.get(peer.id()))
            .allMatch(it -> it != null && it.running() && !it.last().precedes(checkpoint));
  }
}
