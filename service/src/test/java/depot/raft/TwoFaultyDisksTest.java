package depot.raft;

import static org.assertj.core.api.Assertions.assertThat;

import depot.KnownBug;
import depot.raft.TestGroup.Node;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// `journal/bugs/second-faulty-disk.md` shows why three replicas cannot pass this.
class TwoFaultyDisksTest {
  @Test
  void anEmptyDiskAndAnOldOneLoseNothingSilently(@TempDir Path root) throws Exception {
    try (var group = new TestGroup(root, 3, 3)) {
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
      KnownBug.expectFailure(
          "KL1",
          "[\"line1\"] to contain",
          () -> assertThat(leader.machine.lines()).as("the acknowledged lines").contains("line2"));
    }
  }

  private static void startAll(TestGroup group) throws Exception {
    for (Node node : group.nodes()) {
      node.start();
    }
    TestGroup.eventually(() -> group.nodes().stream().allMatch(node -> node.phase().running()));
  }
}
