package depot.lab.benchmark;

import static depot.lab.benchmark.MeasurementPrinter.describe;
import static depot.lab.benchmark.MeasurementPrinter.print;

import depot.lab.benchmark.BenchmarkCluster.Timed;
import depot.plan.Plan;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalDouble;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/// `lab/run first-plan`: whether the wait and the bytes depend on the number of drops. Its last
/// line is a row for `docs/performance/runs.csv`.
@Command(
    name = "first-plan",
    description = {
      "Times first plans: straight after a backfill, again, after one more day of drops,",
      "and after every node was killed. Also counts bytes, and unless --seconds is 0, searches."
    },
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    sortOptions = false)
public final class FirstPlanBenchmark implements Callable<Integer> {
  private static final String COLUMNS =
      "workload,axes,drops,partitions,nodes,seed,drops_a_second,first_seconds,first_radius,"
          + "first_factor,again_seconds,searched_factor,restarted_seconds,disk_bytes_a_drop";

  @Mixin private BenchmarkOptions options = new BenchmarkOptions(100_000_000, 16, 96, 463);

  private final List<Timed> unverified = new ArrayList<>();

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (var bench = new BenchmarkCluster(options, options.seed)) {
      print("%s", options);
      double dropsPerSecond = bench.ingest();
      try (LiveTraffic traffic = bench.startTraffic()) {
        Timed cold = take("straight after the backfill", bench.plan(0));
        // The very same sites would let nodes answer from their result caches.
        options.k++;
        Timed again = take("again", bench.plan(0));
        options.k--;
        OptionalDouble factor = compareBytes(bench, cold);
        verify(bench, traffic);
        double diskBytes = bench.diskBytesPerDrop();
        print("seconds to restart every node: %.1f", bench.restart());
        Timed restarted = take("after the restart", bench.plan(0));
        verify(bench, traffic);
        print("every plan verified%n%s", COLUMNS);
        print(
            "%s,%d,%d,%d,%d,%d,%.0f,%.3f,%.6g,%.4f,%.3f,%s,%.3f,%.2f",
            options.workload,
            cold.plan().space().axes(),
            options.drops,
            options.partitions,
            options.nodes,
            options.seed,
            dropsPerSecond,
            cold.seconds(),
            cold.plan().radius(),
            cold.plan().factor(),
            again.seconds(),
            factor.isEmpty() ? "" : Math.ceil(1e4 * factor.getAsDouble()) / 1e4,
            restarted.seconds(),
            diskBytes);
      }
    }
    return 0;
  }

  /// Returns the factor of the first search, if there is time for one.
  private OptionalDouble compareBytes(BenchmarkCluster bench, Timed cold) throws IOException {
    List<Timed> search = search(bench);
    bench.ingestOneMoreDay();
    List<Timed> nextDay = List.of(take("after one more day", bench.plan(0)));
    List<Timed> nextSearch = search(bench);
    double rawBytes = (double) options.drops * cold.plan().space().axes() * Double.BYTES;
    double coldBytes = bytes(List.of(cold), "");
    print(
        "a cold plan's bytes: %.4f%% of the raw drops; with any search %.4f%%",
        100 * coldBytes / rawBytes, 100 * (coldBytes + bytes(search, "")) / rawBytes);
    double coldSummary = bytes(List.of(cold), "summarise");
    print(
        "summary bytes after a day: %.1f%% of a cold plan's; with any searches %.1f%%",
        100 * bytes(nextDay, "summarise") / coldSummary,
        100
            * (bytes(nextDay, "summarise") + bytes(nextSearch, "summarise"))
            / (coldSummary + bytes(search, "summarise")));
    return search.stream().mapToDouble(timed -> timed.plan().factor()).findAny();
  }

  private List<Timed> search(BenchmarkCluster bench) throws IOException {
    return options.seconds == 0
        ? List.of()
        : List.of(take("with time to search", bench.plan(options.seconds)));
  }

  private Timed take(String when, Timed timed) {
    print("%s:", when);
    describe(timed);
    unverified.add(timed);
    return timed;
  }

  private void verify(BenchmarkCluster bench, LiveTraffic traffic)
      throws IOException, InterruptedException {
    while (!unverified.isEmpty()) {
      bench.verify(unverified.removeFirst().plan(), traffic);
    }
  }

  /// The bytes moved by the steps whose names have this prefix.
  private static double bytes(List<Timed> plans, String steps) {
    return plans.stream()
        .flatMap(timed -> timed.plan().steps().stream())
        .filter(step -> step.name().startsWith(steps))
        .mapToDouble(Plan.Step::bytesMoved)
        .sum();
  }
}
