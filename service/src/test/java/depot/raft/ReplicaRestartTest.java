package depot.raft;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import depot.raft.ReplicaStatus.Phase;
import depot.raft.TestGroup.Node;
import depot.raft.storage.LogPosition;
import depot.raft.storage.StoredReplica;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/// The schedules in which plain Ratis loses acknowledged entries or gives stale answers.
@Execution(ExecutionMode.CONCURRENT)
class ReplicaRestartTest {
  @TempDir Path root;

  enum Loss {
    OLD_COPY,
    EMPTY
  }

  /// Ten entries are acknowledged, the last five only on A and B, and then B's disk is rolled back.
  private record Setting(Node a, Node b, Node c) {
    static Setting prepare(TestGroup testGroup, Loss loss) throws Exception {
      testGroup.write(4);
      testGroup.assertNothingLost();
      Node c = testGroup.followers().getFirst();
      testGroup.isolate(c, true);
      Node a = testGroup.leader();
      Node b =
          testGroup.nodes().stream()
              .filter(n -> !n.equals(a) && !n.equals(c))
              .findAny()
              .orElseThrow();
      Callable<Path> rollBack = b.backUp();
      testGroup.write(5);
      b.stop();
      rollBack.call();
      if (loss == Loss.EMPTY) {
        b.wipe();
      }
      return new Setting(a, b, c);
    }
  }

  /// After a start of all, they run on their checkpoints until they have elected a leader.
  @Test
  void aReplicaIsReplayingUntilItHasAppliedItsLog() throws Exception {
    try (var testGroup = new TestGroup(root, 3, 3)) {
      testGroup.write(5);
      testGroup.assertNothingLost();
      List<String> written = testGroup.leader().machine.lines();
      testGroup.stopAll();
      for (Node node : testGroup.nodes()) {
        node.start();
      }

      for (Node node : testGroup.nodes()) {
        TestGroup.eventually(() -> node.phase().running() && !node.replica().isReplaying());
        assertThat(node.machine.lines()).isEqualTo(written);
      }
    }
  }

  @ParameterizedTest
  @EnumSource
  void aReplicaWaitsForTheOnlyOtherHolder(Loss loss) throws Exception {
    try (var testGroup = new TestGroup(root, 3, 3)) {
      var nodes = Setting.prepare(testGroup, loss);
      nodes.a.stop();
      testGroup.isolate(nodes.c, false);
      nodes.b.start();
      TestGroup.holdsThroughout(
          () -> nodes.b.phase() == Phase.WAITING && nodes.c.phase() != Phase.LEADING);
      assertThat(nodes.b.replica().status().detail()).contains("[" + nodes.a.id() + "]");
      nodes.a.start();
      testGroup.assertNothingLost();
    }
  }

  @ParameterizedTest
  @EnumSource
  void afterAPowerLossTwoThatAreBehindCopyBeforeTheyVote(Loss loss) throws Exception {
    try (var testGroup = new TestGroup(root, 3, 3)) {
      var nodes = Setting.prepare(testGroup, loss);
      testGroup.stopAll();
      LogPosition held = new StoredReplica(nodes.a.replicaDir()).log().last();
      testGroup.isolate(nodes.c, false);
      // The holder answers but can't call, so it never runs: no leader feeds the other two.
      testGroup.link(nodes.a, nodes.b).cut(true);
      testGroup.link(nodes.a, nodes.c).cut(true);
      for (Node node : testGroup.nodes()) {
        node.start();
      }
      testGroup.assertNothingLost(List.of(nodes.b, nodes.c));
      assertThat(nodes.a.phase()).isEqualTo(Phase.WAITING);
      assertThat(nodes.b.replica().status().term()).isGreaterThan(held.term());
      testGroup.isolate(nodes.a, false);
      testGroup.assertNothingLost();
    }
  }

  @Test
  void anOldDiskDoesNotHelpADeposedLeaderToCommit() throws Exception {
    try (var testGroup = new TestGroup(root, 3, 3)) {
      testGroup.assertNothingLost();
      Node deposed = testGroup.leader();
      Node b = testGroup.followers().getFirst();
      Callable<Path> rollBack = b.backUp();
      testGroup.isolate(deposed, true);
      testGroup.write(5);
      b.stop();
      rollBack.call();
      testGroup.nodes().forEach(node -> testGroup.isolate(node, true));
      testGroup.link(deposed, b).cut(false);
      testGroup.link(b, deposed).cut(false);
      b.start();
      byte[] conflicting = "conflicting".getBytes(UTF_8);
      TestGroup.holdsThroughout(() ->
          !(deposed.replica().submit(conflicting, Duration.ofSeconds(1)).join()
              instanceof RaftReply.Done));
      testGroup.nodes().forEach(node -> testGroup.isolate(node, false));
      testGroup.assertNothingLost();
    }
  }

  @Test
  void aLeaderThatIsCutOffAnswersNoRead() throws Exception {
    try (var testGroup = new TestGroup(root, 3, 3)) {
      testGroup.write(1);
      Node deposed = testGroup.leader();
      testGroup.isolate(deposed, true);
      assertThat(deposed.replica().submit(new byte[0], TestGroup.TIMEOUT).join())
          .isInstanceOf(RaftReply.NotLeader.class);
    }
  }

  @Test
  void anEmptiedFollowerRejoinsUnderTheSameLeader() throws Exception {
    try (var testGroup = new TestGroup(root, 3, 3)) {
      testGroup.write(5);
      Node follower = testGroup.followers().getFirst();
      follower.stop();
      follower.wipe();
      follower.start();
      testGroup.assertNothingLost();
    }
  }

  @Test
  void anOperatorCanDeclareAPeerLost() throws Exception {
    try (var testGroup = new TestGroup(root, 3, 3)) {
      testGroup.write(5);
      testGroup.stopAll();
      List<Node> survivors = testGroup.nodes().subList(0, 2);
      for (Node node : survivors) {
        node.start();
      }
      TestGroup.holdsThroughout(
          () -> survivors.stream().allMatch(node -> node.phase() == Phase.WAITING));
      survivors.forEach(node -> node.replication().declareLost("c"));
      testGroup.assertNothingLost(survivors);
    }
  }

  /// The gate leaves guard 4 one case: a declared loss of the very leader that counted on the lost
  /// disk.
  @Test
  void aLeaderResignsWhenAFollowerLacksWhatItAcknowledged() throws Exception {
    try (var testGroup = new TestGroup(root, 3, 3)) {
      testGroup.assertNothingLost();
      Node follower = testGroup.followers().getFirst();
      Callable<Path> rollBack = follower.backUp();
      testGroup.write(5);
      testGroup.assertNothingLost();
      long term = testGroup.leader().replica().status().term();
      follower.stop();
      rollBack.call();
      testGroup.nodes().forEach(node -> testGroup.link(follower, node).cut(true));
      follower.start();
      testGroup.nodes().forEach(node -> follower.replication().declareLost(node.id()));
      testGroup.assertNothingLost();
      assertThat(testGroup.leader().replica().status().term()).isGreaterThan(term);
    }
  }
}
