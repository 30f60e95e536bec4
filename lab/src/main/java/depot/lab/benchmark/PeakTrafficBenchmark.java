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
  private static final Duration SPELL = Duration.ofSeconds(10);

  private record Spell(String name, long startNanos, long endNanos, Optional<Timed> plan) {
    boolean includes(long nanos) {
      return startNanos <= nanos && nanos < endNanos;
    }
  }

  @Mixin private BenchmarkOptions setting = new BenchmarkOptions(100_000_000, 16, 96, 100_000);

  @Option(names = "--ramp", description = "Seconds in which the traffic grows to its rate.")
  private int rampSeconds = 30;

  @Option(names = "--quiet-spells", description = "Of ten seconds each, before the first plan.")
  private int quietSpells = 2;

  @Option(names = "--plans")
  private int plans = 3;

  @Option(names = "--flood", description = "Times the traffic; 0 for no flood.")
  private double flood = 10;

  private final List<Spell> spells = new ArrayList<>();

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (var bench = new BenchmarkCluster(setting, setting.seed)) {
      print("%s", setting);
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
        spells.forEach(spell -> report(spell, writes));
        print("answered 429: %d; 503: %d", bench.answered(429), bench.answered(503));
        for (Timed timed : spells.stream().flatMap(spell -> spell.plan.stream()).toList()) {
          bench.verify(timed.plan(), traffic);
        }
        print("no write failed, and every plan verified");
      }
    }
    return 0;
  }

  private void rest(String name) throws InterruptedException {
    long startNanos = System.nanoTime();
    Thread.sleep(SPELL);
    spells.add(new Spell(name, startNanos, System.nanoTime(), Optional.empty()));
  }

  private void plan(String name, BenchmarkCluster bench) {
    long startNanos = System.nanoTime();
    Optional<Timed> plan = Optional.empty();
    try {
      plan = Optional.of(bench.plan(setting.seconds));
    } catch (IOException refused) {
      print("%s: %s", name, refused);
    }
    spells.add(new Spell(name, startNanos, System.nanoTime(), plan));
  }

  private static void report(Spell spell, List<Write> writes) {
    long saved = writes.stream().filter(write -> spell.includes(write.savedNanos())).count();
    MeasurementPrinter.spread(
        "%s, %.0f batches a second"
            .formatted(spell.name, saved * 1e9 / (spell.endNanos - spell.startNanos)),
        writes.stream().filter(it -> spell.includes(it.dueNanos())).mapToDouble(Write::seconds));
    spell.plan.ifPresent(
        timed -> print("  the plan: %.2f s, factor %.4f", timed.seconds(), timed.plan().factor()));
  }
}
