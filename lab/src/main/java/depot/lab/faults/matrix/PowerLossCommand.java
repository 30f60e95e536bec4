package depot.lab.faults.matrix;

import depot.lab.faults.sabotage.SmallFileBuild;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/// `lab/run power-loss`.
@Command(
    name = "power-loss",
    description = {
      "Traces a node's file operations, and reopens every state that a power loss could leave.",
      "The first states that fail are kept."
    },
    mixinStandardHelpOptions = true,
    showDefaultValues = true)
public final class PowerLossCommand implements Callable<Integer> {
  @Option(names = "--dir", description = "For the cluster and the states; fastest in memory.")
  private Path directory = Path.of(System.getProperty("java.io.tmpdir"), "depot-power-loss");

  @Override
  public Integer call() throws IOException, InterruptedException {
    List<PowerLossCheck.Report> reports =
        PowerLossCheck.run(new SmallFileBuild(directory.resolve("build")), directory, true);
    reports.forEach(System.out::println);
    return reports.stream().allMatch(report -> report.failures().isEmpty()) ? 0 : 1;
  }
}
