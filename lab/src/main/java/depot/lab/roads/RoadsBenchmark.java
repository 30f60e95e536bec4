package depot.lab.roads;

import depot.RoadMaps;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.geometry.Weights;
import depot.plan.ByRoad;
import depot.plan.Coverage;
import depot.plan.Plan;
import depot.plan.Question;
import depot.plan.RoadMap;
import depot.planner.PlanOutcome;
import depot.planner.PlanPublisher;
import depot.planner.Planner;
import depot.query.CoveredResult;
import depot.query.DropSource;
import depot.query.PartitionQuery;
import depot.query.StopDemandQuery;
import depot.roads.StopDemand;
import depot.search.Deadline;
import depot.verify.VerificationResult;
import depot.verify.Verifier;
import depot.workload.Workload;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.List;
import java.util.SortedSet;
import java.util.concurrent.Callable;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/// Plans on [StandInRoads] with the drops snapped beforehand, as a cluster would have them.
@Command(
    name = "roads",
    description = "Plans by drive time on an invented national road map.",
    mixinStandardHelpOptions = true,
    showDefaultValues = true)
public final class RoadsBenchmark implements Callable<Integer> {
  private static final int PARTITIONS = 600;

  @Option(names = "--west", description = "The least longitude of the map.")
  private double west = -170;

  @Option(names = "--east", description = "The greatest.")
  private double east = -66;

  @Option(
      names = "--map",
      description = "Read the map from this file; if there is none, write it there.")
  private @Nullable Path file;

  @Option(names = "--points", description = "Of courier-dense, in the whole country.")
  private long points = 667_000_000;

  @Option(names = "-k")
  private int k = 2_000;

  @Option(names = "--seconds", split = ",", description = "A plan is made for each.")
  private List<Double> seconds = List.of(10.0);

  @Option(names = "--warm", description = "Start each plan from the sites of the one before.")
  private boolean warm;

  @Option(names = "--verify", description = "Verify the last plan against every drop.")
  private boolean verify;

  @Option(names = "--seed")
  private long seed = 1;

  @Override
  public Integer call() throws IOException {
    RoadMap map = map();
    System.out.printf(
        "%,d vertices, %,d arcs%n", map.graph().vertices(), map.graph().arcs().heads().length);
    Workload workload = Workload.named("courier-dense", points, PARTITIONS, seed);
    SnappedSource drops = timed("snapping", () -> SnappedSource.of(workload, map));
    Plan plan = null;
    for (double limit : seconds) {
      Question question = Question.of(k, limit).withRoads(ByRoad.on(map).withOffMapSkipped(true));
      Deadline deadline = Deadline.after(limit, System::nanoTime);
      PlanOutcome outcome =
          new Planner(drops, PlanPublisher.ALONE, InstantSource.system(), System.nanoTime())
              .answer(question, deadline, warm ? plan : null, _ -> {});
      if (!(outcome instanceof PlanOutcome.Issued issued)) {
        throw new IllegalStateException(outcome.toString());
      }
      plan = issued.plan();
      System.out.printf(
          "asked %.0f s, took %.2f s: radius %.1f s, bound %.1f s, factor %.4f%n",
          limit, deadline.secondsElapsed(), plan.radius(), plan.lowerBound(), plan.factor());
    }
    return plan != null && verify && !verified(plan, workload) ? 1 : 0;
  }

  private RoadMap map() throws IOException {
    if (file != null && Files.exists(file)) {
      return RoadMaps.read(file);
    }
    RoadMaps.Builder roads = StandInRoads.between(west, east, seed);
    RoadMap map = timed("preparing the map", () -> roads.build(_ -> {}));
    if (file != null) {
      try (OutputStream out = Files.newOutputStream(file)) {
        RoadMaps.write(map, out);
      }
    }
    return map;
  }

  private static boolean verified(Plan plan, Workload workload) {
    Verifier verifier = timed("verifier's drive times", () -> new Verifier(plan));
    IntStream.range(0, PARTITIONS)
        .parallel()
        .forEach(partition ->
            workload.chunks(partition).forEach(chunk -> verifier.accept(partition, chunk)));
    VerificationResult result =
        timed(
            "verifier's certificate",
            () ->
                verifier.finish(
                    plan.coverage().partitions(), Runtime.getRuntime().availableProcessors()));
    System.out.println(result.accepted() ? "verified" : "REJECTED: " + result.faults());
    return result.accepted();
  }

  private static <T> T timed(String step, Supplier<T> work) {
    long start = System.nanoTime();
    T result = work.get();
    System.out.printf("%s: %.1f s%n", step, (double) (System.nanoTime() - start) / 1e9);
    return result;
  }

  /// Drops of which only the summary is kept.
  private record SnappedSource(Coverage coverage, StopDemand demand) implements DropSource {
    static SnappedSource of(Workload workload, RoadMap map) {
      return new SnappedSource(
          new Coverage(
              IntStream.range(0, PARTITIONS)
                  .mapToObj(it -> new Coverage.Entry(it, 1, workload.drops(it)))
                  .toList()),
          IntStream.range(0, PARTITIONS)
              .parallel()
              .mapToObj(partition -> snap(workload, partition, map))
              .reduce(StopDemand::merge)
              .orElseThrow());
    }

    private static StopDemand snap(Workload workload, int partition, RoadMap map) {
      var demand = new StopDemand.Builder(map.stopIndex().paged(), partition, partition);
      for (int chunk = 0; chunk < workload.chunkCount(partition); chunk++) {
        Points drops = workload.chunk(partition, chunk);
        for (int drop = 0; drop < drops.size(); drop++) {
          demand.add(drops.coordinates(), drops.offset(drop), 1, Weights.UNIT);
        }
      }
      return demand.build();
    }

    @Override
    public Space space() {
      return Space.GEO;
    }

    @Override
    public SortedSet<Integer> partitions() {
      return coverage.partitions();
    }

    @Override
    public Coverage pin(Deadline deadline) {
      return coverage;
    }

    @Override
    @SuppressWarnings("unchecked") // The query's type is checked.
    public <R> CoveredResult<R> ask(Coverage cut, PartitionQuery<R> query, Deadline deadline) {
      if (!(query instanceof StopDemandQuery)) {
        throw new IllegalArgumentException(
            "only the snapped drops are kept, so there is no answer to " + query.type());
      }
      return new CoveredResult<>(coverage, (R) demand);
    }

    @Override
    public long bytesMoved() {
      return 0;
    }
  }
}
