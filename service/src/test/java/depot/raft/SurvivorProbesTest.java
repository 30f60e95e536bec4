package depot.raft;

import static depot.raft.TestGroup.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import depot.raft.TestGroup.Node;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// A replica with no leader asks its peers whether it is the only survivor.
class SurvivorProbesTest {
  @Test
  void aStarvedNodeLeavesAPeerAloneThatHasJustAnswered(@TempDir Path root) throws IOException {
    var registry = new MemoryFenceRegistry();
    registry.mayFence = false;
    try (var group = new TestGroup(root, 3, 3, Optional.of(registry))) {
      group.switchToThreeDisks();
      eventually(() -> registry.record().adopted());
      Node watcher = group.node("a");
      registry.down = true;
      group.node("b").stop();
      group.node("c").stop();
      Stalls.rememberDelays(watcher);
      long sinceNanos = System.nanoTime();

      group.node("b").start();

      var answers = new TreeSet<Long>();
      eventually(() -> {
        lastAnswerNanos(watcher, "b").filter(at -> at - sinceNanos > 0).ifPresent(answers::add);
        return answers.size() == 3;
      });
      assertThat(Duration.ofNanos(answers.getLast() - answers.getFirst()))
          .as("two pauses")
          .isGreaterThanOrEqualTo(Duration.ofSeconds(6));
    }
  }

  private static Optional<Long> lastAnswerNanos(Node node, String peer) {
    return ((Optional<?>) Stalls.read(node.replica(), "fenceKeeper"))
        .map(keeper -> Stalls.read(Stalls.read(keeper, "survivorWatch"), "aliveAtNanos"))
        .map(byPeer -> (Long) ((Map<?, ?>) byPeer).get(peer));
  }
}
