package depot.lab.faults;

import static depot.lab.faults.nemesis.FaultSchedule.DISK_REPLACEMENT;
import static depot.lab.faults.nemesis.FaultSchedule.MACHINE_REPLACEMENT;
import static depot.lab.faults.nemesis.FaultSchedule.TWO_DISKS_GONE;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/// The procedures that take disks away. `lab/run procedures` follows them all.
@EnabledOnOs(OS.LINUX)
@Execution(ExecutionMode.CONCURRENT)
class ProceduresIT {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  @Test
  void replacingDisksAndMachinesAsDocumentedLosesNoDropAndNoPlan()
      throws IOException, InterruptedException {
    var rounds = List.of(DISK_REPLACEMENT, TWO_DISKS_GONE, MACHINE_REPLACEMENT);

    TrialResults found = ProceduresCommand.trial(1, 3, rounds).run(directory);

    assertThat(found.violations()).as("see %s", directory).isEmpty();
    assertThat(found.plans()).isGreaterThan(rounds.size());
  }
}
