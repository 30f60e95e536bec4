package depot.raft;

import static depot.raft.TestGroup.eventually;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import depot.raft.ReplicaStatus.Phase;
import depot.raft.TestGroup.Node;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/// The first members are a, b and c. The first two found the group without the third, and their
/// leader is asked to replace it by d while its report of the founding is still on its way.
@Execution(ExecutionMode.CONCURRENT)
class MoveBeforeFoundingTest {
  private static final Duration BRIEFLY = Duration.ofSeconds(10);

  @Test
  void aSecondFoundingDoesNotRunBesideTheFirst(@TempDir Path root) throws Exception {
    var registry = new MemoryFenceRegistry();
    registry.founded = false;
    registry.mayFence = false;
    try (var group = new TestGroup(root, 0, 4, Optional.of(registry))) {
      Node a = group.node("a"), b = group.node("b"), c = group.node("c"), d = group.node("d");
      group.nodes().forEach(node -> node.knownMembers = TestGroup.peers(List.of(a, b, c)));
      a.start();
      b.start();
      d.start();
      eventually(() -> leads(a, b));
      var moved = TestGroup.peers(List.of(a, b, d));
      Stalls.happensWithin(
          BRIEFLY,
          () ->
              Stream.of(a, b)
                  .map(node -> node.replica().changeMembers(moved, BRIEFLY).join())
                  .anyMatch(RaftReply.Done.class::isInstance));

      // b's disk is emptied, and it meets c, which starts at last.
      b.stop();
      b.wipe();
      for (Node cutOff : List.of(a, d)) {
        for (Node other : List.of(b, c)) {
          group.link(cutOff, other).cut(true);
          group.link(other, cutOff).cut(true);
        }
      }
      b.start();
      c.start();
      eventually(() -> leads(b, c));
      registry.founded = true;
      eventually(() -> commits("second", b, c));

      assertThat(Stalls.happensWithin(BRIEFLY, () -> commits("first", a, d)))
          .as("the first founding acknowledges commands too")
          .isFalse();
    }
  }

  private static boolean leads(Node... nodes) {
    return Stream.of(nodes).anyMatch(node -> node.phase() == Phase.LEADING);
  }

  private static boolean commits(String line, Node... nodes) {
    return Stream.of(nodes)
        .map(node -> node.replica().submit(line.getBytes(UTF_8), Duration.ofSeconds(1)).join())
        .anyMatch(RaftReply.Done.class::isInstance);
  }
}
