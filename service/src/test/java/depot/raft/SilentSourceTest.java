package depot.raft;

import static depot.raft.Schedule.reach;
import static depot.raft.Stalls.running;
import static depot.raft.TestGroup.eventually;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import depot.raft.TestGroup.Node;
import depot.raft.ratis.RunningReplica;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/// With no leader, a replica restarts to copy from a peer that is ahead and cannot be elected.
@Execution(ExecutionMode.CONCURRENT)
class SilentSourceTest {
  /// How often one round of questions to two peers looks at the declared losses.
  private static final int LOOKS_PER_ROUND = 4;

  /// One that holds its own removal restarts every second, and does not answer meanwhile.
  @Test
  void aPeerThatMissesOneRoundIsAskedAgain(@TempDir Path root) throws Exception {
    Schedule.play(root, SilentSourceTest::silenceTheFirstRound);
  }

  private static void silenceTheFirstRound(Path root) throws Exception {
    try (var group = new TestGroup(root, 3, 3)) {
      Node a = group.node("a");
      Node c = group.node("c");
      group.node("b").stop();
      group.makeLeader(a);
      RunningReplica before = running(c);
      group.link(a, c).cut(true);
      var _ = a.replica().submit("tail".getBytes(UTF_8), Duration.ZERO);
      reach(() -> running(a).log().getFlushIndex() > before.log().getFlushIndex());

      // The loss of a stranger changes nothing, but tells how far the restart has come.
      var looks = new AtomicInteger();
      c.replication()
          .declareLost(
              "stranger",
              System.nanoTime() + Duration.ofDays(1).toNanos(),
              _ -> {
                group.link(c, a).cut(looks.incrementAndGet() <= LOOKS_PER_ROUND);
                return List.of();
              });
      eventually(() -> looks.get() > 0 && c.phase().running());

      assertThat(running(c).log().getFlushIndex()).isGreaterThan(before.log().getFlushIndex());
    }
  }
}
