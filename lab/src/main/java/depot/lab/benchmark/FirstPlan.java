package depot.lab.benchmark;

import static depot.lab.benchmark.Figures.describe;
import static depot.lab.benchmark.Figures.print;

import depot.lab.benchmark.Bench.Timed;
import depot.plan.Plan;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/// `lab/run first-plan`: whether the wait and the bytes depend on the number of drops.
@Command(
    name = "first-plan",
    description = {
      "Times first plans: straight after a backfill, again, after one more day of drops,",
      "and after every node was killed. Also counts their bytes, and those of timed plans."
    },
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    sortOptions = false)
public final class FirstPlan implements Callable<Integer> {
  private static final int AGAIN = 3;

  /// @param again the median
  private record Waits(double cold, double again) {}

  @Mixin private Setting setting = new Setting(100_000_000, 16, 96, 463);

  @Option(names = "--then", description = "Repeats it all on this many drops, and compares.")
  private long laterDrops;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Waits first = measure();
    if (laterDrops > 0) {
      setting.drops = laterDrops;
      Waits later = measure();
      print(
          "the later waits over the earlier: %.2f cold, %.2f again",
          later.cold / first.cold, later.again / first.again);
    }
    return 0;
  }

  private Waits measure() throws IOException, InterruptedException {
    try (var bench = new Bench(setting, setting.seed)) {
      print("%s", setting);
      print("drops ingested a second: %.0f", bench.ingest());
      try (LiveTraffic traffic = bench.startTraffic()) {
        var plans = new ArrayList<Timed>();
        Timed cold = take(plans, "straight after the backfill", bench.plan(0));
        var again = new ArrayList<Double>();
        for (int plan = 0; plan < AGAIN; plan++) {
          // The very same sites would let nodes recall their tallies.
          setting.k++;
          again.add(take(plans, "again", bench.plan(0)).seconds());
        }
        setting.k -= AGAIN;
        compareBytes(bench, plans, cold);
        traffic.finish();
        print("seconds to restart every node: %.1f", bench.restart());
        take(plans, "after the restart", bench.plan(0));
        for (Timed timed : plans) {
          bench.verify(timed.plan(), traffic);
        }
        print("all %d plans verified", plans.size());
        return new Waits(cold.seconds(), again.stream().sorted().toList().get(AGAIN / 2));
      }
    }
  }

  private void compareBytes(Bench bench, List<Timed> plans, Timed cold) throws IOException {
    Timed timed = take(plans, "with time to search", bench.plan(setting.seconds));
    bench.ingestOneMoreDay();
    Timed nextDay = take(plans, "after one more day", bench.plan(0));
    Timed timedNextDay = take(plans, "and with time to search", bench.plan(setting.seconds));
    double rawBytes = (double) setting.drops * cold.plan().space().axes() * Double.BYTES;
    print(
        "a cold plan's bytes: %.4f%% of the raw drops; with its search %.4f%%",
        100 * bytes(cold, "") / rawBytes, 100 * (bytes(cold, "") + bytes(timed, "")) / rawBytes);
    double coldSummary = bytes(cold, "summarise");
    print(
        "summary bytes after a day: %.1f%% of a cold plan's; with their searches %.1f%%",
        100 * bytes(nextDay, "summarise") / coldSummary,
        100
            * (bytes(nextDay, "summarise") + bytes(timedNextDay, "summarise"))
            / (coldSummary + bytes(timed, "summarise")));
  }

  private static Timed take(List<Timed> plans, String when, Timed timed) {
    print("%s:", when);
    describe(timed);
    plans.add(timed);
    return timed;
  }

  /// Of the steps whose names start so.
  private static double bytes(Timed timed, String steps) {
    return timed.plan().steps().stream()
        .filter(step -> step.name().startsWith(steps))
        .mapToDouble(Plan.Step::bytesMoved)
        .sum();
  }
}
