package depot.raft;

import static org.assertj.core.api.Assertions.assertThat;

import depot.raft.TestGroup.Node;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ForgetfulDisksTest {
  /// After a power cut, disks that lied about their syncs are like old copies.
  @Test
  void disksThatAllForgetLoseOnlyWhatTheyForgot(@TempDir Path root) throws Exception {
    try (var group = new TestGroup(root, 3, 3)) {
      group.write(1);
      group.stopAll();
      var oldDisks = new ArrayList<Callable<Path>>();
      for (Node node : group.nodes()) {
        oldDisks.add(node.backUp());
        node.start();
      }
      group.write(1);
      group.stopAll();
      for (Callable<Path> oldDisk : oldDisks) {
        oldDisk.call();
      }

      for (Node node : group.nodes()) {
        node.start();
      }

      Node leader = group.request(replica -> replica.submit(new byte[0], TestGroup.TIMEOUT));
      List<String> lines = leader.machine.lines().stream().distinct().toList();
      assertThat(lines).containsExactly("line1");
    }
  }
}
