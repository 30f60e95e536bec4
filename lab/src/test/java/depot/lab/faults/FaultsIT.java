package depot.lab.faults;

import static depot.lab.faults.nemesis.FaultSchedule.BLACKOUT;
import static depot.lab.faults.nemesis.FaultSchedule.BLACKOUT_OLD_DISK;
import static depot.lab.faults.nemesis.FaultSchedule.DURING_COMPACTION;
import static depot.lab.faults.nemesis.FaultSchedule.DURING_MEMBERSHIP_CHANGE;
import static depot.lab.faults.nemesis.FaultSchedule.DURING_SNAPSHOT_INSTALLATION;
import static depot.lab.faults.nemesis.FaultSchedule.OLD_COPY;
import static depot.lab.faults.nemesis.FaultSchedule.PAUSED_EX_LEADER;
import static depot.lab.faults.nemesis.FaultSchedule.ROLLING_UPGRADE;
import static depot.lab.faults.nemesis.FaultSchedule.STORM;
import static org.assertj.core.api.Assertions.assertThat;

import depot.geometry.Space;
import depot.lab.faults.history.Promise;
import depot.lab.faults.history.Violation;
import depot.lab.faults.nemesis.FaultSchedule;
import depot.lab.faults.sabotage.PlantedBug;
import depot.lab.faults.sabotage.ProgramVariant;
import depot.lab.faults.traffic.TrafficRates;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

/// The short run of the fault suite. `lab/run faults` is the long one.
///
/// If this fails, fix the system: leave the seed, the pace and the limits alone, and don't run it
/// again until it passes.
@EnabledOnOs(OS.LINUX)
@Isolated("its traffic is sized for all the machine's cores")
class FaultsIT {
  private static final long SEED = 1;
  private static final TrafficRates PACE =
      TrafficRates.forCores(Runtime.getRuntime().availableProcessors());

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  @Test
  void everyPromiseHoldsUnderFaults() throws IOException, InterruptedException {
    List<FaultSchedule> rounds =
        List.of(
            OLD_COPY,
            PAUSED_EX_LEADER,
            DURING_COMPACTION,
            DURING_SNAPSHOT_INSTALLATION,
            DURING_MEMBERSHIP_CHANGE,
            BLACKOUT_OLD_DISK,
            STORM);
    var variant = new ProgramVariant(true, Optional.empty());

    TrialResults found =
        new FaultTrial(SEED, 4, 5, Space.GEO, variant, PACE, rounds).run(directory);

    System.out.println(found);
    assertThat(found.violations()).as("see %s", directory).isEmpty();
    assertThat(found.plans() - found.whatIfs()).isGreaterThan(rounds.size());
    assertThat(found.whatIfs()).isPositive();
  }

  @Test
  void aRollingUpgradeLosesNothingAndThenATooOldNodeIsRefused()
      throws IOException, InterruptedException {
    var variant = new ProgramVariant(true, Optional.empty());
    TrialResults found =
        new FaultTrial(SEED, 3, 2, Space.GEO, variant, PACE, List.of(ROLLING_UPGRADE))
            .run(directory);

    assertThat(found.violations()).as("see %s", directory).isEmpty();
    assertThat(directory.resolve("faults.log")).content().contains("too-old-node");
  }

  @Test
  void removalsKeepEveryPromise() throws IOException, InterruptedException {
    var variant = new ProgramVariant(true, Optional.empty());
    TrialResults found =
        new FaultTrial(SEED, 3, 2, Space.GEO, variant, PACE, List.of(FaultSchedule.REMOVALS))
            .run(directory);
    assertThat(found.violations()).as("see %s", directory).isEmpty();
  }

  @Test
  void splitsKeepEveryPromise() throws IOException, InterruptedException {
    var variant = new ProgramVariant(true, Optional.empty());
    List<FaultSchedule> rounds = List.of(FaultSchedule.SPLITS, FaultSchedule.REMOVALS, STORM);

    TrialResults found =
        new FaultTrial(SEED, 5, 2, Space.GEO, variant, PACE, rounds).run(directory);

    System.out.println(found);
    assertThat(found.violations()).as("see %s", directory).isEmpty();
    assertThat(found.splits()).isGreaterThanOrEqualTo(3);
  }

  @Test
  void aPlantedBugIsFound() throws IOException, InterruptedException {
    var variant = new ProgramVariant(true, Optional.of(PlantedBug.ACKNOWLEDGE_BEFORE_SYNC));

    TrialResults found =
        new FaultTrial(SEED, 3, 4, Space.EUCLIDEAN_2, variant, PACE, List.of(BLACKOUT, BLACKOUT))
            .run(directory);

    assertThat(found.violations()).map(Violation::promise).contains(Promise.SAVED_ONCE);
  }
}
