package depot.lab.summaries;

import depot.audit.AuditRequest;
import depot.geometry.Points;
import depot.index.Segment;
import depot.plan.ShardId;
import depot.search.NetSource.Coreset;
import depot.workload.Workload;
import java.util.List;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/// Prints the table of `journal/decisions/summaries.md`.
@Command(
    name = "summaries",
    description = "Compares the three summaries: size, time, and error against tree depth.",
    mixinStandardHelpOptions = true)
public final class SummaryComparison implements Runnable {
  @Option(
      names = "--workloads",
      split = ",",
      defaultValue = "uniform-2d,uniform-3d,uniform-4d,courier")
  private List<String> workloads;

  @Option(names = "--partitions", split = ",", defaultValue = "1,10,600,4000")
  private List<Integer> partitionCounts;

  @Option(names = "--points", defaultValue = "3000000")
  private long points;

  @Option(names = "--budget", defaultValue = "700")
  private int budget;

  @Option(names = "--seed", defaultValue = "1")
  private long seed;

  @Override
  public void run() {
    System.out.println(
        "| Workload | Partitions | Summary | Size | Seconds | Declared error | True error |");
    for (String name : workloads) {
      for (int count : partitionCounts) {
        var workload = Workload.named(name, points, count, seed);
        List<Points> partitions =
            IntStream.range(0, count).parallel().mapToObj(workload::partition).toList();
        List<Segment> index = partitions.parallelStream().map(Segment::of).toList();
        for (Summary<?> summary : Summary.all(budget)) {
          System.out.printf(
              "| %s | %s | %s | %s |%n",
              name, count, summary.getClass().getSimpleName(), measure(summary, partitions, index));
        }
      }
    }
  }

  private static <S> String measure(
      Summary<S> summary, List<Points> partitions, List<Segment> index) {
    long start = System.nanoTime();
    Coreset merged =
        summary.sample(summary.inBinaryTree(partitions, 0, partitions.size()).result());
    double seconds = (System.nanoTime() - start) / 1e9;
    double error = AuditRequest.beyond(merged.points(), 0).run(ShardId.root(0), index).radius();
    return "%s | %.2f | %.4g | %.4g"
        .formatted(merged.points().size(), seconds, merged.error(), error);
  }
}
