package depot.raft;

import static depot.raft.ForgottenVoteTest.ignore;
import static depot.raft.ForgottenVoteTest.takesOver;
import static depot.raft.Schedule.reach;
import static depot.raft.StaleCommitIndexTest.acknowledged;
import static depot.raft.Stalls.running;
import static depot.raft.TestGroup.eventually;
import static depot.raft.TestGroup.peers;
import static org.assertj.core.api.Assertions.assertThat;

import depot.raft.TestGroup.Node;
import depot.raft.ratis.RunningReplica;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.server.DivisionInfo;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/// The newcomer d is elected by a and b, and b acknowledges its first entry. Then b is emptied, and
/// a crashes before it has synced the list that names d. So b starts without asking d.
@Execution(ExecutionMode.CONCURRENT)
class ForgottenAcknowledgmentTest {
  @Test
  void aNewcomerThatLeadsCountsNoCopyThatIsGone(@TempDir Path root) throws Exception {
    Schedule.play(root, ForgottenAcknowledgmentTest::forget);
  }

  private static void forget(Path root) throws Exception {
    var sync = new CompletableFuture<Void>();
    var done = new CompletableFuture<Void>();
    try (var group = new TestGroup(root, 3, 4)) {
      Node a = group.node("a"), b = group.node("b"), c = group.node("c"), d = group.node("d");
      try {
        d.start();
        group.makeLeader(b);
        group.assertNothingLost(List.of(a, b, c));
        RunningReplica former = running(b);
        long list = former.log().getNextIndex();
        Stalls.keepLeading(former, done);
        reach(() -> Stalls.holdElectionTimeout(a));
        ignore(c, "a", "b", "d");
        Stalls.holdSyncs(running(a), sync);
        var _ = b.replica().changeMembers(peers(group.nodes()), TestGroup.TIMEOUT);
        reach(() -> running(a).members().includes("d") && acknowledged(former, d) >= list);
        RunningReplica newcomer = running(d);
        DivisionInfo role = Stalls.division(d).getInfo();
        Stalls.keepLeading(newcomer, done);
        reach(() -> takesOver(newcomer, b));
        reach(() -> acknowledged(newcomer, b) > list);

        Callable<Path> crash = a.backUp();
        group.isolate(d, true);
        b.stop();
        b.wipe();
        sync.complete(null);
        a.stop();
        crash.call();
        a.listen();
        ignore(a, "b", "c");
        a.start();
        b.start();
        ignore(c, "a", "d");
        reach(() -> a.phase().running() && b.phase().running());
        // Once it has had no leader for long, a would copy the entries of b and c.
        group.link(a, b).cut(true);
        group.link(a, c).cut(true);
        group.write(1);
        reach(() -> role.isLeader() && !running(a).members().includes("d"));

        group.link(d, a).cut(false);
        eventually(() -> !role.isLeader() || newcomer.log().getLastCommittedIndex() > list);

        assertThat(newcomer.log().getLastCommittedIndex())
            .as("what d has committed, beside the entries of b and c")
            .isLessThan(list);
      } finally {
        sync.complete(null);
        done.complete(null);
      }
      d.stop();
      group.isolate(a, false);
      List.of(a, c).forEach(ForgottenVoteTest::ignore);
      group.assertNothingLost(List.of(a, b, c));
    }
  }
}
