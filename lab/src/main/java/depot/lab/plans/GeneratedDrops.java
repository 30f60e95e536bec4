package depot.lab.plans;

import depot.index.Segment;
import depot.query.LocalDropSource;
import depot.query.PartitionSnapshot;
import depot.workload.Workload;
import java.util.List;
import java.util.concurrent.ForkJoinPool;
import java.util.stream.IntStream;

/// Workloads indexed in this process, with no files in between.
public final class GeneratedDrops {
  private GeneratedDrops() {}

  public static LocalDropSource drops(Workload workload) {
    return new LocalDropSource(workload.space(), holdings(workload), ForkJoinPool.commonPool());
  }

  /// One segment for each partition, as after a full compaction.
  public static List<PartitionSnapshot> holdings(Workload workload) {
    return IntStream.range(0, workload.partitions())
        .parallel()
        .mapToObj(partition -> holding(workload, partition))
        .toList();
  }

  public static PartitionSnapshot holding(Workload workload, int partition) {
    List<Segment> chunks = workload.chunks(partition).map(Segment::of).toList();
    return PartitionSnapshot.of(
        partition,
        chunks.size(),
        chunks.size() > 1 ? List.of(Segment.of(workload.space(), chunks)) : chunks);
  }
}
