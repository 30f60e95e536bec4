package depot.raft;

import static depot.raft.ForgottenVoteTest.ignore;
import static depot.raft.Schedule.reach;
import static depot.raft.Stalls.running;
import static depot.raft.TestGroup.eventually;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import depot.raft.TestGroup.Node;
import depot.raft.ratis.LogSender;
import depot.raft.ratis.RunningReplica;
import depot.raft.replica.ReplicaLifecycle;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.server.RaftServer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/// A former leader must not tell a follower of its term that an entry is committed, when the group
/// can still go on without that entry.
@Execution(ExecutionMode.CONCURRENT)
class StaleCommitIndexTest {
  private static final byte[] COMMAND = "uncommitted ".getBytes(UTF_8);

  @TempDir Path root;

  @Test
  void aSenderThatStalledPassesOnNoCommitOfALaterLeader() throws Exception {
    Schedule.play(root, StaleCommitIndexTest::stallBetweenTermAndCommitIndex);
  }

  /// The stall swallows the interrupt of the leader's stepping down, as any library may.
  private static void stallBetweenTermAndCommitIndex(Path root) throws Exception {
    var stalled = new CompletableFuture<Thread>();
    var resume = new CompletableFuture<Void>();
    try (var group = new TestGroup(root, 5, 5)) {
      Node a = group.node("a"), b = group.node("b");
      List<Node> others = group.nodes().subList(2, 5);
      try {
        group.makeLeader(a);
        group.assertNothingLost();
        RunningReplica leader = running(a);
        Stalls.keepLeading(leader, stalled.thenAccept(_ -> {}));
        ignore(b, "c", "d", "e");
        ignore(a, "c", "d", "e");
        others.forEach(node -> ignore(node, "a", "b"));
        // The answer to a pre-vote would tell b of the later term.
        group.link(b, a).cut(true);
        long index = leader.log().getNextIndex();
        var _ = a.replica().submit(COMMAND, TestGroup.TIMEOUT);
        reach(() -> acknowledged(leader, b) >= index);
        Stalls.beforeCommitIndexIsSent(
            leader,
            b,
            () -> {
              stalled.complete(Thread.currentThread());
              resume.join();
              var _ = Thread.interrupted();
            });
        a.replica().announceCommits();
        reach(stalled::isDone);
        reach(() -> a.phase() == ReplicaStatus.Phase.FOLLOWING);
        group.write(1);
        ignore(a);
        others.forEach(node -> ignore(node, "b"));
        reach(() -> leader.log().getLastCommittedIndex() >= index);
      } finally {
        stalled.cancel(false);
        ignore(b, "c", "d", "e");
        resume.complete(null);
      }
      eventually(() -> !stalled.join().isAlive());

      group.link(b, a).cut(false);
      group.nodes().forEach(ForgottenVoteTest::ignore);
      eventually(() -> b.machine.lines().contains("line2") || holdsCommand(b));
      assertThat(holdsCommand(b)).as("b has applied an entry that was replaced").isFalse();
      group.assertNothingLost();
    }
  }

  @Test
  void aRunThatRatisHasNotClosedCommitsNothingThatTheNextOneLacks() throws Exception {
    Schedule.play(root, StaleCommitIndexTest::syncAfterTheRunHasEnded);
  }

  private static void syncAfterTheRunHasEnded(Path root) throws Exception {
    var sync = new CompletableFuture<Void>();
    var committed = new CompletableFuture<Void>();
    try (var group = new TestGroup(root, 3, 3)) {
      Node a = group.node("a"), b = group.node("b"), c = group.node("c");
      group.makeLeader(a);
      group.assertNothingLost();
      RunningReplica first = running(a);
      RunningReplica follower = running(b);
      RaftServer.Division unclosed = Stalls.leaveUnclosed(a);
      try {
        Stalls.keepLeading(first, committed);
        reach(() -> Stalls.holdElectionTimeout(b));
        ignore(b, "c");
        ignore(c, "a", "b");
        Stalls.holdSyncs(first, sync);
        long term = first.status().term();
        long index = first.log().getNextIndex();
        var _ = a.replica().submit(COMMAND, TestGroup.TIMEOUT);
        reach(() -> acknowledged(first, b) >= index);
        group.link(a, b).cut(true);
        a.replica().reportDamage("a restart");
        var handle = ((ReplicaLifecycle) a.replica()).handle();
        reach(() -> handle.running().filter(it -> !it.equals(first)).isPresent());
        reach(() -> running(a).log().getNextIndex() == index);

        sync.complete(null);
        reach(() -> first.log().getLastCommittedIndex() >= index);
        group.link(a, b).cut(false);

        TestGroup.holdsThroughout(() ->
            follower.log().getLastCommittedIndex() < index || follower.status().term() > term);
      } finally {
        sync.complete(null);
        committed.complete(null);
        unclosed.close();
      }
      group.nodes().forEach(ForgottenVoteTest::ignore);
      b.replica().reportDamage("its election timeout must run again");
      group.assertNothingLost();
    }
  }

  static long acknowledged(RunningReplica leader, Node follower) {
    LogSender sender = leader.adapter().senders().get(follower.id());
    return sender == null ? -1 : sender.acknowledgedIndex();
  }

  private static boolean holdsCommand(Node node) {
    return node.machine.lines().contains("uncommitted");
  }
}
