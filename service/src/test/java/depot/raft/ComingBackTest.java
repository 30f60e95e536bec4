package depot.raft;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import depot.raft.ReplicaStatus.Phase;
import depot.raft.Trial.Node;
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
class ComingBackTest {
  @TempDir Path root;

  enum Loss {
    OLD_COPY,
    EMPTY
  }

  /// Ten entries are acknowledged, the last five only on A and B, and then B's disk goes back.
  private record Setting(Node a, Node b, Node c) {
    static Setting prepare(Trial trial, Loss loss) throws Exception {
      trial.write(4);
      trial.assertNothingLost();
      Node c = trial.followers().getFirst();
      trial.isolate(c, true);
      Node a = trial.leader();
      Node b =
          trial.nodes().stream().filter(n -> !n.equals(a) && !n.equals(c)).findAny().orElseThrow();
      Callable<Path> rollBack = b.backUp();
      trial.write(5);
      b.stop();
      rollBack.call();
      if (loss == Loss.EMPTY) {
        b.wipe();
      }
      return new Setting(a, b, c);
    }
  }

  @ParameterizedTest
  @EnumSource
  void aReplicaWaitsForTheOnlyOtherHolder(Loss loss) throws Exception {
    try (var trial = new Trial(root, 3, 3)) {
      var nodes = Setting.prepare(trial, loss);
      nodes.a.stop();
      trial.isolate(nodes.c, false);
      nodes.b.start();
      Trial.forAWhile(() -> nodes.b.phase() == Phase.WAITING && nodes.c.phase() != Phase.LEADING);
      assertThat(nodes.b.replica().status().detail()).contains("[" + nodes.a.id() + "]");
      nodes.a.start();
      trial.assertNothingLost();
    }
  }

  @ParameterizedTest
  @EnumSource
  void afterAPowerLossTwoThatAreBehindCopyBeforeTheyVote(Loss loss) throws Exception {
    try (var trial = new Trial(root, 3, 3)) {
      var nodes = Setting.prepare(trial, loss);
      trial.stopAll();
      LogPosition held = new StoredReplica(nodes.a.home()).log().last();
      trial.isolate(nodes.c, false);
      // The holder answers but can't call, so it never runs: no leader feeds the other two.
      trial.link(nodes.a, nodes.b).cut(true);
      trial.link(nodes.a, nodes.c).cut(true);
      for (Node node : trial.nodes()) {
        node.start();
      }
      trial.assertNothingLost(List.of(nodes.b, nodes.c));
      assertThat(nodes.a.phase()).isEqualTo(Phase.WAITING);
      assertThat(nodes.b.replica().status().term()).isGreaterThan(held.term());
      trial.isolate(nodes.a, false);
      trial.assertNothingLost();
    }
  }

  @Test
  void anOldDiskDoesNotHelpADeposedLeaderToCommit() throws Exception {
    try (var trial = new Trial(root, 3, 3)) {
      trial.assertNothingLost();
      Node deposed = trial.leader();
      Node b = trial.followers().getFirst();
      Callable<Path> rollBack = b.backUp();
      trial.isolate(deposed, true);
      trial.write(5);
      b.stop();
      rollBack.call();
      trial.nodes().forEach(node -> trial.isolate(node, true));
      trial.link(deposed, b).cut(false);
      trial.link(b, deposed).cut(false);
      b.start();
      byte[] conflicting = "conflicting".getBytes(UTF_8);
      Trial.forAWhile(() ->
          !(deposed.replica().submit(conflicting, Duration.ofSeconds(1)).join()
              instanceof RaftReply.Done));
      trial.nodes().forEach(node -> trial.isolate(node, false));
      trial.assertNothingLost();
    }
  }

  @Test
  void aLeaderThatIsCutOffAnswersNoRead() throws Exception {
    try (var trial = new Trial(root, 3, 3)) {
      trial.write(1);
      Node deposed = trial.leader();
      trial.isolate(deposed, true);
      assertThat(deposed.replica().submit(new byte[0], Trial.TIMEOUT).join())
          .isInstanceOf(RaftReply.NotLeader.class);
    }
  }

  @Test
  void anEmptiedFollowerRejoinsUnderTheSameLeader() throws Exception {
    try (var trial = new Trial(root, 3, 3)) {
      trial.write(5);
      Node follower = trial.followers().getFirst();
      follower.stop();
      follower.wipe();
      follower.start();
      trial.assertNothingLost();
    }
  }

  @Test
  void anOperatorCanWaiveAPeerThatIsLost() throws Exception {
    try (var trial = new Trial(root, 3, 3)) {
      trial.write(5);
      trial.stopAll();
      List<Node> survivors = trial.nodes().subList(0, 2);
      for (Node node : survivors) {
        node.start();
      }
      Trial.forAWhile(() -> survivors.stream().allMatch(node -> node.phase() == Phase.WAITING));
      survivors.forEach(node -> node.replication().declareLost("c"));
      trial.assertNothingLost(survivors);
    }
  }

  /// The gate leaves guard 4 one case: a waiver of the very leader that counted on the lost disk.
  @Test
  void aLeaderResignsWhenAFollowerLacksWhatItAcknowledged() throws Exception {
    try (var trial = new Trial(root, 3, 3)) {
      trial.assertNothingLost();
      Node follower = trial.followers().getFirst();
      Callable<Path> rollBack = follower.backUp();
      trial.write(5);
      trial.assertNothingLost();
      long term = trial.leader().replica().status().term();
      follower.stop();
      rollBack.call();
      trial.nodes().forEach(node -> trial.link(follower, node).cut(true));
      follower.start();
      trial.nodes().forEach(node -> follower.replication().declareLost(node.id()));
      trial.assertNothingLost();
      assertThat(trial.leader().replica().status().term()).isGreaterThan(term);
    }
  }
}
