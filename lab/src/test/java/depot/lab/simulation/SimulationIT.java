package depot.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import depot.lab.faults.history.Promise;
import depot.lab.faults.history.Violation;
import depot.lab.faults.sabotage.SimulatedBug;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// The short run of the simulation. `lab/run simulate` is the long one. No result depends on the
/// machine's speed.
///
/// If this fails, `lab/run simulate --replay SEED` shows why. Fix the system, and keep the seeds.
class SimulationIT {
  @TempDir Path directory;

  /// The first seed runs twice: once in a new JVM, and once with every class loaded and compiled.
  @Test
  void everyPromiseHoldsAndASeedReplaysExactly() throws IOException, InterruptedException {
    List<SimulationResult> results = simulate(Optional.empty(), List.of(1L, 2L, 1L));

    assertThat(results)
        .allSatisfy(result -> {
          assertThat(result.violations()).as("seed %d", result.seed()).isEmpty();
          assertThat(result.plans()).isGreaterThan(10);
        });
    assertThat(results.get(2)).isEqualTo(results.get(0));
    assertThat(results.get(1).trace()).isNotEqualTo(results.get(0).trace());
  }

  @Test
  void everyPromiseHoldsWhileShardsSplit() throws IOException, InterruptedException {
    var launcher = new SimulationLauncher(directory, Optional.empty(), true);

    assertThat(launcher.run(List.of(1L, 2L), "off", System.out::println))
        .allSatisfy(result -> {
          assertThat(result.violations()).as("seed %d, with --splits", result.seed()).isEmpty();
          assertThat(result.splits()).isGreaterThan(3);
        });
  }

  @Test
  void aPlantedBugIsFound() throws IOException, InterruptedException {
    assertThat(simulate(Optional.of(SimulatedBug.DROPPED_SUMMARY), List.of(1L)))
        .flatMap(SimulationResult::violations)
        .map(Violation::promise)
        .contains(Promise.EXACT);
  }

  @Test
  void aCrowdFormsGivesItsStatusAndReturnsFromAPowerCut() throws IOException, InterruptedException {
    assertThat(
            new SimulationLauncher(directory, Optional.empty(), false)
                .runCrowd(150, 1, "off", System.out::println))
        .singleElement()
        .satisfies(result -> assertThat(result.violations()).isEmpty());
  }

  private List<SimulationResult> simulate(Optional<SimulatedBug> bug, List<Long> seeds)
      throws IOException, InterruptedException {
    return new SimulationLauncher(directory, bug, false).run(seeds, "off", System.out::println);
  }
}
