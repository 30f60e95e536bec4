package depot.raft;

import static org.assertj.core.api.Assertions.assertThat;

import depot.raft.ReplicaStatus.Phase;
import depot.raft.Trial.Node;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UnknownEntryTest {
  @TempDir Path root;

  @Test
  void aReplicaStopsAtAnEntryThatItCannotParseAndResumesAfterAnUpgrade() throws Exception {
    try (var trial = new Trial(root, 3, 3)) {
      trial.write(1);
      trial.assertNothingLost();
      Node old = trial.node("b");
      List<String> before = old.diary.lines();
      old.diary.outdated = true;
      trial.write(3);

      Trial.eventually(() -> old.phase() == Phase.FAILED);
      Trial.forAWhile(() -> old.phase() == Phase.FAILED);
      assertThat(old.replica().status().detail()).contains("cannot read", "committed entry");
      assertThat(old.diary.lines()).isEqualTo(before);

      // The stopped replica does not keep a peer from starting.
      trial.node("a").stop();
      trial.node("a").start();
      trial.write(1);

      old.stop();
      old.diary.outdated = false;
      old.start();
      trial.assertNothingLost();
    }
  }
}
