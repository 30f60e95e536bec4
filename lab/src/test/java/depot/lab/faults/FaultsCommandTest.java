package depot.lab.faults;

import static org.assertj.core.api.Assertions.assertThat;

import depot.lab.faults.nemesis.FaultSchedule;
import java.util.EnumSet;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class FaultsCommandTest {
  private final FaultsCommand command = new FaultsCommand();

  @Test
  void sevenSeedsInARowPickEveryScheduleThatIsNoProcedure() {
    var picked = EnumSet.copyOf(FaultSchedule.procedures());
    LongStream.range(100, 107)
        .mapToObj(command::trialsOf)
        .flatMap(List::stream)
        .forEach(trial -> picked.addAll(trial.rounds()));

    assertThat(EnumSet.complementOf(picked)).isEmpty();
  }

  /// As release 0.1.0 picked it. The journal names seeds that have failed.
  @Test
  void aSeedKeepsItsMixedTrial() {
    FaultTrial trial = command.trialsOf(7101).getFirst();

    assertThat(trial.nodes() + " " + trial.rounds())
        .isEqualTo(
            "4 [blackout-foreign-disk, blackout-two-behind, long-pause, storm, storm,"
                + " paused-ex-leader, storm, torn-log-tail, storm,"
                + " replaced-tail, partitioned-ex-leader, storm]");
  }
}
