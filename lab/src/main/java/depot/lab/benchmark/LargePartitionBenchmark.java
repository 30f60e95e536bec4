package depot.lab.benchmark;

import static depot.lab.benchmark.MeasurementPrinter.print;

import depot.cli.local.ClusterFile;
import depot.cli.local.LocalCluster;
import depot.cli.local.NodeProcesses;
import depot.client.ClusterConnection;
import depot.client.RemovalClient;
import depot.geometry.Drops;
import depot.geometry.Points;
import depot.geometry.Polygon;
import depot.lab.DepotProcess;
import depot.lab.benchmark.BenchmarkCluster.Chunks;
import depot.lab.benchmark.BenchmarkCluster.Timed;
import depot.store.DurableFiles;
import depot.workload.Workload;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/// `lab/run large-partition`: one partition that is larger than any node's disk.
@Command(
    name = "large-partition",
    description = {
      "Backfills one partition with dated, weighted drops; then plans, erases, purges, backs up and restores.",
      "The first and the last plan are verified from the seed. Each disk is a tmpfs, so this needs root."
    },
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    sortOptions = false)
public final class LargePartitionBenchmark implements Callable<Integer> {
  @Mixin private BenchmarkOptions options = new BenchmarkOptions(1_000_000_000, 24, 1, 463);

  @Option(names = "--disk-megabytes", description = "Each node's room.")
  private long diskMegabytes = 3_400;

  @Option(names = "--split-at")
  private String splitAt = "256MB";

  private final List<String> mounted = new ArrayList<>();
  private long stepNanos = System.nanoTime();

  private record Box(double west, double south, double east, double north) {
    boolean holds(Points places, int row) {
      double latitude = places.coordinate(row, 0);
      double longitude = places.coordinate(row, 1);
      return west <= longitude && longitude <= east && south <= latitude && latitude <= north;
    }

    boolean holdsAny(Points places) {
      return IntStream.range(0, places.size()).anyMatch(row -> holds(places, row));
    }

    Drops outside(Drops drops) {
      var kept = new Drops.Builder(drops.space(), drops.size());
      for (int row = 0; row < drops.size(); row++) {
        if (!holds(drops.places(), row)) {
          kept.add(drops, row, row + 1);
        }
      }
      return kept.build();
    }
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    options.calm = true;
    Path directory = options.newDirectory();
    Path store = Files.createTempDirectory(options.directory, "depot-store-").toAbsolutePath();
    BenchmarkCluster.Starter starter =
        (where, space) ->
            DepotProcess.up(
                where,
                options.nodes,
                options.zones,
                options.partitions,
                space,
                "--split-at=" + splitAt,
                "--backup-every-hours=0",
                "--backup-store=" + store);
    try (var bench = new BenchmarkCluster(options, options.seed, directory, starter)) {
      try {
        measure(bench, directory);
      } finally {
        removeDisks(bench);
      }
    } finally {
      DurableFiles.deleteTree(store);
    }
    return 0;
  }

  private void measure(BenchmarkCluster bench, Path directory)
      throws IOException, InterruptedException {
    var drops =
        new FleetDrops(
            Workload.named(options.workload, options.drops, options.partitions, options.seed),
            false);
    Chunks all = (partition, chunk) -> drops.of(new FleetDrops.Chunk(partition, chunk));
    foundOnEmptyDisks(bench, directory);
    report("seed %s: started".formatted(options.seed));
    try (LiveTraffic traffic = bench.startTraffic()) {
      report("backfill of %.0f drops a second".formatted(bench.ingest(all)));
      // The check knows no versions of shards, so the traffic ends before the plan.
      MeasurementPrinter.spread(
          "small writes", traffic.finish().stream().mapToDouble(LiveTraffic.Write::seconds));
      bench.verify(plan(bench).plan(), traffic, all);
      report("verified");

      Box box = boxWithoutTraffic(all.get(0, 0).places(), traffic);
      report("erased %s drops".formatted(erase(bench, box)));
      DepotProcess.run("purge", "--url", url(bench));
      report("purged");
      DepotProcess.run("backups", "take", "--url", url(bench));
      report("backed up");
      foundOnEmptyDisks(bench, directory);
      report("started again");
      DepotProcess.run("backups", "restore", "--url", url(bench));
      report("restored");
      bench.verify(
          plan(bench).plan(),
          traffic,
          (partition, chunk) -> box.outside(all.get(partition, chunk)));
      report("verified");
    }
  }

  private Timed plan(BenchmarkCluster bench) throws IOException {
    Timed timed = bench.plan(options.seconds);
    report(
        "%s shards; a plan proves %.4f in %.1f s"
            .formatted(
                bench.status().partitions().getFirst().raftGroups().size(),
                timed.plan().factor(),
                timed.seconds()));
    return timed;
  }

  /// The verifier takes the small batches whole. The edges lie between rounded coordinates.
  private static Box boxWithoutTraffic(Points places, LiveTraffic traffic)
      throws IOException, InterruptedException {
    List<Points> batches = traffic.finish().stream().map(it -> traffic.batch(it).drops()).toList();
    double half = 0.01 + 3e-8;
    return IntStream.range(0, places.size())
        .mapToObj(row -> {
          double latitude = places.coordinate(row, 0);
          double longitude = places.coordinate(row, 1);
          return new Box(longitude - half, latitude - half, longitude + half, latitude + half);
        })
        .filter(box -> batches.stream().noneMatch(box::holdsAny))
        .findFirst()
        .orElseThrow();
  }

  private static long erase(BenchmarkCluster bench, Box box) throws IOException {
    try (var connection = bench.clusterFile().connect(ClusterConnection.DEFAULT_RETRY_TIMEOUT)) {
      Polygon area = Polygon.rectangle(box.west, box.south, box.east, box.north);
      return new RemovalClient(connection, false).erase(0, "box", List.of(area)).removed();
    }
  }

  private void foundOnEmptyDisks(BenchmarkCluster bench, Path directory)
      throws IOException, InterruptedException {
    removeDisks(bench);
    for (ClusterFile.Entry node : bench.clusterFile().nodes()) {
      execute(
          "mount", "-t", "tmpfs", "-o", "size=" + diskMegabytes * 1_000_000, "tmpfs", node.dir());
      mounted.add(node.dir());
    }
    LocalCluster.markAsNew(directory);
    bench.startStoppedNodes();
    bench.reconnect();
  }

  private void removeDisks(BenchmarkCluster bench) throws IOException, InterruptedException {
    NodeProcesses.kill(bench.processes());
    while (!mounted.isEmpty()) {
      execute("umount", "--lazy", mounted.removeLast());
    }
  }

  /// Prints a step, with the time since the last one.
  private void report(String step) {
    var used =
        mounted.stream()
            .map(File::new)
            .mapToLong(disk -> (disk.getTotalSpace() - disk.getFreeSpace()) / 1_000_000)
            .summaryStatistics();
    long now = System.nanoTime();
    print(
        "%s (%.1f s; %d MB on the fullest disk, %d on all)",
        step, (now - stepNanos) / 1e9, used.getMax(), used.getSum());
    stepNanos = now;
  }

  private static String url(BenchmarkCluster bench) {
    return bench.clusterFile().nodes().getFirst().url();
  }

  private static void execute(String... command) throws IOException, InterruptedException {
    if (new ProcessBuilder(command).inheritIO().start().waitFor() != 0) {
      throw new IOException(String.join(" ", command) + " failed");
    }
  }
}
