package depot.lab.splits;

import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "split-model", description = "Search the model of splits for a broken promise.")
public final class SplitModelCommand implements Callable<Integer> {
  @Parameters(description = "Of ${COMPLETION-CANDIDATES}; by default all.")
  private SplitScenario[] scenarios = SplitScenario.values();

  @Option(names = "--hole", description = "Plant one of ${COMPLETION-CANDIDATES}.")
  private @Nullable Hole hole;

  @Option(names = "--seeds", description = "Random schedules of each large scenario.")
  private long seeds = 100_000;

  @Override
  public Integer call() {
    boolean broken = false;
    for (SplitScenario scenario : scenarios) {
      ScheduleSearch.Result result = search(scenario, Optional.ofNullable(hole), seeds);
      System.out.printf(
          "%s, %,d states: %s%n", scenario, result.states(), result.violation().orElse("holds"));
      broken |= result.violation().isPresent();
    }
    return broken ? 1 : 0;
  }

  static ScheduleSearch.Result search(SplitScenario scenario, Optional<Hole> hole, long seeds) {
    World first = scenario.begin(hole);
    return scenario.isSmall()
        ? ScheduleSearch.exhaustive(first)
        : ScheduleSearch.random(first, seeds);
  }
}
