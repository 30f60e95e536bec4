package depot.lab.benchmark;

import static depot.lab.benchmark.MeasurementPrinter.describe;
import static depot.lab.benchmark.MeasurementPrinter.print;

import depot.lab.benchmark.BenchmarkCluster.Timed;
import depot.plan.Plan;
import depot.plan.Question;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/// `lab/run crowd`: what many planners cost each other and the nightly plan.
@Command(
    name = "crowd",
    description = {
      "Runs the nightly plan alone, and among planners who each read the latest plan once a second",
      "and ask a one-second what-if once a minute. A what-if's wait includes any retries."
    },
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    sortOptions = false)
public final class ConcurrentPlansBenchmark implements Callable<Integer> {
  private static final int SECONDS_BETWEEN_WHAT_IFS = 60;
  private static final int NIGHTLY_PLANS = 2;
  private static final int HEAD_START_SECONDS = 3;

  @Mixin private BenchmarkOptions options = new BenchmarkOptions(100_000_000, 16, 96, 463);

  @Option(names = "--planners")
  private int planners = 50;

  @Option(
      names = "--rest",
      description = "Seconds after the ingest, in which the planners rehearse.")
  private int restSeconds;

  @Override
  public Integer call() throws Exception {
    try (var bench = new BenchmarkCluster(options, options.seed)) {
      print("%s; %d planners", options, planners);
      bench.ingest();
      try (LiveTraffic traffic = bench.startTraffic();
          var threads = Executors.newVirtualThreadPerTaskExecutor()) {
        Thread.sleep(Duration.ofSeconds(restSeconds));
        bench.plan(1);
        List<Timed> alone = nightly(bench, 0);
        Future<List<Timed>> nightly = threads.submit(() -> nightly(bench, HEAD_START_SECONDS));
        var reads = new ArrayList<Future<Double>>();
        var whatIfs = new ArrayList<Future<Timed>>();
        var random = new SplittableRandom(options.seed);
        // In each tick one planner reads, and one in sixty of them also asks.
        long dueNanos = System.nanoTime();
        while (!nightly.isDone()) {
          reads.add(threads.submit(bench::readLatest));
          if (random.nextInt(SECONDS_BETWEEN_WHAT_IFS) == 0) {
            Question whatIf = Question.of(options.k / 2 + 1 + random.nextInt(options.k), 1);
            whatIfs.add(threads.submit(() -> bench.ask(whatIf)));
          }
          dueNanos += TimeUnit.SECONDS.toNanos(1) / planners;
          TimeUnit.NANOSECONDS.sleep(dueNanos - System.nanoTime());
        }
        List<Timed> answered = all(whatIfs);
        report(alone, nightly.get(), answered, all(reads));
        for (Timed timed :
            List.of(alone, nightly.get(), answered).stream().flatMap(List::stream).toList()) {
          bench.verify(timed.plan(), traffic);
        }
        print("every plan verified");
      }
    }
    return 0;
  }

  private List<Timed> nightly(BenchmarkCluster bench, int afterSeconds)
      throws IOException, InterruptedException {
    Thread.sleep(Duration.ofSeconds(afterSeconds));
    var plans = new ArrayList<Timed>();
    while (plans.size() < NIGHTLY_PLANS) {
      plans.add(bench.plan(options.seconds));
    }
    return plans;
  }

  private static void report(
      List<Timed> alone, List<Timed> crowded, List<Timed> whatIfs, List<Double> reads) {
    print("the nightly plan alone:");
    alone.forEach(MeasurementPrinter::describe);
    print("in the crowd:");
    crowded.forEach(MeasurementPrinter::describe);
    whatIfs.stream()
        .max(Comparator.comparingDouble(Timed::seconds))
        .ifPresent(slowest -> {
          print("the slowest what-if:");
          describe(slowest);
        });
    whatIfs.stream()
        .max(Comparator.comparingDouble(timed -> timed.plan().factor()))
        .ifPresent(worst -> {
          print("the worst what-if:");
          describe(worst);
        });
    MeasurementPrinter.spread("reads", reads.stream().mapToDouble(Double::doubleValue));
    MeasurementPrinter.spread("what-ifs", whatIfs.stream().mapToDouble(Timed::seconds));
    MeasurementPrinter.spread(
        "the what-ifs' lateness", whatIfs.stream().mapToDouble(it -> it.seconds() - 1));
    for (String step : List.of("pin", "summarise", "solve", "audit", "search", "issue", "queue")) {
      MeasurementPrinter.spread(
          "  " + step, whatIfs.stream().mapToDouble(it -> secondsIn(it, step::equals)));
    }
    MeasurementPrinter.spread(
        "  the wait for a slot, and publication",
        whatIfs.stream().mapToDouble(it -> it.seconds() - secondsIn(it, _ -> true)));
    print(
        "the what-ifs' factors: %.3f on average, %.3f at worst",
        factors(whatIfs).getAverage(), factors(whatIfs).getMax());
    print(
        "the nightly factor worsens by at most: %.4f",
        factors(crowded).getMax() - factors(alone).getMin());
  }

  private static double secondsIn(Timed timed, Predicate<String> steps) {
    return timed.plan().steps().stream()
        .filter(step -> steps.test(step.name()))
        .mapToDouble(Plan.Step::seconds)
        .sum();
  }

  private static DoubleSummaryStatistics factors(List<Timed> plans) {
    return plans.stream().mapToDouble(timed -> timed.plan().factor()).summaryStatistics();
  }

  private static <T> List<T> all(List<Future<T>> futures) throws Exception {
    var results = new ArrayList<T>();
    for (Future<T> future : futures) {
      results.add(future.get());
    }
    return results;
  }
}
