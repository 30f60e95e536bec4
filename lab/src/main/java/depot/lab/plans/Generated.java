package depot.lab.plans;

import depot.index.Segment;
import depot.plan.survey.Holding;
import depot.plan.survey.LocalDrops;
import depot.workload.Workload;
import java.util.List;
import java.util.concurrent.ForkJoinPool;
import java.util.stream.IntStream;

/// Workloads indexed in this process, with no files in between.
public final class Generated {
  private Generated() {}

  public static LocalDrops drops(Workload workload) {
    return new LocalDrops(workload.space(), holdings(workload), ForkJoinPool.commonPool());
  }

  /// One segment for each partition, as after a full compaction.
  public static List<Holding> holdings(Workload workload) {
    return IntStream.range(0, workload.partitions())
        .parallel()
        .mapToObj(partition -> holding(workload, partition))
        .toList();
  }

  public static Holding holding(Workload workload, int partition) {
    List<Segment> chunks = workload.chunks(partition).map(Segment::of).toList();
    return Holding.of(
        partition,
        chunks.size(),
        chunks.size() > 1 ? List.of(Segment.of(workload.space(), chunks)) : chunks);
  }
}
