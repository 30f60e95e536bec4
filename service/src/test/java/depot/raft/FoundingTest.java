package depot.raft;

import static depot.raft.TestGroup.eventually;
import static depot.raft.TestGroup.holdsThroughout;
import static org.assertj.core.api.Assertions.assertThat;

import depot.raft.ReplicaStatus.Phase;
import depot.raft.TestGroup.Node;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/// The first members of a partition are a, b and c, and its registry has yet to record a founding.
@Execution(ExecutionMode.CONCURRENT)
class FoundingTest {
  private final MemoryFenceRegistry registry = new MemoryFenceRegistry();
  private TestGroup group;
  private Node a, b, c;

  @BeforeEach
  void place(@TempDir Path root) throws IOException {
    registry.founded = false;
    group = new TestGroup(root, 0, 3, Optional.of(registry));
    group.nodes().forEach(node -> node.knownMembers = TestGroup.peers(group.nodes()));
    a = group.node("a");
    b = group.node("b");
    c = group.node("c");
  }

  @AfterEach
  void stop() throws IOException {
    group.close();
  }

  @Test
  void aMemberDiesBeforeItsGroupIsFounded() throws Exception {
    a.start();
    b.start();
    recordFounding();
    group.assertNothingLost(List.of(a, b));

    c.start();
    group.assertNothingLost();
  }

  @Test
  void noCommandIsTakenUntilTheFoundingIsRecorded() throws Exception {
    a.start();
    b.start();
    c.start();
    eventually(() -> group.nodes().stream().anyMatch(node -> node.phase() == Phase.LEADING));

    assertThat(group.nodes())
        .map(node -> node.replica().submit(new byte[0], TestGroup.TIMEOUT).join())
        .allMatch(RaftReply.Unavailable.class::isInstance);
  }

  /// Only `a` and `c` hold the commands. The two others then look just as they did at first.
  @Test
  void anEmptiedDiskAndAMemberThatNeverStartedDoNotFoundTheGroupAgain() throws Exception {
    a.start();
    c.start();
    recordFounding();
    group.write(2);
    group.stopAll();
    a.wipe();

    a.start();
    b.start();
    holdsThroughout(() -> a.phase() == Phase.WAITING && b.phase() == Phase.WAITING);
    c.start();
    group.assertNothingLost();
  }

  /// `c` may still count a vote that `a` gave it before.
  @Test
  void aSecondFoundingSkipsTheTermsOfTheFirst() throws Exception {
    a.start();
    c.start();
    eventually(() -> a.phase() == Phase.LEADING || c.phase() == Phase.LEADING);
    long first = Math.max(a.replica().status().term(), c.replica().status().term());
    group.stopAll();
    a.wipe();

    a.start();
    b.start();
    recordFounding();
    assertThat(group.leader().replica().status().term()).isGreaterThan(first + 100_000);
    group.assertNothingLost(List.of(a, b));
  }

  /// The log of `c` would otherwise pass for the most advanced, once that node is activated.
  @Test
  void aFoundingBesideALostMemberSkipsTheTermsOfTheFirst() throws Exception {
    var _ = registry.submit(new FenceCommand.Start());
    a.start();
    c.start();
    eventually(() -> a.phase() == Phase.LEADING || c.phase() == Phase.LEADING);
    long first = Math.max(a.replica().status().term(), c.replica().status().term());
    group.stopAll();
    a.wipe();
    registry.repairDelay = Duration.ofDays(1);

    a.start();
    b.start();
    eventually(() -> {
      for (Node node : List.of(a, b)) {
        node.replication().declareLost("c", System.nanoTime(), _ -> List.of());
      }
      return a.phase() == Phase.LEADING || b.phase() == Phase.LEADING;
    });

    assertThat(Math.max(a.replica().status().term(), b.replica().status().term()))
        .isGreaterThan(first + 100_000);
    c.start();
    recordFounding();
    group.assertNothingLost();
  }

  /// `c` has committed empty entries that only `a` also held.
  @Test
  void aMemberOfTheFirstFoundingJoinsTheSecond() throws Exception {
    a.start();
    c.start();
    eventually(() -> c.replica().status().appliedIndex() >= 2);
    a.stop();
    c.stop();
    a.wipe();
    a.start();
    b.start();
    recordFounding();
    group.write(2);

    c.start();

    eventually(() -> isSetAside(c) || !c.machine.lines().isEmpty());
    group.assertNothingLost(List.of(a, b));
    assertThat(isSetAside(c)).as("it is set aside").isFalse();
    group.assertNothingLost();
  }

  /// Only `a` is left to say that `c` differs, which is no majority.
  @Test
  void aMemberOfTheFirstFoundingJoinsTheSecondBesideALostMember() throws Exception {
    registry.mayFence = false;
    a.start();
    c.start();
    eventually(() -> c.replica().status().appliedIndex() >= 2);
    a.stop();
    c.stop();
    a.wipe();
    a.start();
    b.start();
    recordFounding();
    group.write(2);
    b.stop();

    c.start();
    eventually(() -> c.replica().status().detail().contains("which log"));
    c.replication().declareLost("b", System.nanoTime(), _ -> List.of());

    eventually(() -> c.phase().running());
    assertThat(isSetAside(c)).as("it is set aside").isFalse();
    group.assertNothingLost(List.of(a, c));
  }

  /// The first leader fenced `b` and died before it could report the founding.
  @Test
  void aGroupThatWasRebuiltBeforeItsFoundingWasRecordedIsNotFoundedAgain() throws Exception {
    List<RaftMember> successors =
        List.of(c.peer, new RaftMember("d", "none:1"), new RaftMember("e", "none:1"));
    var fence = new FenceRecord.Fence("b", List.of("a", "c"));
    var _ =
        registry.submit(
            new FenceCommand.SetFence(registry.record().epoch(), fence, Optional.empty()));
    var rebuild = new FenceRecord.Rebuild(2, 5, 3, successors);
    var _ = registry.submit(new FenceCommand.SetRebuild(registry.record().epoch(), rebuild));
    assertThat(registry.record().rebuild()).isPresent();

    a.start();
    b.start();

    holdsThroughout(() -> a.phase() == Phase.WAITING && b.phase() == Phase.WAITING);
  }

  private static boolean isSetAside(Node node) {
    return Files.exists(node.replicaDir().differing());
  }

  private void recordFounding() {
    eventually(() -> group.nodes().stream().anyMatch(node -> node.phase() == Phase.LEADING));
    registry.founded = true;
  }
}
