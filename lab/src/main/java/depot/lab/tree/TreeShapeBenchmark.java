package depot.lab.tree;

import depot.audit.AuditRequest;
import depot.cluster.tree.AggregationTree;
import depot.coreset.Net;
import depot.geometry.Space;
import depot.lab.plans.GeneratedDrops;
import depot.plan.Coverage;
import depot.query.AuditQuery;
import depot.query.DropSource;
import depot.query.NetQuery;
import depot.query.PartitionQuery;
import depot.query.PartitionSnapshot;
import depot.search.Deadline;
import depot.spatial.NestedGrid;
import depot.workload.Workload;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/// A flat merge against trees, and hedged reads against plain ones.
@Command(
    name = "tree",
    description = "Times queries through trees of several shapes.",
    mixinStandardHelpOptions = true)
public final class TreeShapeBenchmark implements Runnable {
  private static final int REPEATS = 5;
  private static final int SITES = 2_000;
  private static final Duration PAUSE = Duration.ofSeconds(5);

  @Parameters(paramLabel = "WORKLOAD")
  private String name;

  @Option(names = "--points")
  private long points = 30_000_000;

  @Option(names = "--partitions")
  private int partitions = 600;

  @Option(names = "--cells", description = "The net's budget.")
  private int cells = 100_000;

  @Override
  public void run() {
    Workload workload = Workload.named(name, points, partitions, 1);
    Space space = workload.space();
    List<PartitionSnapshot> snapshots = GeneratedDrops.holdings(workload);
    Net net = answer(snapshots, new NetQuery(space, NestedGrid.FINEST, cells));
    int[] sites = IntStream.range(0, SITES).map(site -> site * (net.size() / SITES)).toArray();
    var audit = new AuditQuery(AuditRequest.counting(net.points().select(sites)));
    compareFanIns(
        "net of " + net.size(), space, snapshots, new NetQuery(space, net.level(), cells));
    compareFanIns("counting audit", space, snapshots, audit);
    compareHedging(space, snapshots, audit);
  }

  private void compareFanIns(
      String label, Space space, List<PartitionSnapshot> snapshots, PartitionQuery<?> query) {
    Map<Integer, Object> answers = new ConcurrentHashMap<>();
    for (int fanIn : new int[] {4, 8, 16, 32, 64, partitions}) {
      var links = new ModelLinks();
      DropSource drops = new ModelCluster(space, snapshots, answers, 3).start(links, fanIn);
      double[] millis =
          DoubleStream.generate(() -> time(drops, snapshots, query)).limit(REPEATS + 1).toArray();
      millis = DoubleStream.of(millis).skip(1).sorted().toArray();
      System.out.printf(
          "%s, fan-in %d: median %.0f ms, worst %.0f ms; %.1f MB moved, at most %.1f MB to a node%n",
          label,
          fanIn,
          millis[REPEATS / 2],
          millis[REPEATS - 1],
          drops.bytesMoved() / 1e6 / (REPEATS + 1),
          links.mostBytesReceivedByANode() / 1e6 / (REPEATS + 1));
    }
  }

  /// With one replica to choose from there is no second replica to hedge with, and the read is a
  /// plain one.
  private void compareHedging(
      Space space, List<PartitionSnapshot> snapshots, PartitionQuery<?> query) {
    Map<Integer, Object> answers = new ConcurrentHashMap<>();
    for (int replicas : new int[] {1, 3}) {
      // The least name heads its group at every level, and the greatest is a leaf.
      for (String node : List.of("0", "99")) {
        var links = new ModelLinks();
        DropSource drops =
            new ModelCluster(space, snapshots, answers, replicas)
                .start(links, AggregationTree.FAN_IN);
        time(drops, snapshots, query);
        links.pause(node, PAUSE);
        System.out.printf("%s, node %s paused:", replicas == 1 ? "plain" : "hedged", node);
        for (int repeat = 0; repeat < 3; repeat++) {
          System.out.printf(" %.0f ms", time(drops, snapshots, query));
        }
        System.out.println();
      }
    }
  }

  private static double time(
      DropSource drops, List<PartitionSnapshot> snapshots, PartitionQuery<?> query) {
    var cut = new Coverage(snapshots.stream().map(PartitionSnapshot::entry).toList());
    Deadline deadline = Deadline.after(120, System::nanoTime);
    if (!drops.ask(cut, query, deadline).coverage().equals(cut)) {
      throw new IllegalStateException("the query did not cover its cut");
    }
    return 1e3 * deadline.secondsElapsed();
  }

  private static <R> R answer(List<PartitionSnapshot> snapshots, PartitionQuery<R> query) {
    return snapshots.parallelStream().map(query::answer).reduce(query::combine).orElseThrow();
  }
}
