package depot.lab.faults.matrix;

import depot.lab.faults.sabotage.SmallFileBuild;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/// `lab/run disk-matrix`.
@Command(
    name = "disk-matrix",
    description = {
      "Gives every kind of file every disk fault, in every situation, and counts the copies afterwards.",
      "Prints a line for each cell. The files of a cluster in which a cell failed are kept."
    },
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    sortOptions = false)
public final class DiskMatrixCommand implements Callable<Integer> {
  @Parameters(
      arity = "0..1",
      paramLabel = "REGEX",
      description = "Only the cells whose names contain a match.")
  private Pattern only = Pattern.compile("");

  // Gains the names to choose from; there is nothing to measure. Off, because it tests nothing.
  // Turn it on to write a pattern. journal/decisions/disk-fault-matrix.md describes the cells.
  @Option(names = "--list", description = "Prints the cells' names, and runs none.")
  private boolean list;

  @Option(
      names = "--resume",
      description = "Skips the cells that have passed in this output of an earlier walk.")
  private @Nullable Path earlierOutput;

  @Option(names = "--clusters", description = "Clusters side by side; each takes about 0.5 GB.")
  private int clusters = Runtime.getRuntime().availableProcessors() * 3 / 2;

  @Option(names = "--dir", description = "The directory for the clusters' files.")
  private Path directory = Path.of(System.getProperty("java.io.tmpdir"), "depot-disk-matrix");

  @Override
  public Integer call() throws IOException, InterruptedException {
    Set<String> passed =
        earlierOutput == null
            ? Set.of()
            : CellResult.passedCells(Files.readAllLines(earlierOutput));
    List<MatrixCell> cells =
        MatrixCell.all().stream()
            .filter(
                cell -> only.matcher(cell.toString()).find() && !passed.contains(cell.toString()))
            .toList();
    if (cells.isEmpty()) {
      System.err.printf("No cell matches '%s'. See --list.%n", only);
      return 2;
    }
    if (list) {
      cells.forEach(System.out::println);
      return 0;
    }
    long startNanos = System.nanoTime();
    var build = new SmallFileBuild(directory.resolve("build"));
    List<CellResult> results =
        new MatrixWalk(cells, build, directory, System.out::println).run(clusters);
    System.out.printf(
        "%n%d of %d cells in %d s: %s%n",
        results.size(),
        cells.size(),
        Duration.ofNanos(System.nanoTime() - startNanos).toSeconds(),
        results.stream()
            .collect(
                Collectors.groupingBy(CellResult::verdict, TreeMap::new, Collectors.counting())));
    return results.size() == cells.size() && results.stream().allMatch(CellResult::passed) ? 0 : 1;
  }
}
