package depot.raft;

import depot.raft.ReplicaStatus.Phase;
import depot.raft.Trial.Node;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

@Execution(ExecutionMode.CONCURRENT)
class DeclaredLossTest {
  @TempDir Path root;

  @Test
  void aReplicaThatHasRunSinceTheDeclarationWaitsAgain() throws Exception {
    try (var trial = new Trial(root, 3, 3)) {
      Node a = trial.node("a"), b = trial.node("b"), c = trial.node("c");
      long declaredAtNanos = System.nanoTime();
      b.replication().declareLost("a", declaredAtNanos);
      trial.isolate(c, true);
      trial.write(3);
      a.stop();

      // The disk is emptied under a running process, and the declaration is delivered once more.
      b.replication().discard(Trial.GROUP, List.of());
      Replica emptied = b.replication().host(Trial.GROUP, b.hints, b.diary);
      b.replication().declareLost("a", declaredAtNanos);
      trial.isolate(c, false);

      Trial.forAWhile(() -> emptied.status().phase() == Phase.WAITING);
      a.start();
      b.stop();
      b.start();
      trial.assertNothingLost();
    }
  }

  @Test
  void aReplicaThatWasStillWaitingForAnotherPeerHeedsAWithdrawal() throws Exception {
    try (var trial = new Trial(root, 3, 3)) {
      Node b = trial.node("b");
      trial.write(2);
      trial.stopAll();
      b.start();
      b.replication().declareLost("a");
      b.replication().withdrawLoss("a");

      trial.node("c").start();

      Trial.forAWhile(() -> b.phase() == Phase.WAITING);
    }
  }

  @Test
  void aMajorityFoundsTheGroupWithoutAMemberThatIsDeclaredLost() throws Exception {
    try (var trial = new Trial(root, 0, 4)) {
      Node a = trial.node("a"), b = trial.node("b"), d = trial.node("d");
      trial.nodes().forEach(node -> node.hints = Trial.peers(trial.nodes().subList(0, 3)));
      a.start();
      a.replication().declareLost("b");
      a.replication().declareLost("c");
      Trial.forAWhile(() -> a.phase() == Phase.WAITING);

      b.start();
      b.replication().declareLost("c");
      trial.write(2);

      d.start();
      trial.changeMembers(a, b, d);
      trial.assertNothingLost(List.of(a, b, d));
    }
  }
}
