package depot.raft;

import static org.assertj.core.api.Assertions.assertThat;

import depot.raft.ReplicaStatus.Phase;
import depot.raft.TestGroup.Node;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UnknownEntryTest {
  @TempDir Path root;

  @Test
  void aReplicaStopsAtAnEntryThatItCannotParseAndResumesAfterAnUpgrade() throws Exception {
    try (var testGroup = new TestGroup(root, 3, 3)) {
      testGroup.write(1);
      testGroup.assertNothingLost();
      Node old = testGroup.node("b");
      List<String> before = old.machine.lines();
      old.machine.outdated = true;
      testGroup.write(3);

      TestGroup.eventually(() -> old.phase() == Phase.FAILED);
      TestGroup.holdsThroughout(() -> old.phase() == Phase.FAILED);
      assertThat(old.replica().status().detail()).contains("cannot read", "committed entry");
      assertThat(old.machine.lines()).isEqualTo(before);

      // The stopped replica does not keep a peer from starting.
      testGroup.node("a").stop();
      testGroup.node("a").start();
      testGroup.write(1);

      old.stop();
      old.machine.outdated = false;
      old.start();
      testGroup.assertNothingLost();
    }
  }
}
