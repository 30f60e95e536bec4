package depot.raft;

import static depot.raft.Schedule.reach;
import static depot.raft.Stalls.happensWithin;
import static depot.raft.Stalls.running;
import static depot.raft.TestGroup.peers;
import static org.assertj.core.api.Assertions.assertThat;

import depot.raft.TestGroup.Node;
import depot.raft.ratis.RunningReplica;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.ProtoUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/// The leader b adds d, votes for it, and is emptied. No other log names d yet, so b starts without
/// asking it, and votes again in the same term. The new list, and then d's request, reach a late.
@Execution(ExecutionMode.CONCURRENT)
class ForgottenVoteTest {
  private static final Duration BRIEFLY = Duration.ofSeconds(10);

  @Test
  void aNewcomerDoesNotLeadOnAVoteThatWasForgotten(@TempDir Path root) throws Exception {
    Schedule.play(root, ForgottenVoteTest::voteTwice);
  }

  private static void voteTwice(Path root) throws Exception {
    var resumeAppend = new CompletableFuture<Void>();
    var resumeElection = new CompletableFuture<Void>();
    try (var group = new TestGroup(root, 3, 4)) {
      Node a = group.node("a"), b = group.node("b"), c = group.node("c"), d = group.node("d");
      long firstTerm;
      RunningReplica newcomer;
      try {
        d.start();
        group.makeLeader(b);
        group.assertNothingLost(List.of(a, b, c));
        addUnseenByOthers(group, resumeAppend);
        newcomer = running(d);
        firstTerm = newcomer.peerState().last().term();
        stallElection(d, resumeElection);
        reach(() -> takesOver(newcomer, b));
        reach(() -> ((Map<?, ?>) Stalls.read(newcomer.adapter(), "votes")).containsKey("b"));

        b.stop();
        b.wipe();
        group.link(d, b).cut(true);
        b.listen();
        ignore(b, "a", "d");
        b.start();
        ignore(c, "a", "d");
        reach(() -> b.phase() == ReplicaStatus.Phase.LEADING);
        group.write(1);
        b.stop();
        reach(() -> c.replica().status().leader().isEmpty());

        resumeAppend.complete(null);
        reach(() -> running(a).members().includes("d"));
        // Once it has had no leader for long, a would copy b's entries from c.
        group.link(a, c).cut(true);
        ignore(a, "c");
        ignore(c, "a");
      } finally {
        resumeAppend.complete(null);
        resumeElection.complete(null);
      }

      Callable<Boolean> hasLed = () -> running(a).peerState().last().term() > firstTerm;
      var _ = happensWithin(BRIEFLY, () -> !newcomer.alive() || hasLed.call());
      boolean led = hasLed.call();
      group.link(a, c).cut(false);
      ignore(a);
      ignore(c);
      // If d has led, c takes its entries for those that it has from b, which are of the same term.
      var _ = takesOver(running(a), d);
      group.assertNothingLost(List.of(a, c));
      assertThat(led).as("d has led").isFalse();
    }
  }

  /// The new list reaches only d. The thread that is to append it at a stalls.
  private static void addUnseenByOthers(TestGroup group, CompletableFuture<Void> resume)
      throws Exception {
    Node a = group.node("a"), b = group.node("b"), c = group.node("c"), d = group.node("d");
    RunningReplica leader = running(b);
    long listIndex = leader.log().getNextIndex();
    var stalled = new AtomicBoolean();
    reach(() -> Stalls.holdElectionTimeout(a) && Stalls.holdElectionTimeout(c));
    c.replication().ignorePeers((_, _) -> leader.log().getNextIndex() > listIndex);
    a.replication()
        .ignorePeers((_, peer) -> {
          if (leader.log().getNextIndex() == listIndex) {
            return false;
          }
          if (!peer.equals("b") || stalled.getAndSet(true)) {
            return true;
          }
          resume.join();
          return false;
        });
    var _ = b.replica().changeMembers(peers(group.nodes()), TestGroup.TIMEOUT);
    reach(stalled::get);
    ignore(a, "b", "c", "d");
    ignore(c, "a", "b", "d");
    reach(() -> d.phase().running() && running(d).log().getNextIndex() > listIndex);
  }

  /// Its request to a stalls, and so does the election's own thread before it asks c, the last.
  private static void stallElection(Node d, CompletableFuture<Void> resume) {
    var requests = new AtomicInteger();
    var progress = (AtomicLong) Stalls.read(running(d).adapter(), "voteRequests");
    Stalls.beforeElectionReadsLog(
        running(d),
        () ->
            Stalls.watchElection(
                d,
                step -> {
                  if (step.equals("getMemberId") && requests.incrementAndGet() == 3) {
                    // Otherwise a slow machine would let the watchdog end the run.
                    while (!resume.isDone()) {
                      progress.incrementAndGet();
                      LockSupport.parkNanos(10_000_000);
                    }
                  }
                }));
    d.replication()
        .ignorePeers((_, peer) -> {
          if (peer.equals("a") && Thread.currentThread().getName().contains("LeaderElection")) {
            resume.join();
          }
          return false;
        });
  }

  /// Sends the request that a follower sends itself once a majority misses the leader.
  static boolean takesOver(RunningReplica follower, Node leader) throws Exception {
    var header =
        RaftRpcRequestProto.newBuilder()
            .setRequestorId(ByteString.copyFromUtf8(leader.id()))
            .setRaftGroupId(ProtoUtils.toRaftGroupIdProtoBuilder(leader.replicaDir().id()));
    var request =
        StartLeaderElectionRequestProto.newBuilder()
            .setServerRequest(header)
            .setLeaderLastEntry(follower.peerState().last().toRatis().toProto());
    try {
      return follower.startElection(request.build()).getServerReply().getSuccess();
    } catch (IOException notVotingYet) {
      return false;
    }
  }

  static void ignore(Node node, String... peers) {
    node.replication().ignorePeers((_, peer) -> Set.of(peers).contains(peer));
  }
}
