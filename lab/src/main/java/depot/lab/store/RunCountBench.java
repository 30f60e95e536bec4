package depot.lab.store;

import depot.index.Segment;
import depot.plan.Question;
import depot.planner.PlanPublisher;
import depot.planner.Planner;
import depot.query.LocalDropSource;
import depot.query.PartitionSnapshot;
import depot.search.Deadline;
import depot.workload.Workload;
import java.time.InstantSource;
import java.util.List;
import java.util.concurrent.ForkJoinPool;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/// Measures how much compaction speeds up queries.
@Command(
    name = "run-count",
    description = "Times a first plan over partitions that are each split into equal runs.",
    mixinStandardHelpOptions = true,
    showDefaultValues = true)
public final class RunCountBench implements Runnable {
  private static final int REPEATS = 5;

  @Option(names = "--points", defaultValue = "50000000")
  long points;

  @Option(names = "--partitions", defaultValue = "8")
  int partitions;

  @Option(names = "--runs", split = ",", defaultValue = "1,4,16,64")
  List<Integer> runCounts;

  @Override
  public void run() {
    var workload = Workload.named("courier", points, partitions, 1);
    try (var pool = new ForkJoinPool(1)) {
      for (int runs : runCounts) {
        List<PartitionSnapshot> holdings =
            IntStream.range(0, partitions)
                .parallel()
                .mapToObj(p -> hold(workload, p, runs))
                .toList();
        var drops = new LocalDropSource(workload.space(), holdings, pool);
        System.out.printf("%3d runs, seconds with queries on one thread:", runs);
        for (int seed = 0; seed < REPEATS; seed++) {
          var deadline = Deadline.after(0, System::nanoTime);
          new Planner(drops, PlanPublisher.ALONE, InstantSource.system(), seed)
              .answer(Question.of(2000, 0), deadline, null, _ -> {});
          System.out.printf(" %.2f", deadline.secondsElapsed());
        }
        System.out.println();
      }
    }
  }

  private static PartitionSnapshot hold(Workload workload, int partition, int runs) {
    List<Segment> chunks = workload.chunks(partition).map(Segment::of).toList();
    int count = chunks.size();
    return PartitionSnapshot.of(
        partition,
        count,
        IntStream.range(0, runs)
            .mapToObj(run -> chunks.subList(run * count / runs, (run + 1) * count / runs))
            .map(share -> Segment.of(workload.space(), share))
            .toList());
  }
}
