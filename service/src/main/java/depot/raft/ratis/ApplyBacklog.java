package depot.raft.ratis;

import depot.runtime.Timing;
import java.io.InterruptedIOException;
import java.time.Duration;
import org.apache.ratis.server.RaftServer;

/// The entries that a replica knows to be committed, and has not applied. A leader serves nothing
/// until it has applied them, so a replica that has any votes as usual, but does not stand.
///
/// That cannot leave a group without a leader: while it has none, nothing more is committed, and
/// every backlog shrinks. See journal/bugs/leader-behind-in-applying.md.
final class ApplyBacklog {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(5);

  private ApplyBacklog() {}

  /// For a replica whose leader has been silent for a while, in which a sound one has caught up.
  static boolean exists(RaftServer.Division division) {
    return division.getInfo().getLastAppliedIndex() < division.getRaftLog().getLastCommittedIndex();
  }

  /// For a replica that is offered the leadership, and may have just heard of a commit. It waits
  /// for half of the time that the leader does.
  static boolean clearsSoon(RaftServer.Division division) throws InterruptedIOException {
    long deadlineNanos = System.nanoTime() + Timing.Raft.TRANSFER_TIMEOUT.toNanos() / 2;
    try {
      while (exists(division)) {
        if (System.nanoTime() - deadlineNanos > 0) {
          return false;
        }
        Thread.sleep(POLL_INTERVAL);
      }
      return true;
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    }
  }
}
