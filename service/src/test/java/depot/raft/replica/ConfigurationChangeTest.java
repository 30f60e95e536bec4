package depot.raft.replica;

import static org.assertj.core.api.Assertions.assertThat;

import depot.raft.RaftMember;
import depot.raft.ReplicaStatus.Phase;
import depot.raft.TestGroup;
import depot.raft.TestGroup.Node;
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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Execution(ExecutionMode.CONCURRENT)
class ConfigurationChangeTest {
  @TempDir Path root;

  @Test
  void aDeadMemberIsReplacedStandsDownAndMayJoinAgain() throws Exception {
    try (var testGroup = new TestGroup(root, 3, 4)) {
      Node a = testGroup.node("a"),
          b = testGroup.node("b"),
          c = testGroup.node("c"),
          d = testGroup.node("d");
      testGroup.write(5);
      c.stop();
      d.start();
      TestGroup.eventually(() -> d.phase() == Phase.OUTSIDE);
      testGroup.changeMembers(a, b, d);
      testGroup.assertNothingLost(List.of(a, b, d));

      c.start();
      TestGroup.eventually(() -> c.phase() == Phase.OUTSIDE);
      c.knownMembers = TestGroup.peers(List.of(a, b, d));
      c.replication().discard(TestGroup.GROUP, c.knownMembers);
      assertThat(c.replication().stored()).isEmpty();

      c.start();
      testGroup.changeMembers(b, c, d);
      testGroup.assertNothingLost(List.of(b, c, d));
      TestGroup.eventually(() -> a.phase() == Phase.OUTSIDE);
    }
  }

  /// A move from c to d was called off half way, and the next is from c to e. All three share a
  /// machine.
  @Test
  void aMoveAfterOneThatWasCalledOffNeverPutsAMajorityOnOneMachine() throws Exception {
    try (var testGroup = new TestGroup(root, 3, 5)) {
      Node a = testGroup.node("a"),
          b = testGroup.node("b"),
          c = testGroup.node("c"),
          d = testGroup.node("d");
      d.start();
      testGroup.node("e").start();
      testGroup.changeMembers(a, b, c, d);
      List<Node> target = List.of(a, b, testGroup.node("e"));
      Predicate<List<String>> apart =
          ids -> 2 * ids.stream().filter(id -> "cde".contains(id)).count() <= ids.size();

      testGroup.request(
          replica -> replica.changeMembers(TestGroup.peers(target), apart, Duration.ofSeconds(5)));

      testGroup.assertNothingLost(target);
      testGroup.stopAll();
      assertThat(memberLists(a)).contains(List.of("a", "b", "c", "d")).allMatch(apart);
    }
  }

  private static List<List<String>> memberLists(Node stopped) throws IOException {
    var lists = new ArrayList<List<String>>();
    for (LogFile file : LogFile.all(stopped.replicaDir().log())) {
      file.read().entries().stream()
          .filter(entry -> entry.hasConfigurationEntry())
          .map(entry -> GroupMembers.of(entry.getIndex(), entry.getConfigurationEntry()))
          .forEach(members -> lists.add(members.current().stream().map(RaftMember::id).toList()));
    }
    return lists;
  }

  @Test
  void aDiskFromBeforeTwoChangesFindsTheGroupThroughRetiredMembers() throws Exception {
    try (var testGroup = new TestGroup(root, 3, 5)) {
      Node a = testGroup.node("a"), d = testGroup.node("d"), e = testGroup.node("e");
      testGroup.assertNothingLost(testGroup.nodes().subList(0, 3));
      Callable<Path> rollBack = a.backUp();
      d.start();
      e.start();
      testGroup.changeMembers(a, d, e);
      for (Node retired : testGroup.nodes().subList(1, 3)) {
        retired.replication().discard(TestGroup.GROUP, TestGroup.peers(List.of(a, d, e)));
      }
      testGroup.write(5);
      a.stop();
      rollBack.call();
      a.start();
      testGroup.assertNothingLost(List.of(a, d, e));
    }
  }

  @Test
  void aDiskFromWhenTheGroupHadOneMemberDoesNotRunAlone() throws Exception {
    try (var testGroup = new TestGroup(root, 1, 3)) {
      Node a = testGroup.node("a"), b = testGroup.node("b"), c = testGroup.node("c");
      testGroup.write(2);
      Callable<Path> rollBack = a.backUp();
      b.start();
      c.start();
      testGroup.changeMembers(a, b, c);
      testGroup.write(2);
      testGroup.stopAll();
      rollBack.call();
      a.knownMembers = TestGroup.peers(testGroup.nodes());
      a.start();
      TestGroup.holdsThroughout(() -> a.phase() == Phase.WAITING);
      b.start();
      c.start();
      testGroup.assertNothingLost();
    }
  }

