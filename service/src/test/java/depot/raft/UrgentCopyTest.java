package depot.raft;

import static depot.raft.TestGroup.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import depot.raft.TestGroup.Node;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UrgentCopyTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aCopyLeavesOldVersionsOutOnlyIfWritesWaitForIt(int lost, @TempDir Path root)
      throws Exception {
    try (var group = new TestGroup(root, 3, 3)) {
      group.write(3);
      group.assertNothingLost();
      for (Node node : group.nodes()) {
        long before = node.replica().checkpoints().latest();
        node.machine.keepsOldVersions = true;
        node.replica().requestCheckpoint();
        eventually(() -> node.replica().checkpoints().latest() > before);
      }
      List<Node> emptied = group.nodes().subList(0, lost);
      for (Node node : emptied) {
        node.stop();
        node.wipe();
      }
      for (Node node : emptied) {
        node.start();
      }

      group.assertNothingLost();

      assertThat(emptied.stream().allMatch(node -> node.machine.restoredOldVersions))
          .isEqualTo(lost == 1);
    }
  }
}
