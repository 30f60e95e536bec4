package depot.lab.solver;

import depot.geometry.Space;
import depot.query.DropSource;
import depot.query.LocalDropSource;
import depot.query.PartitionSnapshot;
import java.util.List;
import java.util.concurrent.ForkJoinPool;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/// The options of a benchmark of one search alone. It runs every workload, with every k, for every
/// time limit.
public final class SearchBenchmarkOptions {
  @Parameters(defaultValue = "courier", description = "Workloads, or terrains such as heavy-tail.")
  public List<String> workloads;

  @Option(names = "--points", defaultValue = "10000000")
  public int points;

  @Option(names = "-k", split = ",", defaultValue = "2000")
  public List<Integer> ks;

  @Option(names = "--seconds", split = ",", defaultValue = "1,10")
  public List<Double> timeLimits;

  @Option(names = "--threads", defaultValue = "8")
  public int threads;

  @Option(names = "--seed", defaultValue = "1")
  public long seed;

  public DropSource dropsOf(String workload) {
    return dropsOf(holdingsOf(workload));
  }

  public List<PartitionSnapshot> holdingsOf(String workload) {
    return Terrain.holdingsOf(workload, points, seed, ks.getFirst());
  }

  public static DropSource dropsOf(List<PartitionSnapshot> holdings) {
    Space space = holdings.getFirst().segments().getFirst().space();
    return new LocalDropSource(space, holdings, ForkJoinPool.commonPool());
  }
}
