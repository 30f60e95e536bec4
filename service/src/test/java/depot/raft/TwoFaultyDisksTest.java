package depot.raft;

import static org.assertj.core.api.Assertions.assertThat;

import depot.raft.TestGroup.Node;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// What two faulty disks cost, which is outside the fault model. See
/// `journal/bugs/second-faulty-disk.md`.
class TwoFaultyDisksTest {
  @Test
  void anEmptyDiskAndAnOldOneLoseOnlyWhatNoOtherDiskHad(@TempDir Path root) throws Exception {
    try (var group = new TestGroup(root, 3, 3)) {
      group.waitForSlowWrites();
      Node b = group.node("b");
      group.write(1);
      group.stopAll();
      Callable<Path> rollBack = b.backUp();
      startAll(group);
      group.node("c").stop();
      group.write(1);
      group.stopAll();
      group.node("a").wipe();
      rollBack.call();

      startAll(group);

      Node leader = group.leader();
      assertThat(leader.machine.lines()).containsExactly("line1");
    }
  }

  /// Nothing that runs knows of the move: neither a witness, nor any node's map.
  @Test
  void aReplacedMemberAndAnOldDiskLoseOnlyWhatCameAfterTheirCopies(@TempDir Path root)
      throws Exception {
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

      for (Node node : List.of(a, b, c)) {
        node.start();
      }

      List<String> lines = group.leader().machine.lines().stream().distinct().toList();
      assertThat(lines).containsExactly("line1");
    }
  }

  /// All three disks are from before the group had a witness, so only the map says that there is
  /// one.
  @Test
  void aLossJustAfterTheSwitchToAWitnessIsRecorded(@TempDir Path root) throws Exception {
    var catalog = new MemoryFenceRegistry();
    catalog.mayFence = false;
    try (var group = new TestGroup(root, 3, 3, Optional.of(catalog))) {
      group.assertNothingLost();
      group.node("c").stop();
      Callable<Path> oldDisk = group.node("b").backUp();
      group.switchToThreeDisks();
      group.write(1);
      group.stopAll();
      group.node("a").wipe();
      oldDisk.call();

      startAll(group);

      assertThat(catalog.lossIsRecorded).isTrue();
    }
  }

  private static void startAll(TestGroup group) throws Exception {
    for (Node node : group.nodes()) {
      node.start();
    }
    TestGroup.eventually(() -> group.nodes().stream().allMatch(node -> node.phase().running()));
  }
}
