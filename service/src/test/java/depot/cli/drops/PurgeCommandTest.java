package depot.cli.drops;

import static org.assertj.core.api.Assertions.assertThat;

import depot.cluster.purge.NodePurge;
import depot.search.Deadline;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class PurgeCommandTest {
  private static final NodePurge.Report DONE =
      new NodePurge.Report(List.of(), List.of(), 0, List.of());
  private static final NodePurge.Report BUSY =
      new NodePurge.Report(List.of("its checkpoint"), List.of(), 0, List.of());

  @Test
  void aNodeThatJoinsDuringAPurgeIsWaitedFor() throws Exception {
    var sweeps =
        new ArrayDeque<>(
            List.of(
                Map.of("a", BUSY),
                Map.of("a", DONE),
                Map.of("a", DONE, "b", BUSY),
                Map.of("a", DONE, "b", DONE),
                Map.of("a", DONE, "b", DONE)));

    assertThat(
            PurgeCommand.untilPurged(
                () -> new TreeMap<>(sweeps.remove()), Deadline.after(1, () -> 0)))
        .containsOnlyKeys("a", "b");
    assertThat(sweeps).isEmpty();
  }
}
