package depot.lab.benchmark;

import static depot.lab.benchmark.MeasurementPrinter.describe;
import static depot.lab.benchmark.MeasurementPrinter.print;

import depot.cluster.membership.ClusterStatus;
import depot.lab.benchmark.BenchmarkCluster.Timed;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.ToDoubleFunction;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/// `lab/run benchmark`: the main job. Scripts compare commits by its last three lines, so those
/// keep their wording and order.
@Command(
    name = "benchmark",
    description = {
      "Starts a fresh cluster, ingests new drops, plans while more arrive, and verifies the plans.",
      "Over several runs, each figure is the worst."
    },
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    sortOptions = false)
public final class MainBenchmark implements Callable<Integer> {
  private static final double FORTY_MILLION_A_DAY = 463;

  private record Run(double dropsPerSecond, Timed first, Timed best) {}

  @Mixin
  private BenchmarkOptions options = new BenchmarkOptions(100_000_000, 16, 96, FORTY_MILLION_A_DAY);

  @Option(names = "--repeats", description = "Runs, each with its own cluster and seed.")
  private int repeats = 1;

  // Gains a figure for a plan under a fault. Off, because that run no longer compares with the
  // others. Turn it on to measure failover at this size. No journal entry covers it.
  @Option(names = "--kill", description = "In the last run, kills a data node in mid-plan.")
  private boolean kill;

  @Override
  public Integer call() throws IOException, InterruptedException {
    var runs = new ArrayList<Run>();
    for (int number = 1; number <= repeats; number++) {
      runs.add(run(options.seed + number - 1, kill && number == repeats));
    }
    String seconds = BigDecimal.valueOf(options.seconds).stripTrailingZeros().toPlainString();
    print("%s; every plan verified", options);
    print("wait for the %s s plan: %.3f s", seconds, most(runs, run -> run.best.seconds()));
    print("factor at %s s: %.4f", seconds, most(runs, run -> run.best.plan().factor()));
    print("wait for the first plan: %.3f s", most(runs, run -> run.first.seconds()));
    print("drops ingested a second: %.0f", -most(runs, run -> -run.dropsPerSecond));
    return 0;
  }

  private Run run(long seed, boolean withKill) throws IOException, InterruptedException {
    try (var bench = new BenchmarkCluster(options, seed)) {
      double dropsPerSecond = bench.ingest();
      print("seed %d: %.0f drops ingested a second", seed, dropsPerSecond);
      try (LiveTraffic traffic = bench.startTraffic()) {
        Timed first = bench.plan(0);
        if (withKill) {
          String victim = busiestDataNode(bench.status());
          print("killing %s in mid-plan", victim);
          var _ = bench.signalAfter(options.seconds / 2, "KILL", victim);
        }
        Timed best = bench.plan(options.seconds);
        for (Timed timed : List.of(first, best)) {
          describe(timed);
          bench.verify(timed.plan(), traffic);
        }
        return new Run(dropsPerSecond, first, best);
      }
    }
  }

  static String busiestDataNode(ClusterStatus status) {
    return status.nodes().stream()
        .filter(node -> !node.roles().contains("planner"))
        .max(Comparator.comparingLong(ClusterStatus.Node::leads))
        .orElseThrow()
        .id();
  }

  private static double most(List<Run> runs, ToDoubleFunction<Run> figure) {
    return runs.stream().mapToDouble(figure).max().orElseThrow();
  }
}
