package depot.lab.faults;

import depot.geometry.Space;
import depot.lab.faults.history.Violation;
import depot.lab.faults.sabotage.PlantedBug;
import depot.lab.faults.sabotage.ProgramVariant;
import depot.lab.faults.traffic.TrafficRates;
import depot.store.DurableFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/// `lab/run sabotage`: the proof that the fault suite can fail.
@Command(
    name = "sabotage",
    description = "Plants one bug after another, and fails unless the fault suite finds each.",
    mixinStandardHelpOptions = true,
    showDefaultValues = true)
public final class SabotageCommand implements Callable<Integer> {
  @Parameters(paramLabel = "BUG", description = "Which to plant.")
  private List<PlantedBug> bugs = List.of(PlantedBug.values());

  @Option(names = "--rounds", description = "How often each bug's schedule is played.")
  private int rounds = 4;

  @Option(names = "--seed")
  private long seed = 1;

  @Option(names = "--dir", description = "The directory for the clusters' files.")
  private Path directory = Path.of(System.getProperty("java.io.tmpdir"), "depot-sabotage");

  @Override
  public Integer call() throws IOException, InterruptedException {
    int missed = 0;
    for (PlantedBug bug : bugs) {
      missed += isFound(bug) ? 0 : 1;
    }
    System.out.printf("%d of %d planted bugs were found%n", bugs.size() - missed, bugs.size());
    return missed == 0 ? 0 : 1;
  }

  private boolean isFound(PlantedBug bug) throws IOException, InterruptedException {
    Path home = directory.resolve(bug.toString());
    DurableFiles.deleteTree(home);
    TrafficRates rates = TrafficRates.forCores(Runtime.getRuntime().availableProcessors());
    var variant = new ProgramVariant(true, Optional.of(bug));
    int nodes = bug.exposure().minNodes();
    TrialResults found =
        new FaultTrial(
                seed,
                nodes,
                nodes + 1,
                Space.GEO,
                variant,
                rates,
                Collections.nCopies(rounds, bug.exposure()))
            .run(home);
    List<Violation> expected =
        found.violations().stream().filter(violation -> bug.explains(violation.promise())).toList();
    if (expected.isEmpty()) {
      System.out.printf("%s: MISSED; see %s%n%s%n", bug, home, found);
      return false;
    }
    System.out.printf(
        "%s: found, %d times, as in%n  %s%n", bug, expected.size(), expected.getFirst());
    DurableFiles.deleteTree(home);
    return true;
  }
}
