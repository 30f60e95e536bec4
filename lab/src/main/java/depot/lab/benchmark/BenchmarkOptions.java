package depot.lab.benchmark;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/// The cluster and the data of a measurement.
final class BenchmarkOptions {
  @Option(names = "--drops", description = "Ingested before the first plan.")
  long drops;

  @Option(names = "--nodes")
  int nodes;

  @Option(names = "--zones", description = "The nodes are dealt to so many zones in turn.")
  int zones = 1;

  @Option(names = "--partitions")
  int partitions;

  @Option(names = "--workload")
  String workload = "courier";

  @Option(names = "-k")
  int k = 2_000;

  @Option(names = "--seconds", description = "Each plan's time limit.")
  double seconds = 10;

  @Option(names = "--traffic", description = "Drops a second, in small batches, during plans.")
  double trafficDropsPerSecond;

  // Gains runs that compare with those from before new places; factors differed by under 0.01. Off,
  // because real traffic reaches new places. Turn it on for such a comparison. See
  // journal/decisions/new-places.md.
  @Option(names = "--calm", description = "No drops fall in new places.")
  boolean calm;

  @Option(names = "--seed", description = "New each time, unless given.")
  long seed = System.currentTimeMillis() / 1_000;

  @Option(names = "--dir", description = "The cluster's files go in a new directory here.")
  Path directory = Path.of(System.getProperty("java.io.tmpdir"));

  BenchmarkOptions(long drops, int nodes, int partitions, double trafficDropsPerSecond) {
    this.drops = drops;
    this.nodes = nodes;
    this.partitions = partitions;
    this.trafficDropsPerSecond = trafficDropsPerSecond;
  }

  Path newDirectory() throws IOException {
    return Files.createTempDirectory(Files.createDirectories(directory), "depot-");
  }

  @Override
  public String toString() {
    return "%d %s drops, %d partitions, %d nodes, k = %d, traffic of %.0f drops a second%s, %d cores"
        .formatted(
            drops,
            workload,
            partitions,
            nodes,
            k,
            trafficDropsPerSecond,
            calm ? "" : " and new places",
            Runtime.getRuntime().availableProcessors());
  }
}
