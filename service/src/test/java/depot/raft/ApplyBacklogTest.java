package depot.raft;

import static depot.raft.TestGroup.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import depot.raft.TestGroup.Node;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.server.DivisionInfo;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/// A leader serves nothing until it has applied its log, so one that is behind must not be chosen.
@Execution(ExecutionMode.CONCURRENT)
class ApplyBacklogTest {
  @TempDir Path root;

  private final CompletableFuture<Void> released = new CompletableFuture<>();

  @Test
  void aFollowerThatIsBehindInApplyingRefusesAHandover() throws Exception {
    try (var group = new TestGroup(root, 3, 3)) {
      Node behind = group.node("c");
      try {
        stall(group, group.node("a"), behind);
        for (int offer = 0; offer < 3; offer++) {
          var _ = group.leader().replica().transferLeadership("c", Duration.ofSeconds(2)).join();
          assertThat(Stalls.division(behind).getInfo().isLeader()).isFalse();
        }
        group.write(1);
      } finally {
        released.complete(null);
      }
      group.makeLeader(behind);
      group.assertNothingLost();
    }
  }

  /// Of equal logs, a takeover would choose the lowest id.
  @Test
  void theFollowerThatKeepsUpSucceedsADeadLeader() throws Exception {
    try (var group = new TestGroup(root, 3, 3)) {
      Node behind = group.node("a"), sound = group.node("b"), dead = group.node("c");
      try {
        stall(group, dead, behind);
        eventually(() -> nextIndex(sound) == nextIndex(dead));
        dead.stop();
        eventually(() -> sound.phase() == ReplicaStatus.Phase.LEADING);
      } finally {
        released.complete(null);
      }
    }
  }

  @Test
  void aGroupWhoseSurvivorsAreBothBehindElectsOneWhenItHasCaughtUp() throws Exception {
    try (var group = new TestGroup(root, 3, 3)) {
      Node dead = group.node("c");
      try {
        stall(group, dead, group.node("a"));
        stall(group, dead, group.node("b"));
        dead.stop();
        eventually(() -> Stalls.division(group.node("a")).getInfo().getLeaderId() == null);
      } finally {
        released.complete(null);
      }
      group.write(1);
    }
  }

  private static long nextIndex(Node node) throws Exception {
    return Stalls.division(node).getRaftLog().getNextIndex();
  }

  /// On busy cores the node may have taken over meanwhile, so it stalls only as a follower.
  private void stall(TestGroup group, Node leader, Node node) throws Exception {
    var behind = new CompletableFuture<Void>();
    DivisionInfo role = Stalls.division(node).getInfo();
    node.machine.beforeApply =
        () -> {
          if (role.isFollower()) {
            behind.complete(null);
            released.join();
          }
        };
    eventually(() -> {
      group.makeLeader(leader);
      group.write(1);
      return behind.isDone();
    });
  }
}
