package depot.raft;

import static depot.raft.Schedule.reach;
import static depot.raft.Stalls.running;
import static depot.raft.TestGroup.eventually;
import static depot.raft.TestGroup.peers;
import static org.assertj.core.api.Assertions.assertThat;

import depot.raft.TestGroup.Node;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// Every member of a list answers, and none of their logs has the change that ended that list.
@Execution(ExecutionMode.CONCURRENT)
class FormerListTest {
  @TempDir Path root;

  /// As on four machines, and in the catalog. c is replaced while b is away.
  @Test
  void withNoWitnessTheyWaitForTheRecordedMembers() throws Exception {
    try (var group = new TestGroup(root, 3, 4)) {
      Node a = group.node("a"), b = group.node("b"), c = group.node("c"), d = group.node("d");
      d.start();
      group.assertNothingLost(List.of(a, b, c));
      b.stop();
      Callable<Path> oldDiskOfA = a.backUp(), oldDiskOfC = c.backUp();
      group.changeMembers(a, b, d);
      group.write(1);
      group.stopAll();
      oldDiskOfA.call();
      oldDiskOfC.call();

      group.recordedMembers = new RecordedMembers(a.knownMembers, List.of("e"));
      for (Node node : List.of(a, b, c)) {
        node.start();
      }
      assertAllWaitFor("[e]", a, b, c);
      group.recordedMembers = new RecordedMembers(peers(List.of(a, b, d)), List.of());
      assertAllWaitFor("[d]", a, b, c);
      d.start();

      group.assertNothingLost(List.of(a, b, d));
    }
  }

  /// Release 0.2.0 let a and c commit though b had not seen c added. b's disk is put back to stand
  /// for that.
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aListOfTwoWaitsForTheThirdThatItHasGained(boolean witnessed) throws Exception {
    var registry = new MemoryFenceRegistry();
    registry.mayFence = false;
    try (var group = new TestGroup(root, 2, 3, Optional.of(registry))) {
      Node a = group.node("a"), b = group.node("b"), c = group.node("c");
      if (witnessed) {
        group.switchToThreeDisks();
        eventually(() -> registry.record().adopted());
      }
      c.start();
      group.assertNothingLost(List.of(a, b));
      Callable<Path> oldDiskOfA = a.backUp(), oldDiskOfB = b.backUp();
      group.changeMembers(a, b, c);
      b.stop();
      group.write(1);
      group.stopAll();
      oldDiskOfA.call();
      oldDiskOfB.call();
      registry.hosts = peers(group.nodes());
      group.recordedMembers = new RecordedMembers(registry.hosts, List.of());

      a.start();
      b.start();
      assertAllWaitFor("[c]", a, b);
      c.start();

      group.assertNothingLost();
      assertThat(registry.lossIsRecorded).isFalse();
    }
  }

  /// d replaces c, and that is called off while the entry that removes c is on its way.
  @Test
  void aMoveThatIsCalledOffNeverAimsAtAListOfTwo() throws Exception {
    Schedule.play(root, FormerListTest::callOffDuringTheRemoval);
  }

  private static void callOffDuringTheRemoval(Path directory) throws Exception {
    try (var group = new TestGroup(directory, 4, 4)) {
      Node a = group.node("a"), b = group.node("b"), c = group.node("c"), d = group.node("d");
      group.makeLeader(a);
      group.isolate(a, true);
      var _ = running(a).requests().setMembers(a.knownMembers, peers(List.of(a, b, d)));
      reach(() -> !running(a).members().previous().isEmpty());
      var proposed = new CopyOnWriteArrayList<List<String>>();

      a.replica()
          .changeMembers(peers(List.of(a, b, c)), proposed::add, Duration.ofMillis(500))
          .join();
      group.isolate(a, false);
      group.request(
          it -> it.changeMembers(peers(List.of(a, b, c)), proposed::add, Duration.ofSeconds(5)));

      assertThat(proposed).allMatch(list -> list.size() >= 3);
      group.assertNothingLost(List.of(a, b, c));
    }
  }

  private static void assertAllWaitFor(String awaited, Node... nodes) {
    for (Node node : nodes) {
      eventually(
          () -> node.phase().running() || node.replica().status().detail().contains(awaited));
      assertThat(node.phase()).as(node.id()).isEqualTo(ReplicaStatus.Phase.WAITING);
    }
  }
}
