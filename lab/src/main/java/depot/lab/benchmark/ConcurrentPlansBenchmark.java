package depot.lab.benchmark;

import static depot.lab.benchmark.MeasurementPrinter.describe;
import static depot.lab.benchmark.MeasurementPrinter.print;

import depot.cli.local.ClusterFile;
import depot.geometry.Points;
import depot.geometry.Polygon;
import depot.geometry.Space;
import depot.geometry.Sphere;
import depot.lab.DepotProcess;
import depot.lab.benchmark.BenchmarkCluster.Timed;
import depot.plan.Plan;
import depot.plan.Question;
import depot.plan.Scope;
import depot.plan.Settings;
import depot.search.Deadline;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/// `lab/run crowd`: what many planners cost each other and the nightly plan.
@Command(
    name = "crowd",
    description = {
      "Runs the nightly plan alone, and among planners who each read the latest plan once a second",
      "and ask a one-second what-if once a minute. A what-if's wait includes any retries.",
      "The what-ifs ask for another k, and then add, pin or close a depot, or leave an area out."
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

  @Option(
      names = "--schedule",
      description =
          "Give the cluster a schedule, for which the planners make their ladders as they rest.")
  private boolean hasSchedule;

  @Option(names = "--local-seconds", description = "How long the crowd asks local what-ifs.")
  private int localSeconds = 60;

  /// The waits of the reads, and the what-ifs with their answers.
  private record Crowd(List<Double> reads, List<Timed> whatIfs) {}

  @Override
  public Integer call() throws Exception {
    try (var bench =
        new BenchmarkCluster(options, options.seed, options.newDirectory(), this::up)) {
      print("%s; %d planners", options, planners);
      bench.ingest();
      try (LiveTraffic traffic = bench.startTraffic();
          var threads = Executors.newVirtualThreadPerTaskExecutor()) {
        Thread.sleep(Duration.ofSeconds(restSeconds));
        bench.plan(1);
        List<Timed> alone = nightly(bench, 0);
        Future<List<Timed>> nightly = threads.submit(() -> nightly(bench, HEAD_START_SECONDS));
        var random = new SplittableRandom(options.seed);
        Crowd otherK =
            crowd(
                bench,
                threads,
                random,
                nightly::isDone,
                () -> Question.of(options.k / 2 + 1 + random.nextInt(options.k), 1));
        report(alone, nightly.get(), otherK.whatIfs, otherK.reads);
        Plan base = nightly.get().getLast().plan();
        Deadline end = Deadline.after(localSeconds, System::nanoTime);
        List<Timed> local =
            crowd(bench, threads, random, end::passed, () -> localWhatIf(base, random)).whatIfs;
        reportLocal(base, local);
        for (Timed timed :
            Stream.of(alone, nightly.get(), otherK.whatIfs, local).flatMap(List::stream).toList()) {
          bench.verify(timed.plan(), traffic);
        }
        print("every plan verified");
      }
    }
    return 0;
  }

  /// The schedule is due in half a day. The benchmark asks under its name instead.
  private ClusterFile up(Path directory, Space space) throws IOException, InterruptedException {
    LocalTime due = LocalTime.now(ZoneOffset.UTC).plusHours(12).truncatedTo(ChronoUnit.MINUTES);
    String[] schedule = {
      "--nightly-at",
      due + " UTC",
      "--nightly-question",
      "{\"name\": \"nightly\", \"k\": %s, \"seconds\": 1, \"factor\": 1.15}".formatted(options.k)
    };
    return DepotProcess.up(
        directory,
        options.nodes,
        options.zones,
        options.partitions,
        space,
        hasSchedule ? schedule : new String[0]);
  }

  /// In each tick one planner reads, and one in sixty of them also asks.
  private Crowd crowd(
      BenchmarkCluster bench,
      ExecutorService threads,
      SplittableRandom random,
      BooleanSupplier isOver,
      Supplier<Question> questions)
      throws Exception {
    var reads = new ArrayList<Future<Double>>();
    var whatIfs = new ArrayList<Future<Timed>>();
    long dueNanos = System.nanoTime();
    while (!isOver.getAsBoolean()) {
      reads.add(threads.submit(bench::readLatest));
      if (random.nextInt(SECONDS_BETWEEN_WHAT_IFS) == 0) {
        Question whatIf = questions.get();
        whatIfs.add(threads.submit(() -> bench.ask(whatIf)));
      }
      dueNanos += TimeUnit.SECONDS.toNanos(1) / planners;
      TimeUnit.NANOSECONDS.sleep(dueNanos - System.nanoTime());
    }
    return new Crowd(all(reads), all(whatIfs));
  }

  /// Its place is a drop, and its area about five radii wide.
  private static Question localWhatIf(Plan base, SplittableRandom random) {
    Points rows = base.certificate().rows();
    Points place = rows.select(random.nextInt(rows.size()));
    boolean geo = base.space() == Space.GEO;
    double half = 2.5 * base.radius() / (geo ? Sphere.METRES_PER_DEGREE : 1);
    double x = place.coordinate(0, geo ? 1 : 0);
    double y = place.coordinate(0, geo ? 0 : 1);
    List<Polygon> area = List.of(Polygon.rectangle(x - half, y - half, x + half, y + half));
    long site = base.labels().get(random.nextInt(base.sites().size())).id();
    Question question =
        switch (random.nextInt(4)) {
          case 0 -> Question.sites(base.k()).withFixed(place);
          case 1 -> Question.sites(base.k() - 1).withFixed(place);
          case 2 -> Question.closing(List.of(site));
          default -> Question.sites(base.k()).withScope(new Scope(List.of(), List.of(), area));
        };
    return question.withSeconds(1).withSetting(Settings.BASE_PLAN, base.id());
  }

  private static void reportLocal(Plan base, List<Timed> local) {
    MeasurementPrinter.spread("local what-ifs", local.stream().mapToDouble(Timed::seconds));
    percentiles("their factors, less the base's", local, it -> it.plan().factor() - base.factor());
    percentiles("their moves", local, it -> Objects.requireNonNull(it.plan().movement()).moved());
  }

  private static void percentiles(String what, List<Timed> plans, ToDoubleFunction<Timed> figure) {
    double[] sorted = plans.stream().mapToDouble(figure).sorted().toArray();
    if (sorted.length > 0) {
      print(
          "%s: p50 %.3f, p95 %.3f, worst %.3f",
          what,
          sorted[(sorted.length - 1) / 2],
          sorted[Math.ceilDiv(sorted.length * 95, 100) - 1],
          sorted[sorted.length - 1]);
    }
  }

  private List<Timed> nightly(BenchmarkCluster bench, int afterSeconds)
      throws IOException, InterruptedException {
    Thread.sleep(Duration.ofSeconds(afterSeconds));
    var plans = new ArrayList<Timed>();
    while (plans.size() < NIGHTLY_PLANS) {
      plans.add(
          hasSchedule
              ? bench.measure(
                  Question.of(options.k, options.seconds).withFresh(true).withName("nightly"))
              : bench.plan(options.seconds));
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
    percentiles("the what-ifs' factors", whatIfs, it -> it.plan().factor());
    percentiles("their seconds", whatIfs, Timed::seconds);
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
