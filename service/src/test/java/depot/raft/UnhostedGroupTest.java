package depot.raft;

import depot.raft.TestGroup.Node;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UnhostedGroupTest {
  @Test
  void aNodeLearnsWhichGroupsItIsAskedAbout(@TempDir Path root) throws Exception {
    try (var group = new TestGroup(root, 3, 3)) {
      Node b = group.node("b");
      Node c = group.node("c");
      group.write(1);
      c.replication().discard(TestGroup.GROUP, List.of());

      b.stop();
      b.start();

      TestGroup.eventually(() -> c.replication().takeAskedAbout().contains(TestGroup.GROUP));
    }
  }
}
