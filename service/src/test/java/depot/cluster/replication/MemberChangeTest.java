package depot.cluster.replication;

import static org.assertj.core.api.Assertions.assertThat;

import depot.cluster.replication.ReplicaStatus.Phase;
import depot.cluster.replication.Trial.Node;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

@Execution(ExecutionMode.CONCURRENT)
class MemberChangeTest {
  @TempDir Path root;

  @Test
  void aDeadMemberIsReplacedStandsDownAndMayJoinAgain() throws Exception {
    try (var trial = new Trial(root, 3, 4)) {
      Node a = trial.node("a"), b = trial.node("b"), c = trial.node("c"), d = trial.node("d");
      trial.write(5);
      c.stop();
      d.start();
      Trial.eventually(() -> d.phase() == Phase.OUTSIDE);
      trial.changeMembers(a, b, d);
      trial.assertNothingLost(List.of(a, b, d));

      c.start();
      Trial.eventually(() -> c.phase() == Phase.OUTSIDE);
      c.hints = Trial.peers(List.of(a, b, d));
      c.replication().discard(Trial.GROUP, c.hints);
      assertThat(c.replication().stored()).isEmpty();

      c.start();
      trial.changeMembers(b, c, d);
      trial.assertNothingLost(List.of(b, c, d));
      Trial.eventually(() -> a.phase() == Phase.OUTSIDE);
    }
  }

  @Test
  void aDiskFromBeforeTwoChangesFindsTheGroupThroughRetiredMembers() throws Exception {
    try (var trial = new Trial(root, 3, 5)) {
      Node a = trial.node("a"), d = trial.node("d"), e = trial.node("e");
      trial.assertNothingLost(trial.nodes().subList(0, 3));
      Callable<Path> rollBack = a.backUp();
      d.start();
      e.start();
      trial.changeMembers(a, d, e);
      for (Node retired : trial.nodes().subList(1, 3)) {
        retired.replication().discard(Trial.GROUP, Trial.peers(List.of(a, d, e)));
      }
      trial.write(5);
      a.stop();
      rollBack.call();
      a.start();
      trial.assertNothingLost(List.of(a, d, e));
    }
  }

  @Test
  void aDiskFromWhenTheGroupHadOneMemberDoesNotRunAlone() throws Exception {
    try (var trial = new Trial(root, 1, 3)) {
      Node a = trial.node("a"), b = trial.node("b"), c = trial.node("c");
      trial.write(2);
      Callable<Path> rollBack = a.backUp();
      b.start();
      c.start();
      trial.changeMembers(a, b, c);
      trial.write(2);
      trial.stopAll();
      rollBack.call();
      a.hints = Trial.peers(trial.nodes());
      a.start();
      Trial.forAWhile(() -> a.phase() == Phase.WAITING);
      b.start();
      c.start();
      trial.assertNothingLost();
    }
  }

  @Test
  void aChangeCutShortByAPowerLossEndsWithTheNewcomersVote() throws Exception {
    try (var trial = new Trial(root, 3, 4)) {
      List<Node> survivors = List.of(trial.node("a"), trial.node("b"), trial.node("d"));
      trial.write(2);
      trial.assertNothingLost(trial.nodes().subList(0, 3));
      trial.stopAll();
      StoredLog log = new StoredReplica(trial.node("a").home()).log();
      log.tidy();
      var joint =
          new Membership(log.last().index() + 1, Trial.peers(trial.nodes()), trial.node("a").hints);
      log.merge(List.of(joint.toEntry().toBuilder().setTerm(log.last().term()).build()));
      for (Node node : survivors) {
        node.start();
        node.replication().declareLost("c");
      }
      trial.assertNothingLost(survivors);
    }
  }

  @Test
  void aMemberWhoseRemovalWasCutShortMayJoinAgain() throws Exception {
    try (var trial = new Trial(root, 3, 3)) {
      Node a = trial.node("a"), b = trial.node("b"), c = trial.node("c");
      trial.write(2);
      trial.assertNothingLost(trial.nodes());
      trial.stopAll();
      StoredLog log = new StoredReplica(a.home()).log();
      log.tidy();
      var joint = new Membership(log.last().index() + 1, Trial.peers(List.of(a, b)), a.hints);
      log.merge(List.of(joint.toEntry().toBuilder().setTerm(log.last().term()).build()));
      for (Node node : trial.nodes()) {
        node.start();
      }
      trial.write(2);

      trial.changeMembers(a, b, c);
      trial.assertNothingLost(trial.nodes());
    }
  }

  @Test
  void aLeaderThatIsLeftOutHandsOver() throws Exception {
    try (var trial = new Trial(root, 3, 3)) {
      List<Node> staying = trial.followers();
      trial.changeMembers(staying.toArray(Node[]::new));
      trial.assertNothingLost(staying);
      assertThat(trial.leader().replica().status().members()).hasSize(2);
    }
  }
}
