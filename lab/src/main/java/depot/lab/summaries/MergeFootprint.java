package depot.lab.summaries;

import depot.coreset.Net;
import depot.lab.plans.GeneratedDrops;
import depot.query.CoveredResult;
import depot.query.NetQuery;
import depot.spatial.NestedGrid;
import depot.workload.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/// Merges summaries as they arrive, as a node of the tree does. The worst case: no scale is agreed,
/// so each partition sends all that the budget allows.
@Command(
    name = "merge",
    description =
        "Prints the peak resident memory of merging many nets. Limit the heap with DEPOT_JAVA_OPTIONS.",
    mixinStandardHelpOptions = true)
public final class MergeFootprint implements Callable<Integer> {
  @Parameters(defaultValue = "courier-mixed")
  private String name;

  @Option(names = "--points", defaultValue = "100000000")
  private long points;

  @Option(names = "--partitions", defaultValue = "600")
  private int partitions;

  @Option(names = "--budget", defaultValue = "2000000")
  private int budget;

  @Override
  public Integer call() throws IOException {
    var workload = Workload.named(name, points, partitions, 1);
    var query = new NetQuery(workload.space(), NestedGrid.FINEST, budget);
    CoveredResult<Net> merged = query.emptyCoveredResult();
    int mostCells = 0;
    for (int partition = 0; partition < partitions; partition++) {
      merged = query.merge(merged, query.run(GeneratedDrops.holding(workload, partition)));
      mostCells = Math.max(mostCells, merged.result().size());
    }
    System.out.printf(
        "%s drops in %s cells (at most %s on the way), error %.4g%n",
        merged.coverage().drops(), merged.result().size(), mostCells, merged.result().error());
    Files.readAllLines(Path.of("/proc/self/status")).stream()
        .filter(line -> line.startsWith("VmHWM"))
        .forEach(System.out::println);
    return 0;
  }
}
