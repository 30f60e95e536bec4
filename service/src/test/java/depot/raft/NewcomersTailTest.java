package depot.raft;

import static depot.raft.Schedule.reach;
import static depot.raft.Stalls.running;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import depot.raft.TestGroup.Node;
import depot.raft.ratis.LogSender;
import depot.raft.ratis.RunningReplica;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/// In a group with a witness, the leader a adds d, which succeeds it. b forgets that entry before
/// it is committed, and so has recovered without it. If a's disk is then put back, the whole old
/// list agrees, and none of it knows of d.
@Execution(ExecutionMode.CONCURRENT)
class NewcomersTailTest {
  @Test
  void aFollowerReadsNothingThatOnlyANewcomerShares(@TempDir Path root) throws Exception {
    Schedule.play(root, NewcomersTailTest::readAndRollBack);
  }

  private static void readAndRollBack(Path root) throws Exception {
    var registry = new MemoryFenceRegistry();
    registry.mayFence = false;
    try (var group = new TestGroup(root, 3, 4, Optional.of(registry))) {
      Node a = group.node("a"), b = group.node("b"), d = group.node("d");
      List<Node> first = group.nodes().subList(0, 3);
      group.switchToThreeDisks();
      TestGroup.eventually(() -> registry.record().adopted());
      d.start();
      group.makeLeader(a);
      group.assertNothingLost(first);
      Callable<Path> oldDiskOfA = a.backUp(), oldDiskOfB = b.backUp();

      registry.delays = it -> it instanceof FenceCommand.Mark mark && mark.serial() > 0;
      addWithoutCommitting(group);
      reach(() -> ForgottenVoteTest.takesOver(running(d), a));
      reach(() -> hearsThatLeaderHasSyncedAll(running(a), d));
      registry.delays = registry.delays.or(FenceCommand.Vote.class::isInstance);
      group.isolate(a, true);
      d.stop();
      b.stop();
      oldDiskOfB.call();
      b.start();
      reach(() -> b.phase().running());
      List<String> seen =
          a.replica()
              .readLocally(() -> Optional.of(a.machine.lines()))
              .map(Replica.Reading::value)
              .orElseGet(a.machine::lines);

      group.stopAll();
      oldDiskOfA.call();
      for (Node node : first) {
        group.isolate(node, false);
        node.start();
      }

      group.assertNothingLost(first);
      assertThat(a.machine.lines()).containsSequence(seen);
    }
  }

  /// The new list and one command reach all but c. Only a will take d's entries.
  private static void addWithoutCommitting(TestGroup group) throws Exception {
    Node a = group.node("a"), b = group.node("b"), c = group.node("c"), d = group.node("d");
    RunningReplica leader = running(a);
    reach(() -> Stalls.holdElectionTimeout(b) && Stalls.holdElectionTimeout(c));
    group.nodes().forEach(it -> group.link(c, it).cut(true));
    ForgottenVoteTest.ignore(c, "a", "b", "d");
    b.replication()
        .ignorePeers((_, peer) ->
            peer.equals("d") && (!d.phase().running() || Stalls.division(d).getInfo().isLeader()));
    var done = new CompletableFuture<Void>();
    Stalls.keepLeading(leader, done);
    try {
      var _ = a.replica().changeMembers(TestGroup.peers(group.nodes()), TestGroup.TIMEOUT);
      reach(() -> leader.members().includes("d"));
      var _ = a.replica().submit("tail".getBytes(UTF_8), TestGroup.TIMEOUT);
      for (Node node : List.of(b, d)) {
        reach(() -> running(node).log().getNextIndex() > leader.members().index() + 1);
      }
    } finally {
      done.complete(null);
    }
  }

  private static boolean hearsThatLeaderHasSyncedAll(RunningReplica follower, Node leader) {
    running(leader).adapter().senders().values().forEach(LogSender::wake);
    return ((Optional<?>) Stalls.read(follower.adapter().threeDisks(), "syncedByLeader"))
        .filter(it -> Stalls.read(it, "leader").equals(leader.id()))
        .filter(it -> Stalls.read(it, "entry").equals(follower.peerState().last()))
        .isPresent();
  }
}
