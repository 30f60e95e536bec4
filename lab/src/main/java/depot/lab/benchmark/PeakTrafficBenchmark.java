package depot.lab.benchmark;

import static depot.lab.benchmark.MeasurementPrinter.print;

import depot.lab.benchmark.BenchmarkCluster.Timed;
import depot.lab.benchmark.LiveTraffic.Write;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/// `lab/run peak`: small batches at the peak rate, and beyond it.
@Command(
    name = "peak",
    description = {
      "Times small batches alone, beside plans, in a flood, and after it.",
      "A write's time runs from when it was due."
    },
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    sortOptions = false)
public final class PeakTrafficBenchmark implements Callable<Integer> {
  private static final Duration INTERVAL = Duration.ofSeconds(10);

  private record Interval(String name, long startNanos, long endNanos, Optional<Timed> plan) {
    boolean includes(long nanos) {
      return startNanos <= nanos && nanos < endNanos;
    }
  }

  @Mixin private BenchmarkOptions options = new BenchmarkOptions(100_000_000, 16, 96, 100_000);

  @Option(names = "--ramp", description = "Seconds in which the traffic grows to its rate.")
  private int rampSeconds = 30;

  @Option(
      names = "--quiet-spells",
      description = "Intervals of ten seconds without a plan, before the first.")
  private int quietSpells = 2;

  @Option(names = "--plans")
  private int plans = 3;

  @Option(
      names = "--flood",
      description = "The overload, as a multiple of the traffic; 0 for none.")
  private double flood = 10;

  private final List<Interval> intervals = new ArrayList<>();

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (var bench = new BenchmarkCluster(options, options.seed)) {
      print("%s", options);
      bench.ingest();
      try (LiveTraffic traffic = bench.startTraffic()) {
        traffic.rampUp(rampSeconds);
        for (int i = 0; i < quietSpells; i++) {
          rest("alone");
        }
        for (int i = 0; i < plans; i++) {
          plan("beside a plan", bench);
        }
        if (flood > 0) {
          traffic.setPace(flood);
          rest("flood");
          plan("flood and a plan", bench);
          traffic.setPace(1);
          rest("after the flood");
          rest("later");
        }
        List<Write> writes = traffic.finish();
        intervals.forEach(interval -> report(interval, writes));
        print("answered 429: %d; 503: %d", bench.answered(429), bench.answered(503));
        for (Timed timed :
            intervals.stream().flatMap(interval -> interval.plan.stream()).toList()) {
          bench.verify(timed.plan(), traffic);
        }
        print("no write failed, and every plan verified");
      }
    }
    return 0;
  }

  private void rest(String name) throws InterruptedException {
    long startNanos = System.nanoTime();
    Thread.sleep(INTERVAL);
    intervals.add(new Interval(name, startNanos, System.nanoTime(), Optional.empty()));
  }

  private void plan(String name, BenchmarkCluster bench) {
    long startNanos = System.nanoTime();
    Optional<Timed> plan = Optional.empty();
    try {
      plan = Optional.of(bench.plan(options.seconds));
    } catch (IOException refused) {
      print("%s: %s", name, refused);
    }
    intervals.add(new Interval(name, startNanos, System.nanoTime(), plan));
  }

  private static void report(Interval interval, List<Write> writes) {
    long saved = writes.stream().filter(write -> interval.includes(write.savedNanos())).count();
    MeasurementPrinter.spread(
        "%s, %.0f batches a second"
            .formatted(interval.name, saved * 1e9 / (interval.endNanos - interval.startNanos)),
        writes.stream().filter(it -> interval.includes(it.dueNanos())).mapToDouble(Write::seconds));
    interval.plan.ifPresent(
        timed -> print("  the plan: %.2f s, factor %.4f", timed.seconds(), timed.plan().factor()));
  }
}
