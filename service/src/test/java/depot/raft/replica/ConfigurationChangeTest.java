package depot.raft.replica;

import static org.assertj.core.api.Assertions.assertThat;

import depot.raft.RaftMember;
import depot.raft.ReplicaStatus.Phase;
import depot.raft.Trial;
import depot.raft.Trial.Node;
import depot.raft.ratis.RunningReplica;
import depot.raft.storage.GroupMembers;
import depot.raft.storage.LogFile;
import depot.raft.storage.LogPosition;
import depot.raft.storage.StoredLog;
import depot.raft.storage.StoredReplica;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

@Execution(ExecutionMode.CONCURRENT)
class ConfigurationChangeTest {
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

  /// A move from c to d was called off half way, and the next is from c to e. All three share a
  /// machine.
  @Test
  void aMoveAfterOneThatWasCalledOffNeverPutsAMajorityOnOneMachine() throws Exception {
    try (var trial = new Trial(root, 3, 5)) {
      Node a = trial.node("a"), b = trial.node("b"), c = trial.node("c"), d = trial.node("d");
      d.start();
      trial.node("e").start();
      trial.changeMembers(a, b, c, d);
      List<Node> target = List.of(a, b, trial.node("e"));
      Predicate<List<String>> apart =
          ids -> 2 * ids.stream().filter(id -> "cde".contains(id)).count() <= ids.size();

      trial.request(
          replica -> replica.changeMembers(Trial.peers(target), apart, Duration.ofSeconds(5)));

      trial.assertNothingLost(target);
      trial.stopAll();
      assertThat(memberLists(a)).contains(List.of("a", "b", "c", "d")).allMatch(apart);
    }
  }

  private static List<List<String>> memberLists(Node stopped) throws IOException {
    var lists = new ArrayList<List<String>>();
    for (LogFile file : LogFile.all(stopped.home().log())) {
      file.read().entries().stream()
          .filter(entry -> entry.hasConfigurationEntry())
          .map(entry -> GroupMembers.of(entry.getIndex(), entry.getConfigurationEntry()))
          .forEach(members -> lists.add(members.current().stream().map(RaftMember::id).toList()));
    }
    return lists;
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
          new GroupMembers(
              log.last().index() + 1, Trial.peers(trial.nodes()), trial.node("a").hints);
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
      var joint = new GroupMembers(log.last().index() + 1, Trial.peers(List.of(a, b)), a.hints);
      log.merge(List.of(joint.toEntry().toBuilder().setTerm(log.last().term()).build()));
      for (Node node : trial.nodes()) {
        node.start();
      }
      trial.write(2);

      trial.changeMembers(a, b, c);
      trial.assertNothingLost(trial.nodes());
    }
  }

  /// A was re-elected during the removal of C, and alone holds the list without C. That list may
  /// never be committed, so C can still be elected, with a vote that B has forgotten.
  @Test
  void aStartDoesNotTrustAnUncommittedListOfMembers() throws Exception {
    try (var trial = new Trial(root, 4, 4)) {
      Node a = trial.node("a"), b = trial.node("b"), c = trial.node("c"), d = trial.node("d");
      trial.assertNothingLost();
      trial.stopAll();
      StoredLog log = new StoredReplica(a.home()).log();
      log.tidy();
      LogPosition last = log.last();
      List<RaftMember> staying = Trial.peers(List.of(a, b, d));
      var joint = new GroupMembers(last.index() + 1, staying, a.hints);
      var reduced = new GroupMembers(last.index() + 2, staying, List.of());
      log.merge(List.of(joint.toEntry().toBuilder().setTerm(last.term()).build()));
      log.merge(List.of(reduced.toEntry().toBuilder().setTerm(last.term() + 1).build()));
      for (Node node : List.of(a, b, d)) {
        node.start();
      }
      Trial.forAWhile(() -> b.phase() == Phase.WAITING);
      Trial.eventually(() -> b.replica().status().detail().contains("[c]"));
      c.start();
      trial.assertNothingLost(List.of(a, b, d));
    }
  }

  @Test
  void aStartDoesNotWaitForAMemberWhoseRemovalIsDone() throws Exception {
    try (var trial = new Trial(root, 4, 4)) {
      List<Node> staying = trial.nodes().subList(0, 3);
      trial.node("d").stop();
      trial.changeMembers(staying.toArray(Node[]::new));
      trial.stopAll();
      for (Node node : staying) {
        node.start();
      }
      trial.assertNothingLost(staying);
    }
  }

  @Test
  void threeOfFourElectALeaderThoughOnlyTheLeaverHasItsRemoval() throws Exception {
    try (var trial = new Trial(root, 4, 4)) {
      trial.assertNothingLost();
      Node leader = trial.leader();
      List<Node> followers = trial.followers();
      List<Node> staying = followers.subList(1, 3);
      RunningReplica running =
          ((ReplicaLifecycle) leader.replica()).facade().running().orElseThrow();
      ReplicaHandle leaver = ((ReplicaLifecycle) followers.getFirst().replica()).facade();
      staying.forEach(node -> trial.link(leader, node).cut(true));
      var _ =
          running
              .requests()
              .setMembers(
                  leader.hints, Trial.peers(List.of(leader, staying.get(0), staying.get(1))));
      Trial.eventually(() -> !leaver.standing().orElseThrow().members().previous().isEmpty());
      leader.stop();
      trial.assertNothingLost(staying);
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