  @Test
  void aChangeCutShortByAPowerLossEndsWithTheNewcomersVote() throws Exception {
    try (var testGroup = new TestGroup(root, 3, 4)) {
      List<Node> survivors = List.of(testGroup.node("a"), testGroup.node("b"), testGroup.node("d"));
      testGroup.write(2);
      testGroup.assertNothingLost(testGroup.nodes().subList(0, 3));
      testGroup.stopAll();
      StoredLog log = new StoredReplica(testGroup.node("a").replicaDir()).log();
      log.normalize();
      var joint =
          new GroupMembers(
              log.last().index() + 1,
              TestGroup.peers(testGroup.nodes()),
              testGroup.node("a").knownMembers);
      log.merge(List.of(joint.toEntry().toBuilder().setTerm(log.last().term()).build()));
      for (Node node : survivors) {
        node.start();
        node.replication().declareLost("c");
      }
      testGroup.assertNothingLost(survivors);
    }
  }

  @Test
  void aMemberWhoseRemovalWasCutShortMayJoinAgain() throws Exception {
    try (var testGroup = new TestGroup(root, 3, 3)) {
      Node a = testGroup.node("a"), b = testGroup.node("b"), c = testGroup.node("c");
      testGroup.write(2);
      testGroup.assertNothingLost(testGroup.nodes());
      testGroup.stopAll();
      StoredLog log = new StoredReplica(a.replicaDir()).log();
      log.normalize();
      var joint =
          new GroupMembers(log.last().index() + 1, TestGroup.peers(List.of(a, b)), a.knownMembers);
      log.merge(List.of(joint.toEntry().toBuilder().setTerm(log.last().term()).build()));
      for (Node node : testGroup.nodes()) {
        node.start();
      }
      testGroup.write(2);

      testGroup.changeMembers(a, b, c);
      testGroup.assertNothingLost(testGroup.nodes());
    }
  }

  /// A was re-elected during the removal of C, and alone holds the list without C. That list may
  /// never be committed, so C can still be elected, with a vote that B has forgotten.
  @Test
  void aStartDoesNotTrustAnUncommittedListOfMembers() throws Exception {
    try (var testGroup = new TestGroup(root, 4, 4)) {
      Node a = testGroup.node("a"),
          b = testGroup.node("b"),
          c = testGroup.node("c"),
          d = testGroup.node("d");
      testGroup.assertNothingLost();
      testGroup.stopAll();
      StoredLog log = new StoredReplica(a.replicaDir()).log();
      log.normalize();
      LogPosition last = log.last();
      List<RaftMember> staying = TestGroup.peers(List.of(a, b, d));
      var joint = new GroupMembers(last.index() + 1, staying, a.knownMembers);
      var reduced = new GroupMembers(last.index() + 2, staying, List.of());
      log.merge(List.of(joint.toEntry().toBuilder().setTerm(last.term()).build()));
      log.merge(List.of(reduced.toEntry().toBuilder().setTerm(last.term() + 1).build()));
      for (Node node : List.of(a, b, d)) {
        node.start();
      }
      TestGroup.holdsThroughout(() -> b.phase() == Phase.WAITING);
      TestGroup.eventually(() -> b.replica().status().detail().contains("[c]"));
      c.start();
      testGroup.assertNothingLost(List.of(a, b, d));
    }
  }

  @Test
  void aStartDoesNotWaitForAMemberWhoseRemovalIsDone() throws Exception {
    try (var testGroup = new TestGroup(root, 4, 4)) {
      List<Node> staying = testGroup.nodes().subList(0, 3);
      testGroup.node("d").stop();
      testGroup.changeMembers(staying.toArray(Node[]::new));
      testGroup.stopAll();
      for (Node node : staying) {
        node.start();
      }
      testGroup.assertNothingLost(staying);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void threeOfFourElectALeaderThoughOnlyTheLeaverHasItsRemoval(boolean switched) throws Exception {
    try (var testGroup = new TestGroup(root, 4, 4)) {
      if (switched) {
        testGroup.switchToThreeDisks();
      }
      testGroup.assertNothingLost();
      Node leader = testGroup.leader();
      List<Node> followers = testGroup.followers();
      List<Node> staying = followers.subList(1, 3);
      RunningReplica running =
          ((ReplicaLifecycle) leader.replica()).handle().running().orElseThrow();
      ReplicaHandle leaver = ((ReplicaLifecycle) followers.getFirst().replica()).handle();
      staying.forEach(node -> testGroup.link(leader, node).cut(true));
      var _ =
          running
              .requests()
              .setMembers(
                  leader.knownMembers,
                  TestGroup.peers(List.of(leader, staying.get(0), staying.get(1))));
      TestGroup.eventually(() -> !leaver.peerState().orElseThrow().members().previous().isEmpty());
      leader.stop();
      testGroup.assertNothingLost(staying);
    }
  }

  @Test
  void aLeaderThatIsLeftOutHandsOver() throws Exception {
    try (var testGroup = new TestGroup(root, 3, 3)) {
      List<Node> staying = testGroup.followers();
      testGroup.changeMembers(staying.toArray(Node[]::new));
      testGroup.assertNothingLost(staying);
      assertThat(testGroup.leader().replica().status().members()).hasSize(2);
    }
  }
}
