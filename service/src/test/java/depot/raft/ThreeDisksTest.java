package depot.raft;

import static depot.raft.TestGroup.eventually;
import static depot.raft.TestGroup.holdsThroughout;

import depot.raft.TestGroup.Node;
import depot.raft.ratis.RunningReplica;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/// Groups of four or five with no registry, like the catalog.
@Execution(ExecutionMode.CONCURRENT)
class ThreeDisksTest {
  @TempDir Path root;

  @ParameterizedTest
  @CsvSource({"5, sound", "5, empty", "4, old", "4, empty"})
  void aPowerCutNeedsNoOperatorThoughTheLeaderNeverReturns(int size, String disk) throws Exception {
    try (var group = new TestGroup(root, size, size)) {
      Node gone = group.node("a"), faulty = group.node("b");
      group.switchToThreeDisks();
      group.makeLeader(gone);
      Callable<Path> oldDisk = faulty.backUp();
      group.nodes().subList(3, size).forEach(Node::stop);
      group.write(5);
      group.stopAll();
      switch (disk) {
        case "old" -> oldDisk.call();
        case "empty" -> faulty.wipe();
        default -> {}
      }

      List<Node> rest = group.nodes().subList(1, size);
      for (Node node : rest) {
        node.start();
      }

      group.assertNothingLost(rest);
    }
  }

  /// Only the silent `a` still has what it committed with `b` and `c`.
  @Test
  void twoEmptiedDisksDoNotVouchForEachOther() throws Exception {
    try (var group = new TestGroup(root, 5, 5)) {
      group.switchToThreeDisks();
      group.nodes().subList(3, 5).forEach(Node::stop);
      group.write(5);
      group.stopAll();
      group.node("b").wipe();
      group.node("c").wipe();

      assertAllWaitForTheFirst(group);
    }
  }

  @ParameterizedTest
  @CsvSource({"3, true", "4, false"})
  void aGroupOfThreeOrOneThatHasNotSwitchedWaits(int size, boolean switched) throws Exception {
    try (var group = new TestGroup(root, size, size)) {
      if (switched) {
        group.switchToThreeDisks();
      }
      group.write(1);
      group.stopAll();

      assertAllWaitForTheFirst(group);
    }
  }

  private static void assertAllWaitForTheFirst(TestGroup group) throws Exception {
    List<Node> rest = group.nodes().stream().skip(1).toList();
    for (Node node : rest) {
      node.start();
    }
    eventually(() -> rest.stream().allMatch(it -> it.replica().status().detail().contains("[a]")));
    holdsThroughout(() -> rest.stream().noneMatch(it -> it.phase().running()));
    group.node("a").start();
    group.assertNothingLost();
  }

  /// The leader has the forgotten acknowledgment of `b` and a later one of `c`, which with its own
  /// copy would be three of five.
  @Test
  void aLeaderLearnsFromAnotherFollowerThatAnAcknowledgmentIsForgotten() throws Exception {
    Schedule.play(root, ThreeDisksTest::forgetAnAcknowledgment);
  }

  private static void forgetAnAcknowledgment(Path root) throws Exception {
    var done = new CompletableFuture<Void>();
    try (var group = new TestGroup(root, 5, 5)) {
      Node a = group.node("a"), b = group.node("b"), c = group.node("c");
      group.switchToThreeDisks();
      group.makeLeader(a);
      group.assertNothingLost();
      RunningReplica leader = Stalls.running(a);
      Stalls.keepLeading(leader, done);
      for (Node deaf : group.nodes().subList(2, 5)) {
        deaf.replication().ignorePeers((_, _) -> true);
      }
      long index = leader.log().getNextIndex();
      var _ = a.replica().submit("late".getBytes(StandardCharsets.UTF_8), TestGroup.TIMEOUT);
      Schedule.reach(() -> StaleCommitIndexTest.acknowledged(leader, b) >= index);
      group.link(a, b).cut(true);
      group.link(b, a).cut(true);
      b.stop();
      b.wipe();
      b.start();
      eventually(() -> b.phase().running());

      c.replication().ignorePeers((_, peer) -> !peer.equals("a"));
      Schedule.reach(() -> StaleCommitIndexTest.acknowledged(leader, c) >= index);

      holdsThroughout(() -> leader.log().getLastCommittedIndex() < index);
    } finally {
      done.complete(null);
    }
  }
}
