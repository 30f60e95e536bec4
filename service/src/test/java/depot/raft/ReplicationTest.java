package depot.raft;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import depot.raft.ReplicaStatus.Phase;
import depot.raft.Trial.Node;
import depot.raft.storage.LogFile;
import java.net.Socket;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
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
    try (var trial = new Trial(root, members, members)) {
      trial.write(5);
      trial.leader().replica().requestCheckpoint();
      trial.write(2, Replica.MAX_COMMAND_BYTES - 10);
      trial.stopAll();
      for (Node node : trial.nodes()) {
        node.start();
        assertThat(node.replication().stored()).containsExactly(Trial.GROUP);
      }
      trial.assertNothingLost();
    }
  }

  @Test
  void aFollowerNamesTheLeaderAndCanTakeOver() throws Exception {
    try (var trial = new Trial(root, 3, 3)) {
      Node heir = trial.followers().getFirst();
      trial.request(replica -> replica.transferLeadership(heir.id(), Trial.TIMEOUT));
      Trial.eventually(() -> heir.phase() == Phase.LEADING);
      Node follower = trial.followers().getFirst();
      Trial.eventually(() ->
          follower.replica().submit(new byte[0], Trial.TIMEOUT).join()
                  instanceof RaftReply.NotLeader(Optional<RaftMember> hint)
              && hint.map(RaftMember::id).equals(Optional.of(trial.leader().id())));
    }
  }

  @Test
  void anIdleGroupElectsAnotherLeaderOnceThePulseStops() throws Exception {
    try (var trial = new Trial(root, 3, 3)) {
      Node leader = trial.leader();
      trial.isolate(leader, true);
      Trial.eventually(() ->
          leader.phase() != Phase.LEADING
              && trial.nodes().stream().anyMatch(node -> node.phase() == Phase.LEADING));
    }
  }

  @Test
  void theLeaderReportsAFollowerThatIsAway() throws Exception {
    try (var trial = new Trial(root, 3, 3)) {
      Node away = trial.followers().getFirst();
      away.stop();
      trial.write(7);
      Trial.eventually(() ->
          trial.leader().replica().status().followers().stream()
              .filter(follower -> follower.lagEntries() >= 7)
              .filter(follower -> follower.silence().toSeconds() >= 1)
              .map(follower -> follower.peer().id())
              .toList()
              .equals(List.of(away.id())));
    }
  }

  @Test
  void aFollowerBehindTheTrimmedLogCopiesACheckpointWithTheThirdMemberDead() throws Exception {
    try (var trial = new Trial(root, 3, 3)) {
      Node behind = trial.followers().getFirst();
      trial.isolate(behind, true);
      trial.write(20, 1_000_000);
      Node leader = trial.leader();
      Trial.eventually(() -> LogFile.all(leader.home().log()).getFirst().first() > 10);
      trial.nodes().stream()
          .filter(n -> !n.equals(leader) && !n.equals(behind))
          .forEach(Node::stop);
      trial.isolate(behind, false);
      trial.assertNothingLost(List.of(leader, behind));
    }
  }

  @Test
  void aLeaderThatCannotCommitRefusesMoreThanItCanHold() throws Exception {
    try (var trial = new Trial(root, 3, 3)) {
      Node leader = trial.leader();
      trial.isolate(leader, true);
      var command = ("bulk " + "x".repeat(1_000_000)).getBytes(UTF_8);
      List<CompletableFuture<RaftReply>> replies =
          IntStream.range(0, 20)
              .mapToObj(_ -> leader.replica().submit(command, Trial.TIMEOUT))
              .toList();
      assertThat(replies.getLast().join()).isInstanceOf(RaftReply.Overloaded.class);
      assertThat(replies.getFirst().join()).isInstanceOf(RaftReply.NotLeader.class);
      trial.write(1);
      trial.isolate(leader, false);
      trial.assertNothingLost();
      assertThat(leader.diary.lines()).doesNotContain("bulk");
    }
  }

  @Test
  void strangersAndGarbageChangeNothing() throws Exception {
    try (var trial = new Trial(root, 3, 4)) {
      trial.write(3);
      Node stranger = trial.node("d");
      stranger.secret = Optional.of("guessed");
      stranger.start();
      var garbage = new byte[100_000];
      new Random(1).nextBytes(garbage);
      for (String opening : List.of("", "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n")) {
        try (var socket = new Socket()) {
          socket.connect(trial.leader().bind);
          socket.getOutputStream().write(opening.getBytes(UTF_8));
          socket.getOutputStream().write(garbage, 0, 1000);
        }
      }
      // With the secret, it would have learnt that it is an outsider.
      Trial.forAWhile(() -> stranger.phase() == Phase.WAITING);
      trial.assertNothingLost(trial.nodes().subList(0, 3));
    }
  }
}
