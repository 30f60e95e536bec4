package depot.raft;

import static depot.raft.TestGroup.eventually;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import depot.raft.TestGroup.Node;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/// Two members of a group run on one machine, whatever a map may say.
@Execution(ExecutionMode.CONCURRENT)
class SharedMachineTest {
  @TempDir Path root;

  @Test
  void nothingIsAcknowledgedUntilASecondMachineHasIt() throws Exception {
    try (var group = new TestGroup(root, 3, 3)) {
      Node a = group.node("a");
      Node b = group.node("b");
      Node c = group.node("c");
      restartOn(b, "a");
      group.assertNothingLost();
      group.makeLeader(a);
      c.stop();

      long before = Stalls.running(b).log().getNextIndex();
      CompletableFuture<RaftReply> reply =
          a.replica().submit("pending ".getBytes(UTF_8), TestGroup.TIMEOUT);
      eventually(() -> Stalls.running(b).log().getFlushIndex() >= before);
      TestGroup.holdsThroughout(() -> !(reply.getNow(null) instanceof RaftReply.Done));
      assertThat(List.of(a, b)).noneMatch(it -> it.machine.lines().contains("pending"));
      assertThat(List.of(a, b))
          .anyMatch(it -> it.replica().status().detail().contains("is on this machine too"));

      c.start();
      group.assertNothingLost();
      assertThat(c.machine.lines()).contains("pending");
    }
  }

  /// Three of four are a majority, and the leader's neighbour is one of them.
  @Test
  void aFollowerOnTheLeadersMachineCountsBesideOneOnAnother() throws Exception {
    try (var group = new TestGroup(root, 3, 4)) {
      Node a = group.node("a");
      Node b = group.node("b");
      Node c = group.node("c");
      Node d = group.node("d");
      group.makeLeader(a);
      restartOn(d, "a");
      group.changeMembers(a, b, c, d);
      c.stop();

      group.write(50);
      group.assertNothingLost(List.of(a, b, d));
    }
  }

  @Test
  void aSingleCopyMovesWithinItsMachine() throws Exception {
    try (var group = new TestGroup(root, 1, 2)) {
      Node b = group.node("b");
      group.write(3);
      restartOn(b, "a");
      group.nodes().forEach(node -> node.replication().allowOneMachine());

      group.changeMembers(b);

      group.assertNothingLost(List.of(b));
    }
  }

  private static void restartOn(Node node, String machine) throws IOException {
    node.stop();
    node.machineLabel = machine;
    node.start();
  }
}
