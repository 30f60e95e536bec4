package depot.raft;

import static depot.raft.Schedule.reach;
import static depot.raft.Stalls.happensWithin;
import static depot.raft.Stalls.running;
import static depot.raft.TestGroup.peers;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import depot.raft.TestGroup.Node;
import depot.raft.ratis.RatisRequests;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/// The thread that hands a change of members to Ratis stalls until its replica has restarted, leads
/// again, and has fenced a member. No disk is faulty.
@Execution(ExecutionMode.CONCURRENT)
class LateChangeOfMembersTest {
  private static final Duration BRIEFLY = Duration.ofSeconds(3);

  @Test
  void aChangeFromAnEarlierRunLetsNothingCommitWithoutAHolder(@TempDir Path root) throws Exception {
    Schedule.play(root, LateChangeOfMembersTest::stallOverARestart);
  }

  private static void stallOverARestart(Path root) throws Exception {
    var registry = new MemoryFenceRegistry();
    registry.mayFence = false;
    var resume = new CompletableFuture<Void>();
    try (var group = new TestGroup(root, 3, 6, Optional.of(registry))) {
      Node a = group.node("a"), b = group.node("b"), c = group.node("c"), d = group.node("d");
      List<RaftMember> four = peers(List.of(a, b, c, d));
      List<Node> successors = List.of(b, group.node("e"), group.node("f"));
      ExecutorService submitter;
      try {
        d.start();
        group.makeLeader(a);
        group.assertNothingLost(List.of(a, b, c));
        RatisRequests earlier = running(a).requests();
        submitter = (ExecutorService) Stalls.read(earlier, "submitter");
        submitter.execute(resume::join);
        var _ = a.replica().changeMembers(four, TestGroup.TIMEOUT);
        reach(() -> !((Map<?, ?>) Stalls.read(earlier, "pending")).isEmpty());
        a.replica().reportDamage("a false alarm");
        reach(() -> submitter.isShutdown() && a.phase().running());
        group.makeLeader(a);

        // c is fenced, and the fence is still set when it is back.
        registry.delays = FenceCommand.Lift.class::isInstance;
        registry.mayFence = true;
        group.isolate(c, true);
        reach(() -> registry.record().fences("c"));
        group.isolate(c, false);
        // This attempt only keeps d running.
        var _ = a.replica().changeMembers(four, TestGroup.TIMEOUT);
        reach(() -> a.phase() == ReplicaStatus.Phase.LEADING && d.phase().running());
        for (Node near : successors) {
          for (Node far : List.of(a, c, d)) {
            group.link(near, far).cut(true);
            group.link(far, near).cut(true);
          }
        }
      } finally {
        resume.complete(null);
      }

      reach(submitter::isTerminated);
      boolean acknowledged = false;
      if (happensWithin(BRIEFLY, () -> a.replica().status().members().size() == 4)) {
        // c copies the new list as it restarts. With a, it can then elect d.
        c.replica().reportDamage("a false alarm");
        acknowledged = happensWithin(TestGroup.TIMEOUT, () -> commits(d));
      }
      for (Node newcomer : successors.subList(1, 3)) {
        newcomer.start();
      }
      registry.successors =
          silent -> Optional.of(peers(successors)).filter(_ -> silent.contains("a"));
      reach(() -> registry.record().rebuild().isPresent());
      List.of(a, c, d).forEach(Node::stop);

      registry.delays = _ -> false;
      group.assertNothingLost(successors);
      if (acknowledged) {
        assertThat(b.machine.lines()).contains("late");
      }
    }
  }

  private static boolean commits(Node node) {
    return node.replica().submit("late".getBytes(UTF_8), BRIEFLY).join() instanceof RaftReply.Done;
  }
}
