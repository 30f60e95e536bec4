package depot.raft;

import static depot.raft.TestGroup.eventually;
import static org.awaitility.Awaitility.await;

import depot.raft.TestGroup.Node;
import depot.runtime.Timing;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

@Execution(ExecutionMode.CONCURRENT)
class SlowCopyTest {
  @Test
  void theSourceKeepsItsLogWhileACopyIsSlowToBeChecked(@TempDir Path root) throws Exception {
    try (var group = new TestGroup(root, 3, 3)) {
      Node slow = group.node("c");
      List<Node> sources = List.of(group.node("a"), group.node("b"));
      group.write(1);
      group.assertNothingLost();
      checkpointAndTrim(group, group.nodes());
      slow.stop();
      // Only whole files of the log are trimmed.
      group.write(6, 1 << 20);
      checkpointAndTrim(group, sources);
      eventually(() -> areTrimmed(sources));

      var checking = new CompletableFuture<Boolean>();
      var checked = new CompletableFuture<Boolean>();
      slow.machine.whileACopyIsRead =
          () -> {
            checking.complete(true);
            checked.join();
          };
      try {
        slow.start();
        eventually(checking::isDone);
        checkpointAndTrim(group, sources);

        await()
            .during(Timing.Checkpoints.COPY_IDLE_TIMEOUT.plusSeconds(2))
            .atMost(Duration.ofSeconds(30))
            .until(() -> !areTrimmed(sources));
      } finally {
        checked.complete(true);
      }
      group.assertNothingLost();
    }
  }

  /// Its copy has ended, and it answers no append yet. It would otherwise have to copy again.
  @Test
  void theLeaderKeepsItsLogWhileAMemberIsSlowToStartUnlessAskedToTrim(@TempDir Path root)
      throws Exception {
    try (var group = new TestGroup(root, 3, 3)) {
      Node leader = group.node("a");
      long term = leadAndStopTheLastMember(group);
      group.write(1);
      var restored = new CompletableFuture<Boolean>();
      try {
        startSlowlyAndTakeACheckpoint(group, restored);

        // One that has lost an election meanwhile has no followers to wait for.
        await()
            .during(Timing.Checkpoints.TRIM_DELAY.plusSeconds(3))
            .atMost(Duration.ofSeconds(40))
            .until(() -> !areTrimmed(List.of(leader)) || leader.replica().status().term() > term);

        leader.replica().requestTrim();
        eventually(() -> areTrimmed(List.of(leader)));
      } finally {
        restored.complete(true);
      }
      group.assertNothingLost();
    }
  }

  /// A member may wait for hours, and the checkpoints would hold every file that was merged since.
  @Test
  void butNotForLongAfterACopy(@TempDir Path root) throws Exception {
    try (var group = new TestGroup(root, 3, 3)) {
      var _ = leadAndStopTheLastMember(group);
      var restored = new CompletableFuture<Boolean>();
      try {
        startSlowlyAndTakeACheckpoint(group, restored);

        await().atMost(Duration.ofMinutes(2)).until(() -> areTrimmed(List.of(group.node("a"))));
      } finally {
        restored.complete(true);
      }
    }
  }

  /// Returns the term. Among equal logs, a copy comes from the first member's.
  private static long leadAndStopTheLastMember(TestGroup group) throws Exception {
    group.makeLeader(group.node("a"));
    long term = group.node("a").replica().status().term();
    group.write(1);
    group.assertNothingLost();
    group.node("c").stop();
    return term;
  }

  private static void startSlowlyAndTakeACheckpoint(
      TestGroup group, CompletableFuture<Boolean> restored) throws Exception {
    var restoring = new CompletableFuture<Boolean>();
    group.node("c").machine.duringNextRestore = () -> restoring.complete(true) && restored.join();
    group.node("c").start();
    eventually(restoring::isDone);
    group.write(1);
    Replica leader = group.node("a").replica();
    long before = leader.checkpoints().latest();
    leader.requestCheckpoint();
    eventually(() -> leader.checkpoints().latest() > before);
  }

  private static void checkpointAndTrim(TestGroup group, List<Node> nodes) throws IOException {
    for (Node node : nodes) {
      long before = node.replica().checkpoints().latest();
      group.write(1);
      node.replica().requestCheckpoint();
      eventually(() -> node.replica().checkpoints().latest() > before);
      node.replica().requestTrim();
    }
  }

  private static boolean areTrimmed(List<Node> nodes) throws IOException {
    for (Node node : nodes) {
      Replica.Checkpoints kept = node.replica().checkpoints();
      if (kept.oldest() < kept.latest()) {
        return false;
      }
    }
    return true;
  }
}
