package depot.lab.benchmark;

import static depot.lab.benchmark.MeasurementPrinter.print;

import depot.client.ClusterConnection;
import depot.client.PartitionClient;
import depot.client.RemovalClient;
import depot.lab.benchmark.BenchmarkCluster.Chunks;
import depot.lab.benchmark.BenchmarkCluster.Timed;
import depot.plan.DateWindow;
import depot.plan.Plan;
import depot.plan.Question;
import depot.workload.Workload;
import java.io.IOException;
import java.time.LocalDate;
import java.time.Period;
import java.time.YearMonth;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.concurrent.Callable;
import java.util.function.IntFunction;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/// `lab/run dates`: what dates cost, and how good plans over a window are.
@Command(
    name = "dates",
    description =
        "Plans over dated drops, and over the same drops without dates, under traffic. The warm plans are verified.",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    sortOptions = false)
public final class DatesBenchmark implements Callable<Integer> {
  private static final int FIRST_PLANS = 5;

  /// What a cluster holds and is asked.
  enum Trial {
    /// All the drops, without dates.
    UNDATED,
    /// All the drops, of all time and then of a window.
    DATED,
    /// Only the drops of that window, without dates.
    WINDOW,
    /// All the drops, of a window that slides by a day. The months before it expire.
    NIGHTS
  }

  @Mixin private BenchmarkOptions options = new BenchmarkOptions(100_000_000, 16, 96, 463);

  @Parameters(paramLabel = "TRIAL", description = "Some of ${COMPLETION-CANDIDATES}.")
  private List<Trial> trials = List.of(Trial.values());

  @Option(names = "--nights")
  private int nights = 60;

  /// The drops against which each plan is verified, once the traffic has ended.
  private final List<Map.Entry<Plan, Chunks>> unverified = new ArrayList<>();

  @Override
  public Integer call() throws IOException, InterruptedException {
    var dated =
        new DatedWorkload(
            Workload.named(options.workload, options.drops, options.partitions, options.seed));
    for (Trial trial : trials) {
      Chunks inWindow = dated.between(Objects.requireNonNull(window(0).since()), night(0));
      Chunks held =
          switch (trial) {
            case UNDATED -> (partition, chunk) -> dated.chunk(partition, chunk).undated();
            case WINDOW -> (partition, chunk) -> inWindow.get(partition, chunk).undated();
            case DATED, NIGHTS -> dated::chunk;
          };
      try (var bench = new BenchmarkCluster(options, options.seed)) {
        print("%s: %.0f drops ingested a second", trial, bench.ingest(held));
        try (LiveTraffic traffic = bench.startTraffic()) {
          if (trial == Trial.NIGHTS) {
            slide(bench, dated);
          } else {
            measure(bench, held, _ -> DateWindow.ALL_TIME);
          }
          if (trial == Trial.DATED) {
            measure(bench, held, DatesBenchmark::window);
          }
          for (Map.Entry<Plan, Chunks> plan : unverified) {
            bench.verify(plan.getKey(), traffic, plan.getValue());
          }
          print(
              "  %d plans verified; %.2f bytes of disk for each drop and replica",
              unverified.size(), bench.diskBytesPerDrop());
          unverified.clear();
        }
      }
    }
    print("%s", options);
    return 0;
  }

  /// First plans of windows that were never asked for, a fresh search, and the next night's plan.
  private void measure(BenchmarkCluster bench, Chunks held, IntFunction<DateWindow> windows)
      throws IOException {
    var waits = new StringJoiner(" ");
    for (int night = -FIRST_PLANS; night < 0; night++) {
      Timed first =
          bench.ask(Question.of(options.k, 0).withFresh(true).withWindow(windows.apply(night)));
      waits.add(String.format(Locale.ROOT, "%.3f", first.seconds()));
    }
    Question question = Question.of(options.k, options.seconds);
    Timed fresh = bench.measure(question.withFresh(true).withWindow(windows.apply(0)));
    Timed warm = bench.measure(question.withWindow(windows.apply(1)));
    print(
        "  %s: first plans %s s; fresh %.4f in %.2f s; warm %.4f in %.2f s",
        windows.apply(0).filters() ? "window" : "all",
        waits,
        fresh.plan().factor(),
        fresh.seconds(),
        warm.plan().factor(),
        warm.seconds());
    for (Plan plan : List.of(fresh.plan(), warm.plan())) {
      print(
          "    radius %.6g, bound %.6g, %d discs",
          plan.radius(), plan.lowerBound(), plan.certificate().discs().centres().size());
    }
    unverified.add(Map.entry(warm.plan(), held));
  }

  private static void expire(BenchmarkCluster bench, YearMonth before) throws IOException {
    try (var connection = bench.clusterFile().connect(ClusterConnection.DEFAULT_RETRY_TIMEOUT)) {
      int partitions = new PartitionClient(connection).shape().partitions();
      for (int partition = 0; partition < partitions; partition++) {
        long drops = new RemovalClient(connection, true).expire(partition, before).removed();
        var _ = new RemovalClient(connection, false).expecting(drops).expire(partition, before);
      }
    }
  }

  private void slide(BenchmarkCluster bench, DatedWorkload dated)
      throws IOException, InterruptedException {
    Chunks held = dated::chunk;
    var plans = new ArrayList<Timed>();
    for (int night = 0; night < nights; night++) {
      LocalDate since = Objects.requireNonNull(window(night).since());
      if (since.getDayOfMonth() == 1) {
        expire(bench, YearMonth.from(since));
        held = dated.between(since, DatedWorkload.LAST_DAY);
      }
      plans.add(
          bench.ask(
              Question.of(options.k, options.seconds)
                  .withName("nightly")
                  .withWindow(window(night))));
      unverified.add(Map.entry(plans.getLast().plan(), held));
    }
    MeasurementPrinter.spread("  waits", plans.stream().mapToDouble(Timed::seconds));
    print(
        "  factors: first %.4f, worst %.4f, last %.4f",
        plans.getFirst().plan().factor(),
        plans.stream().mapToDouble(it -> it.plan().factor()).max().orElseThrow(),
        plans.getLast().plan().factor());
  }

  private static LocalDate night(int number) {
    return DatedWorkload.LAST_DAY.minusMonths(2).withDayOfMonth(15).plusDays(number);
  }

  /// The traffic's drops have no dates, and stand for the newest.
  private static DateWindow window(int night) {
    return DateWindow.ALL_TIME
        .withLast(Period.ofMonths(12))
        .withUntil(night(night))
        .withUndated(DateWindow.Undated.INCLUDE)
        .askedOn(night(night));
  }
}
