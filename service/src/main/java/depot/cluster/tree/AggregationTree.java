package depot.cluster.tree;

import depot.cluster.catalog.Member;
import depot.cluster.catalog.Topology;
import depot.cluster.partition.PartitionAccess;
import depot.cluster.rpc.RpcTransport;
import depot.geometry.Space;
import depot.plan.Coverage;
import depot.query.CoveredResult;
import depot.query.DropSource;
import depot.query.PartitionQuery;
import depot.search.Deadline;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/// This node's place in the tree that carries pins and surveys to the partitions. Any node can be
/// the root, an inner node or a leaf, and keeps nothing between errands.
public final class AggregationTree {
  /// The most children of a node; see journal/tree-against-flat-merge.md.
  public static final int FAN_IN = 16;

  private static final double WAKE_SECONDS = 3;

  /// A plan's share of a node's cores, while its surveys compete with others'.
  public enum Priority {
    NORMAL(1),
    /// The nightly plan's: about half, even beside all the what-ifs that two planners admit.
    SCHEDULED(64);

    private final int weight;

    Priority(int weight) {
      this.weight = weight;
    }

    int weight() {
      return weight;
    }
  }

  private final AtomicLong rootsMade = new AtomicLong();
  private final BranchCaller courier;
  private final FailureDetector suspects;
  private final PartitionOutages absences = new PartitionOutages();
  private final int fanIn;
  private final LongSupplier nanoClock;

  /// @param surveyThreads platform threads, as many as are asked for
  /// @param cores how many surveys run at once
  public AggregationTree(
      Topology topology,
      RpcTransport wire,
      FailureDetector suspects,
      PartitionAccess partitions,
      Executor surveyThreads,
      int cores,
      int fanIn,
      LongSupplier nanoClock) {
    this.courier =
        new BranchCaller(
            topology,
            wire,
            partitions,
            new QueryExecutor(surveyThreads, cores, nanoClock),
            new QueryResultCache(nanoClock));
    this.suspects = suspects;
    this.fanIn = fanIn;
    this.nanoClock = nanoClock;
    RpcTransport.CancellableHandler handler =
        (request, abandoned) -> obey(TreeRequest.decode(request), abandoned);
    wire.handle(BranchCaller.METHOD, handler);
  }

  /// The cluster's drops, with this node as the root. Take one for each plan: it counts its bytes,
  /// and its surveys have one share of each node's cores.
  public DropSource drops(Priority priority) {
    return new Root(priority);
  }

  public DropSource drops() {
    return drops(Priority.NORMAL);
  }

  /// Keeps the links of the tree below this node open, and its list of suspects fresh, so that a
  /// plan after a quiet hour pays for neither.
  public void wake() {
    var root = new Root(Priority.NORMAL);
    root.run(
        new TreeOperation.Wake(),
        unpinned(root.partitions()),
        Deadline.after(WAKE_SECONDS, nanoClock));
  }

  private static List<Coverage.Entry> unpinned(SortedSet<Integer> partitions) {
    return partitions.stream().map(partition -> new Coverage.Entry(partition, 0, 0)).toList();
  }

  private <R> byte[] obey(TreeRequest<R> order, BooleanSupplier abandoned) throws IOException {
    Deadline patience = Deadline.after(order.seconds(), nanoClock).orWhen(abandoned);
    return gather(order.errand(), order.owner(), order.tasks(), order.depth(), patience)
        .encode(order.errand());
  }

  private <R> TreeResponse<R> gather(
      TreeOperation<R> errand,
      QueryOwner owner,
      List<PartitionTask> tasks,
      int depth,
      Deadline patience) {
    return new ScatterGather<>(courier, suspects, fanIn, errand, owner, tasks, depth, patience)
        .run();
  }

  private final class Root implements DropSource {
    private final AtomicLong bytesMoved = new AtomicLong();
    private final AtomicLong summaryBytesMoved = new AtomicLong();

    /// Who last answered for each partition, so that a plan pays for a slow replica once. The next
    /// plan starts again from the placement, which is what balances the load.
    private final Map<Integer, String> lastServedBy = new ConcurrentHashMap<>();

    private final QueryOwner owner;

    Root(Priority priority) {
      long node = courier.topology().self().id().hashCode();
      owner = new QueryOwner((node << 32) + rootsMade.incrementAndGet(), priority);
    }

    @Override
    public Space space() {
      return courier.topology().map().space();
    }

    @Override
    public SortedSet<Integer> partitions() {
      return IntStream.range(0, courier.topology().map().partitions())
          .boxed()
          .collect(Collectors.toCollection(TreeSet::new));
    }

    @Override
    public Coverage pin(Deadline patience) {
      return pin(partitions(), patience);
    }

    @Override
    public Coverage pin(SortedSet<Integer> wanted, Deadline patience) {

      long startNanos = nanoClock.getAsLong();
      Coverage cut = run(new TreeOperation.Pin(), unpinned(wanted), patience).coverage();
      // A pin that was cancelled says nothing of the partitions that it did not wait for.
      if (!patience.cancelled().getAsBoolean() && !Thread.currentThread().isInterrupted()) {
        absences.note(wanted, cut.partitions(), startNanos, nanoClock.getAsLong());
      }
      return cut;
    }

    @Override
    public Set<Integer> absentFor(double seconds) {
      return absences.lasting(seconds, nanoClock.getAsLong());
    }

    @Override
    public <R> CoveredResult<R> ask(Coverage cut, PartitionQuery<R> survey, Deadline patience) {
      return run(new TreeOperation.Ask<>(survey, survey.encode()), cut.entries(), patience);
    }

    @Override
    public long bytesMoved() {
      return bytesMoved.get();
    }

    @Override
    public long summaryBytesMoved() {
      return summaryBytesMoved.get();
    }

    private <R> CoveredResult<R> run(
        TreeOperation<R> errand, List<Coverage.Entry> entries, Deadline patience) {
      TreeResponse<R> report =
          gather(errand, owner, entries.stream().map(this::taskFor).toList(), 0, patience);
      bytesMoved.addAndGet(report.bytesMoved());
      if (errand instanceof TreeOperation.Ask<R> ask && ask.survey().returnsNet()) {
        summaryBytesMoved.addAndGet(report.bytesMoved());
      }
      lastServedBy.putAll(report.servedBy());
      return report.covered();
    }

    private PartitionTask taskFor(Coverage.Entry entry) {
      var nodes = new ArrayList<String>();
      for (Member replica : courier.topology().map().replicas(entry.partition())) {
        boolean last = replica.id().equals(lastServedBy.get(entry.partition()));
        nodes.add(last ? 0 : nodes.size(), replica.id());
      }
      return new PartitionTask(entry, nodes);
    }
  }
}
