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
      group.write(1);
      group.assertNothingLost();
      Node slow = group.followers().getFirst();
      var restoring = new CompletableFuture<Boolean>();
      var restored = new CompletableFuture<Boolean>();
      slow.stop();
      slow.machine.duringNextRestore = () -> restoring.complete(true) && restored.join();
      try {
        slow.start();
        eventually(restoring::isDone);
        group.write(1);
        Node leader = group.leader();
        long term = leader.replica().status().term();
        long before = leader.replica().checkpoints().latest();
        leader.replica().requestCheckpoint();
        eventually(() -> leader.replica().checkpoints().latest() > before);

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
