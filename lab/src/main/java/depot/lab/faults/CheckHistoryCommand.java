package depot.lab.faults;

import depot.lab.faults.history.HistoryChecker;
import depot.lab.faults.history.HistoryFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/// `lab/run check-history`.
@Command(
    name = "check-history",
    description = "Checks a saved history against every promise.",
    mixinStandardHelpOptions = true)
public final class CheckHistoryCommand implements Callable<Integer> {
  @Parameters(paramLabel = "FILE")
  private Path file;

  @Override
  public Integer call() throws IOException {
    var results =
        TrialResults.of(
            HistoryChecker.check(HistoryFile.read(file)), new TreeMap<>(), List.of(), List.of());
    System.out.println(results);
    return results.exitCode();
  }
}
