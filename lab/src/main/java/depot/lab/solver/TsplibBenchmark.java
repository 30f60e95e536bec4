package depot.lab.solver;

import depot.geometry.Points;
import depot.geometry.Space;
import depot.index.Segment;
import depot.plan.Siting;
import depot.query.LocalDropSource;
import depot.query.PartitionSnapshot;
import depot.search.Deadline;
import depot.search.Problem;
import depot.search.schedule.Scheduler;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.atomic.DoubleAccumulator;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/// Compares the search for sites at drops with the radii in the literature.
@Command(
    name = "tsplib",
    description = "Searches each row of data/tsplib/radii.csv until its radius is matched.",
    mixinStandardHelpOptions = true)
public final class TsplibBenchmark implements Callable<Integer> {
  /// The published radii have two decimals.
  private static final double ROUNDING = 0.01;

  private static final double MAX_RATIO = 1.005;

  @Option(names = "--seconds", defaultValue = "10")
  private double seconds;

  @Option(names = "--threads", defaultValue = "8")
  private int threads;

  @Option(names = "--seed", defaultValue = "1")
  private long seed;

  @Override
  public Integer call() throws IOException {
    boolean kept = true;
    for (String[] row : rows("radii")) {
      double published = Double.parseDouble(row[3]);
      kept &= search(row[0], Integer.parseInt(row[2]), published) <= MAX_RATIO * published;
    }
    return kept ? 0 : 1;
  }

  private double search(String instance, int k, double published) throws IOException {
    double[] coordinates =
        rows(instance).stream().flatMap(Arrays::stream).mapToDouble(Double::parseDouble).toArray();
    var points = new Points(Space.EUCLIDEAN_2, coordinates);
    var holding = PartitionSnapshot.of(0, 1, List.of(Segment.of(points)));
    var drops = new LocalDropSource(points.space(), List.of(holding), ForkJoinPool.commonPool());
    var harness = new SolverHarness(drops, new Problem(points.space(), k, Siting.AT_DROPS), 0);
    var best = new DoubleAccumulator(Math::min, harness.start().radius());
    Deadline deadline =
        Deadline.after(seconds, System::nanoTime).orWhen(() -> best.get() <= published + ROUNDING);
    harness.search(
        new Scheduler(threads, deadline, seed), layout -> best.accumulate(layout.radius()));
    double radius = best.get();
    System.out.printf(
        "%s, k %s: %.2f, published %.2f, after %.2f s%n",
        instance, k, radius, published, deadline.secondsElapsed());
    return radius;
  }

  private static List<String[]> rows(String name) throws IOException {
    Path file = Path.of(System.getProperty("depot.root"), "data", "tsplib", name + ".csv");
    return Files.readAllLines(file).stream().skip(1).map(line -> line.split(",", -1)).toList();
  }
}
