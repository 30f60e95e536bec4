package depot.raft;

import static depot.raft.TestGroup.eventually;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import depot.raft.TestGroup.Node;
import depot.raft.ratis.LogSender;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// Why a start in a group of four must hear from all three others, or have its replies discounted.
class FourMembersTest {
  /// `c` has begun to remove `d`, and only `a` has that entry and two commands after it. `a`
  /// forgets them. Once `d` has the first, the list of three takes effect, in which `c` and the
  /// forgotten acknowledgment are a majority for the rest.
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aForgottenAcknowledgmentIsNotLostUnderTheNextList(boolean switched, @TempDir Path root)
      throws Exception {
    try (var group = new TestGroup(root, 4, 4);
        var traffic = Executors.newSingleThreadScheduledExecutor()) {
      Node a = group.node("a"), b = group.node("b"), c = group.node("c"), d = group.node("d");
      if (switched) {
        group.switchToThreeDisks();
      }
      group.makeLeader(c);
      group.assertNothingLost();
      Callable<Path> oldDisk = a.backUp();
      ignore(b, c);
      ignore(d, c);
      var _ = c.replica().changeMembers(TestGroup.peers(List.of(a, b, c)), Duration.ofSeconds(1));
      Stalls.happensWithin(Duration.ofSeconds(2), () -> isChanging(a));
      var _ = submitLarge(c, "first");
      CompletableFuture<RaftReply> reply = submitLarge(c, "second");
      long joint = Stalls.running(c).members().index();
      Stalls.happensWithin(Duration.ofSeconds(2), () -> matchIndex(c, a) >= joint + 2);
      // An idle leader would step down sooner.
      Runnable submit = () -> c.replica().submit(new byte[0], Duration.ZERO).join();
      var _ = traffic.scheduleWithFixedDelay(submit, 0, 50, TimeUnit.MILLISECONDS);

      group.isolate(a, true);
      a.stop();
      oldDisk.call();
      a.start();
      ignore(a, b, c, d);
      group.link(a, b).cut(false);
      group.link(a, d).cut(false);
      eventually(() -> a.phase().running() || a.replica().status().detail().contains("[c]"));
      d.replication().ignorePeers((_, peer) -> peer.equals(c.id()) && isChanging(d));
      boolean acknowledged = reply.join() instanceof RaftReply.Done;
      traffic.shutdown();

      group.isolate(a, false);
      group.isolate(c, a.phase().running());
      Stream.of(a, b, d).forEach(FourMembersTest::ignore);
      group.assertNothingLost(List.of(a, b));
      assertThat(!acknowledged || a.machine.lines().contains("second")).as("it is kept").isTrue();
    }
  }

  private static void ignore(Node node, Node... peers) {
    node.replication().ignorePeers((_, id) -> Stream.of(peers).anyMatch(it -> it.id().equals(id)));
  }

  private static boolean isChanging(Node node) {
    return !Stalls.running(node).members().previous().isEmpty();
  }

  private static long matchIndex(Node leader, Node follower) {
    LogSender sender = Stalls.running(leader).adapter().senders().get(follower.id());
    return sender == null ? 0 : sender.acknowledgedIndex();
  }

  /// No two of these fit in one append.
  private static CompletableFuture<RaftReply> submitLarge(Node node, String line) {
    byte[] command = (line + " " + "x".repeat(Replica.MAX_COMMAND_BYTES * 2 / 3)).getBytes(UTF_8);
    return node.replica().submit(command, Duration.ofSeconds(10));
  }
}
