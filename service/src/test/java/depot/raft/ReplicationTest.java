package depot.raft;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import depot.cluster.rpc.Timeouts;
import depot.raft.ReplicaStatus.Phase;
import depot.raft.TestGroup.Node;
import depot.raft.storage.LogFile;
import depot.runtime.Timing;
import depot.search.Deadline;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// A group's ordinary work.
@Execution(ExecutionMode.CONCURRENT)
class ReplicationTest {
  @TempDir Path root;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void aGroupKeepsItsCommandsAcrossARestart(int members) throws Exception {
    try (var testGroup = new TestGroup(root, members, members)) {
      testGroup.write(5);
      testGroup.leader().replica().requestCheckpoint();
      testGroup.write(2, Replica.MAX_COMMAND_BYTES - 10);
      testGroup.stopAll();
      for (Node node : testGroup.nodes()) {
        node.start();
        assertThat(node.replication().stored()).containsExactly(TestGroup.GROUP);
      }
      testGroup.assertNothingLost();
    }
  }

  /// Without the request no attempt could succeed, and on a busy machine a later one does.
  @Test
  void aRequestedTrimDoesNotWaitOutTheDelay() throws Exception {
    try (var testGroup = new TestGroup(root, 3, 3)) {
      TestGroup.eventually(() -> {
        testGroup.write(1);
        Replica replica = testGroup.leader().replica();
        long earlier = replica.checkpoints().latest();
        Deadline delay = Timeouts.after(Timing.Checkpoints.TRIM_DELAY);
        replica.requestCheckpoint();
        replica.requestTrim();
        TestGroup.eventually(() -> replica.checkpoints().oldest() > earlier);
        return !delay.passed();
      });
    }
  }

  /// Ratis's own timeouts are held, so only an agreement can begin the election. The winner counts
  /// its predecessor's silence from before that.
  @Test
  void followersThatBothMissTheLeaderReplaceItByAgreement() throws Exception {
    try (var testGroup = new TestGroup(root, 3, 3)) {
      testGroup.assertNothingLost();
      Node lost = testGroup.leader();
      List<Node> others = testGroup.followers();
      long term = lost.replica().status().term();
      assertThat(others).allMatch(Stalls::holdElectionTimeout);

      testGroup.isolate(lost, true);
      var beforeElectionNanos = new AtomicLong(System.nanoTime());
      TestGroup.eventually(() -> {
        long now = System.nanoTime();
        if (others.stream().allMatch(node -> node.replica().status().term() == term)) {
          beforeElectionNanos.set(now);
        }
        return others.stream().anyMatch(node -> node.phase() == Phase.LEADING);
      });

      var sinceElection = Duration.ofNanos(System.nanoTime() - beforeElectionNanos.get());
      assertThat(others.stream().flatMap(node -> node.replica().status().followers().stream()))
          .filteredOn(follower -> follower.peer().id().equals(lost.id()))
          .singleElement()
          .satisfies(follower -> assertThat(follower.silence()).isGreaterThan(sinceElection));
      testGroup.isolate(lost, false);
      testGroup.assertNothingLost();
    }
  }

  @Test
  void aFollowerNamesTheLeaderAndCanTakeOver() throws Exception {
    try (var testGroup = new TestGroup(root, 3, 3)) {
      Node heir = testGroup.followers().getFirst();
      testGroup.request(replica -> replica.transferLeadership(heir.id(), TestGroup.TIMEOUT));
      TestGroup.eventually(() -> heir.phase() == Phase.LEADING);
      Node follower = testGroup.followers().getFirst();
      TestGroup.eventually(() ->
          follower.replica().submit(new byte[0], TestGroup.TIMEOUT).join()
                  instanceof RaftReply.NotLeader(Optional<RaftMember> hint)
              && hint.map(RaftMember::id).equals(Optional.of(testGroup.leader().id())));
    }
  }

  @Test
  void anIdleGroupElectsAnotherLeaderOnceHeartbeatsStop() throws Exception {
    try (var testGroup = new TestGroup(root, 3, 3)) {
      Node leader = testGroup.leader();
      testGroup.isolate(leader, true);
      TestGroup.eventually(() ->
          leader.phase() != Phase.LEADING
              && testGroup.nodes().stream().anyMatch(node -> node.phase() == Phase.LEADING));
    }
  }

  @Test
  void theLeaderReportsAFollowerThatIsAway() throws Exception {
    try (var testGroup = new TestGroup(root, 3, 3)) {
      Node away = testGroup.followers().getFirst();
      away.stop();
      testGroup.write(7);
      TestGroup.eventually(() ->
          testGroup.leader().replica().status().followers().stream()
              .filter(follower -> follower.lagEntries() >= 7)
              .filter(follower -> follower.silence().toSeconds() >= 1)
              .map(follower -> follower.peer().id())
              .toList()
              .equals(List.of(away.id())));
    }
  }

  @Test
  void aFollowerBehindTheTrimmedLogCopiesACheckpointWithTheThirdMemberDead() throws Exception {
    try (var testGroup = new TestGroup(root, 3, 3)) {
      Node behind = testGroup.followers().getFirst();
      testGroup.isolate(behind, true);
      testGroup.write(20, 1_000_000);
      Node leader = testGroup.leader();
      TestGroup.eventually(() -> LogFile.all(leader.replicaDir().log()).getFirst().first() > 10);
      testGroup.nodes().stream()
          .filter(n -> !n.equals(leader) && !n.equals(behind))
          .forEach(Node::stop);
      testGroup.isolate(behind, false);
      testGroup.assertNothingLost(List.of(leader, behind));
    }
  }

  @Test
  void aLeaderThatCannotCommitRefusesMoreThanItCanHold() throws Exception {
    try (var testGroup = new TestGroup(root, 3, 3)) {
      Node leader = testGroup.leader();
      var submitted = new CompletableFuture<Void>();
      Stalls.keepLeading(Stalls.running(leader), submitted);
      testGroup.isolate(leader, true);
      var command = ("bulk " + "x".repeat(1_000_000)).getBytes(UTF_8);
      List<CompletableFuture<RaftReply>> replies =
          IntStream.range(0, 20)
              .mapToObj(_ -> leader.replica().submit(command, TestGroup.TIMEOUT))
              .toList();
      submitted.complete(null);
      assertThat(replies.getLast().join()).isInstanceOf(RaftReply.Overloaded.class);
      assertThat(replies.getFirst().join()).isInstanceOf(RaftReply.NotLeader.class);
      testGroup.write(1);
      testGroup.isolate(leader, false);
      testGroup.assertNothingLost();
      assertThat(leader.machine.lines()).doesNotContain("bulk");
    }
  }

  @Test
  void strangersAndGarbageChangeNothing() throws Exception {
    try (var testGroup = new TestGroup(root, 3, 4)) {
      testGroup.write(3);
      Node stranger = testGroup.node("d");
      stranger.secret = Optional.of("guessed");
      stranger.start();
      var garbage = new byte[100_000];
      new Random(1).nextBytes(garbage);
      for (String opening : List.of("", "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n")) {
        try (var socket = new Socket()) {
          socket.connect(testGroup.leader().bind);
          socket.getOutputStream().write(opening.getBytes(UTF_8));
          socket.getOutputStream().write(garbage, 0, 1000);
        }
      }
      // With the secret, it would have learnt that it is an outsider.
      TestGroup.holdsThroughout(() -> stranger.phase() == Phase.WAITING);
      testGroup.assertNothingLost(testGroup.nodes().subList(0, 3));
    }
  }
}
