package depot.lab.benchmark;

import static depot.lab.benchmark.MeasurementPrinter.print;

import depot.cli.local.ClusterFile;
import depot.lab.benchmark.BenchmarkCluster.Timed;
import java.io.IOException;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/// `lab/run planner-memory`: the memory of a planner that holds no replica, to be compared between
/// numbers of partitions. Linux only.
@Command(
    name = "planner-memory",
    description = "Prints the peak resident memory of a node that only plans, after each plan.",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    sortOptions = false)
public final class PlannerMemoryBenchmark implements Callable<Integer> {
  /// Questions go to the first idle planner by name.
  private static final String NAME = "a-planner";

  private static final Duration JOIN_AND_WARM_UP_TIME = Duration.ofSeconds(15);

  @Mixin private BenchmarkOptions options = new BenchmarkOptions(30_000_000, 16, 96, 463);

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (var bench = new BenchmarkCluster(options, options.seed)) {
      print("%s", options);
      bench.ingest();
      ClusterFile.Entry model = bench.clusterFile().nodes().getLast();
      Path log = Path.of(model.log()).resolveSibling(NAME + ".log");
      Process planner = start(model, log);
      try (LiveTraffic traffic = bench.startTraffic()) {
        Thread.sleep(JOIN_AND_WARM_UP_TIME);
        print("MiB at most, before any question: %d", peakMebibytes(planner));
        var plans = new ArrayList<Timed>();
        for (double seconds : List.of(0.0, options.seconds)) {
          plans.add(bench.plan(seconds));
          print("and after a plan of %.0f s: %d", seconds, peakMebibytes(planner));
        }
        for (Timed timed : plans) {
          bench.verify(timed.plan(), traffic);
          if (!Files.readString(log).contains("Published plan " + timed.plan().id())) {
            throw new IllegalStateException("another planner made plan " + timed.plan().id());
          }
        }
        print("every plan verified");
      } finally {
        planner.destroyForcibly().waitFor();
      }
    }
    return 0;
  }

  private static Process start(ClusterFile.Entry model, Path log) throws IOException {
    var command = new ArrayList<>(model.command());
    try (var api = new ServerSocket(0);
        var raft = new ServerSocket(0)) {
      set(command, "--port", api.getLocalPort());
      set(command, "--raft-port", raft.getLocalPort());
    }
    set(command, "--dir", log.resolveSibling(NAME));
    set(command, "--id", NAME);
    set(command, "--machine", NAME);
    set(command, "--roles", "planner");
    return new ProcessBuilder(command)
        .redirectErrorStream(true)
        .redirectOutput(log.toFile())
        .start();
  }

  private static void set(List<String> command, String option, Object value) {
    command.set(command.indexOf(option) + 1, value.toString());
  }

  private static long peakMebibytes(Process process) throws IOException {
    return Files.readAllLines(Path.of("/proc/" + process.pid() + "/status")).stream()
        .filter(line -> line.startsWith("VmHWM:"))
        .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")) / 1_024)
        .sum();
  }
}
