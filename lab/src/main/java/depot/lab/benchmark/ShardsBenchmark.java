package depot.lab.benchmark;

import static depot.lab.benchmark.MeasurementPrinter.print;

import depot.cluster.membership.ClusterStatus;
import depot.lab.DepotProcess;
import depot.workload.Workload;
import java.io.IOException;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/// `lab/run shards`: what leaves gain for a hot partition, and what its splits cost small writes.
@Command(
    name = "shards",
    description =
        "Backfills one partition with dated drops, beside small writes, after splitting it ahead. A plan is then verified.",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    sortOptions = false)
public final class ShardsBenchmark implements Callable<Integer> {
  @Mixin private BenchmarkOptions options = new BenchmarkOptions(100_000_000, 24, 1, 500);

  @Option(names = "--leaves", split = ",", description = "Each gets a cluster of its own.")
  private List<Integer> leaves = List.of(1, 8);

  @Option(names = "--split-at", description = "By default no leaf fills.")
  private String splitAt = "1TB";

  @Override
  public Integer call() throws IOException, InterruptedException {
    var dated =
        new DatedWorkload(
            Workload.named(options.workload, options.drops, options.partitions, options.seed));
    BenchmarkCluster.Starter starter =
        (directory, space) ->
            DepotProcess.up(
                directory,
                options.nodes,
                options.zones,
                options.partitions,
                space,
                "--split-at",
                splitAt);
    for (int count : leaves) {
      try (var bench =
          new BenchmarkCluster(options, options.seed, options.newDirectory(), starter)) {
        String url = bench.clusterFile().nodes().getFirst().url();
        DepotProcess.run("admin", "split", "--partition=0", "--leaves=" + count, "--url=" + url);
        measure(bench, dated, count);
      }
    }
    print("%s", options);
    return 0;
  }

  private void measure(BenchmarkCluster bench, DatedWorkload dated, int count)
      throws IOException, InterruptedException {
    List<ProcessHandle> nodes = List.copyOf(bench.processes());
    try (LiveTraffic traffic = bench.startTraffic()) {
      traffic.rampUp(10);
      double[] before = nodes.stream().mapToDouble(ShardsBenchmark::processorSeconds).toArray();
      long startNanos = System.nanoTime();
      double dropsPerSecond = bench.ingest(dated::chunk);
      DoubleSummaryStatistics used =
          IntStream.range(0, before.length)
              .mapToDouble(i -> processorSeconds(nodes.get(i)) - before[i])
              .summaryStatistics();
      print(
          "%d leaves: %.0f drops a second; processor time %.1f s on the busiest node, and %.1f s on all",
          count, dropsPerSecond, used.getMax(), used.getSum());
      MeasurementPrinter.spread(
          "  small writes",
          traffic.finish().stream()
              .filter(it -> it.dueNanos() - startNanos >= 0)
              .mapToDouble(LiveTraffic.Write::seconds));
      List<ClusterStatus.Group> shards = bench.status().partitions().getFirst().raftGroups();
      bench.verify(bench.plan(0).plan(), traffic, dated::chunk);
      print(
          "  %d shards, the largest with %d drops; the plan is verified",
          shards.size(),
          shards.stream().mapToLong(it -> it.drops().orElse(0L)).max().orElseThrow());
    }
  }

  private static double processorSeconds(ProcessHandle node) {
    return node.info().totalCpuDuration().orElseThrow().toNanos() / 1e9;
  }
}
