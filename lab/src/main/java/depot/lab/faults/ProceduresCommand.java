package depot.lab.faults;

import depot.geometry.Space;
import depot.lab.faults.nemesis.FaultSchedule;
import depot.lab.faults.sabotage.ProgramVariant;
import depot.lab.faults.traffic.TrafficRates;
import depot.store.DurableFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/// `lab/run procedures`.
@Command(
    name = "procedures",
    description =
        "Follows every procedure of docs/operate under traffic, and checks that nothing is lost.",
    mixinStandardHelpOptions = true,
    showDefaultValues = true)
public final class ProceduresCommand implements Callable<Integer> {
  @Option(
      names = "--nodes",
      split = ",",
      description = "The sizes of the clusters, one after another.")
  private List<Integer> sizes = List.of(3, 5);

  @Option(names = "--rounds", split = ",", description = "Follows only these.")
  private List<FaultSchedule> rounds = FaultSchedule.procedures();

  @Option(names = "--seed", description = "Fixes the batches and the choice of machines.")
  private long seed = 1;

  @Option(
      names = "--dir",
      description = "The directory for the clusters' files, which are kept after a failure.")
  private Path directory = Path.of(System.getProperty("java.io.tmpdir"), "depot-procedures");

  @Override
  public Integer call() throws IOException, InterruptedException {
    int exitCode = 0;
    for (int nodes : sizes) {
      Path home = directory.resolve("nodes-" + nodes);
      DurableFiles.deleteTree(home);
      FaultTrial trial = trial(seed, nodes, rounds);
      TrialResults found = trial.run(home);
      System.out.printf("%n%s%n%s%n", trial, found);
      if (found.violations().isEmpty()) {
        DurableFiles.deleteTree(home);
      } else {
        System.out.println("Its logs, disks and history are in " + home);
        exitCode = found.exitCode();
      }
    }
    return exitCode;
  }

  /// A trial on the unmodified program.
  static FaultTrial trial(long seed, int nodes, List<FaultSchedule> rounds) {
    TrafficRates rates = TrafficRates.forCores(Runtime.getRuntime().availableProcessors());
    return new FaultTrial(
        seed,
        nodes,
        nodes + 1,
        Space.GEO,
        new ProgramVariant(false, Optional.empty()),
        rates,
        rounds);
  }
}
