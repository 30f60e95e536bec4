package depot.lab.benchmark;

import static depot.lab.benchmark.MeasurementPrinter.describe;
import static depot.lab.benchmark.MeasurementPrinter.print;

import depot.lab.benchmark.BenchmarkCluster.Timed;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/// `lab/run at-rest`: what a cluster costs when nobody uses it, and that it then still plans. Linux
/// only. With `--nodes 200 --partitions 600` it is the largest cluster meant for one machine.
@Command(
    name = "at-rest",
    description = "Ingests, rests, measures disk, processor and memory, and then plans.",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    sortOptions = false)
public final class IdleBenchmark implements Callable<Integer> {
  private static final Duration MEASUREMENT_TIME = Duration.ofSeconds(10);

  @Mixin private BenchmarkOptions options = new BenchmarkOptions(100_000_000, 16, 96, 463);

  @Option(names = "--rest", description = "Seconds in which merges may finish.")
  private int restSeconds = 50;

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (var bench = new BenchmarkCluster(options, options.seed)) {
      print("%s", options);
      print("drops ingested a second: %.0f", bench.ingest());
      print("disk bytes a drop on each replica, at once: %.2f", bench.diskBytesPerDrop());
      Thread.sleep(Duration.ofSeconds(restSeconds));
      Duration before = processorTime(bench);
      Thread.sleep(MEASUREMENT_TIME);
      double cores =
          processorTime(bench).minus(before).toNanos() / (double) MEASUREMENT_TIME.toNanos();
      print("disk bytes a drop on each replica, at rest: %.2f", bench.diskBytesPerDrop());
      print("share of a core for each node: %.1f%%", 100 * cores / options.nodes);
      print(
          "MiB resident in each node, files apart: %.0f", residentMebibytes(bench) / options.nodes);
      try (LiveTraffic traffic = bench.startTraffic()) {
        for (Timed timed : List.of(bench.plan(0), bench.plan(0), bench.plan(options.seconds))) {
          describe(timed);
          bench.verify(timed.plan(), traffic);
        }
      }
      print("every plan verified");
    }
    return 0;
  }

  private static Duration processorTime(BenchmarkCluster bench) throws IOException {
    return bench.processes().stream()
        .map(node -> node.info().totalCpuDuration().orElseThrow())
        .reduce(Duration.ZERO, Duration::plus);
  }

  private static double residentMebibytes(BenchmarkCluster bench) throws IOException {
    double kibibytes = 0;
    for (ProcessHandle node : bench.processes()) {
      for (String line : Files.readAllLines(Path.of("/proc/" + node.pid() + "/status"))) {
        kibibytes += line.startsWith("RssAnon:") ? Long.parseLong(line.replaceAll("\\D", "")) : 0;
      }
    }
    return kibibytes / 1_024;
  }
}
