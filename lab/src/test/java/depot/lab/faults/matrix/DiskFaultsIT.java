package depot.lab.faults.matrix;

import static org.assertj.core.api.Assertions.assertThat;

import depot.lab.faults.sabotage.SmallFileBuild;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/// The short forms of `lab/run disk-matrix` and `lab/run power-loss`, side by side since both
/// mostly wait. If this fails, fix the system: leave the cells and the limits alone.
@EnabledOnOs(OS.LINUX)
@Execution(ExecutionMode.CONCURRENT)
class DiskFaultsIT {
  /// Every fault and every owner, in the scenario where a bad copy would spread.
  private static final List<String> CELLS =
      Stream.of(
              "catalog/closed-log/truncation",
              "partition/open-log/failed-sync",
              "partition/merged-run/failed-read",
              "partition/checkpoint-manifest/flipped-bit",
              "archive/plan-body/failed-read",
              "node/identity/deletion")
          .map(cell -> cell + "/leader/running/force-copy")
          .toList();

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  @Test
  void noDiskFaultAndNoPowerLossCostsACopy()
      throws IOException, InterruptedException, ExecutionException {
    var build = new SmallFileBuild(directory.resolve("build"));
    List<MatrixCell> cells =
        MatrixCell.all().stream().filter(cell -> CELLS.contains(cell.toString())).toList();
    try (var threads = Executors.newCachedThreadPool()) {
      var powerLoss = threads.submit(() -> PowerLossCheck.run(build, directory, false));
      assertThat(new MatrixWalk(cells, build, directory, System.out::println).run(1))
          .hasSameSizeAs(CELLS)
          .allMatch(CellResult::passed);
      powerLoss.get().forEach(System.out::println);
      assertThat(powerLoss.get())
          .allSatisfy(report -> assertThat(report.failures()).isEmpty())
          .allSatisfy(report -> assertThat(report.states()).isPositive());
    }
  }
}
