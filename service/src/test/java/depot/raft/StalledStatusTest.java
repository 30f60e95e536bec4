package depot.raft;

import static depot.raft.Schedule.reach;
import static org.assertj.core.api.Assertions.assertThat;

import depot.raft.TestGroup.Node;
import depot.raft.ratis.RunningReplica;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/// A former member deletes its replica on the word of a leader, whose term bounds what is deleted.
@Execution(ExecutionMode.CONCURRENT)
class StalledStatusTest {
  @Test
  void aLeaderThatIsReplacedWhileItsStatusIsReadClaimsNoLaterTerm(@TempDir Path root)
      throws Exception {
    Schedule.play(root, StalledStatusTest::replaceLeader);
  }

  private static void replaceLeader(Path root) throws Exception {
    try (var group = new TestGroup(root, 3, 3)) {
      Node a = group.node("a"), b = group.node("b");
      group.makeLeader(a);
      RunningReplica leader = Stalls.running(a);
      Thread reader = Thread.currentThread();
      var stalled = new AtomicBoolean();
      var lastLedAtMost = new long[1];
      Stalls.afterRoleIsRead(
          leader,
          () -> {
            if (Thread.currentThread().equals(reader) && !stalled.getAndSet(true)) {
              lastLedAtMost[0] = leader.peerState().term();
              group.makeLeader(b);
              TestGroup.eventually(() -> leader.peerState().term() > lastLedAtMost[0]);
            }
          });

      ReplicaStatus status = leader.status();

      reach(() -> status.phase() == ReplicaStatus.Phase.LEADING);
      assertThat(status.term()).isLessThanOrEqualTo(lastLedAtMost[0]);
    }
  }
}
