package depot.cluster.tree;

import com.fasterxml.jackson.annotation.JsonProperty;
import depot.cluster.catalog.Member;
import depot.cluster.catalog.Topology;
import depot.cluster.partition.Marks;
import depot.cluster.partition.PartitionAccess;
import depot.cluster.partition.ShardStates;
import depot.cluster.rpc.HeaderAndPayload;
import depot.cluster.rpc.Peers;
import depot.cluster.rpc.Timeouts;
import depot.geometry.Space;
import depot.plan.Coverage;
import depot.plan.Plan.NodeTime;
import depot.plan.ShardId;
import depot.query.CoveredResult;
import depot.query.DropSource;
import depot.query.PartitionQuery;
import depot.query.WeightedQuery;
import depot.runtime.Timing;
import depot.search.Deadline;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntConsumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// This node's place in the tree that carries pins and queries to the partitions. Any node can be
/// the root, an inner node or a leaf, and keeps no state between operations.
public final class AggregationTree {
  /// The most children of a node; see journal/decisions/tree-against-flat-merge.md. The lab lowers
  /// it, to give a few nodes the deep tree of many.
  public static final int FAN_IN = Integer.getInteger("depot.fanIn", 16);

  /// Replies are reckoned at their largest, which few reach.
  private static final int HEAP_PER_REPLY_BYTE = 4;

  private static final int MIN_CORES_FOR_DIRECT_CALLS = 4;
  private static final int DIRECT_NODES_PER_CORE = 512;

  private static final Duration PAUSE_FOR_MAP = Duration.ofMillis(5);
  private static final Duration PAUSE_WHILE_STUCK = Duration.ofMillis(200);

  /// A plan's share of a node's cores, while its queries compete with others'.
  public enum Priority {
    @JsonProperty("normal")
    NORMAL(1),
    /// The nightly plan's: about half, even beside all the what-ifs that two planners admit.
    @JsonProperty("scheduled")
    SCHEDULED(64),
    /// For work that no question waits for. It needs format level 5.
    @JsonProperty("background")
    BACKGROUND(1),
    /// These two are for a plan's final audit, and need format level 5.
    @JsonProperty("final")
    FINAL(8),
    @JsonProperty("scheduled-final")
    SCHEDULED_FINAL(512);

    private final int weight;

    Priority(int weight) {
      this.weight = weight;
    }

    int weight() {
      return weight;
    }
  }

  /// How the shards of one partition are pinned.
  public enum PinOrder {
    AT_ONCE,
    /// Each other shard then has every erasure that shard 0's pin has finished, which a backup
    /// needs.
    ROOT_FIRST,
    /// The same, but lineages are not checked, so a batch may be there twice.
    ROOT_FIRST_DESPITE_LOSSES
  }

  private final AtomicLong rootsCreated = new AtomicLong();
  private final Topology topology;
  private final BranchCaller caller;
  private final PartitionOutages outages = new PartitionOutages();
  private final CutOffDetector cutOffDetector;
  private final Withdrawals withdrawals;
  private final int fanIn;
  private final LongSupplier nanoClock;

  /// @param queryThreads platform threads, as many as are asked for
  /// @param cores how many queries run at once
  public AggregationTree(
      Topology topology,
      Peers peers,
      PartitionAccess partitions,
      Executor queryThreads,
      int cores,
      int fanIn,
      LongSupplier nanoClock) {
    this(
        topology,
        peers,
        partitions,
        queryThreads,
        cores,
        fanIn,
        nanoClock,
        new ReplyMemory(Runtime.getRuntime().maxMemory() / HEAP_PER_REPLY_BYTE));
  }

  AggregationTree(
      Topology topology,
      Peers peers,
      PartitionAccess partitions,
      Executor queryThreads,
      int cores,
      int fanIn,
      LongSupplier nanoClock,
      ReplyMemory replies) {
    this.topology = topology;
    this.caller =
        new BranchCaller(
            topology,
            peers,
            partitions,
            new QueryExecutor(queryThreads, cores, nanoClock),
            new QueryResultCache(nanoClock),
            replies,
            new HedgeBudget(),
            new DetourBudget(nanoClock),
            new AtomicInteger(),
            new AtomicReference<>());
    this.withdrawals = new Withdrawals(peers);
    this.fanIn = fanIn;
    this.nanoClock = nanoClock;
    this.cutOffDetector =
        new CutOffDetector(topology, peers, outages, this::probe, partitions::hearsPeers);
    peers.serve(
        BranchCaller.GATHER,
        (request, deadline) -> answerParent(TreeRequest.unpack(request), deadline));
  }

  /// Lets a planner with so many cores call the data nodes itself, if those are enough. Relays are
  /// small machines, and the slowest of them would delay every operation by seconds. See
  /// journal/decisions/direct-calls.md.
  public void allowDirectCalls(int cores) {
    caller
        .maxDirectNodes()
        .set(cores < MIN_CORES_FOR_DIRECT_CALLS ? 0 : DIRECT_NODES_PER_CORE * cores);
  }

  /// The cluster's drops, with this node as the root. Take one for each plan: it counts its bytes,
  /// and its queries have one share of each node's cores, with another for its bulk queries.
  public DropSource drops(Priority priority) {
    return new Root(priority, cutOffDetector::noteStall);
  }

  /// The same for a request, whose withdrawal stops its queries.
  public DropSource drops(Priority priority, String request) {
    return new Root(priority, request, cutOffDetector::noteStall);
  }

  /// The same for background work. Each turn asks other replicas first, among those that are
  /// equally near.
  public DropSource backgroundDrops(int turn) {
    var root = new Root(Priority.BACKGROUND, _ -> {});
    root.rotation = turn;
    return root;
  }

  public DropSource drops() {
    return drops(Priority.NORMAL);
  }

  /// A cut of those of some partitions that answer in time, with each shard's seal and lineage.
  public CoveredResult<ShardStates> pin(
      Set<Integer> partitions, PinOrder order, Deadline deadline) {
    return new Root(Priority.NORMAL, cutOffDetector::noteStall)
        .pinAndNote(partitions, order, deadline);
  }

  /// Finds the marks that the partitions of a pinned cut lack, on replicas that have that cut. The
  /// coverage is what those replicas now hold, of the partitions whose shards all answered.
  public CoveredResult<Marks> comparePinned(Coverage cut, Marks marks, Deadline deadline) {
    return lackingOf(compare(TreeOperation.Kind.COMPARE_PINNED, cut.entries(), marks, deadline));
  }

  /// The same with no pin, on the partitions' leaders.
  public CoveredResult<Marks> compareLeaders(
      SortedSet<Integer> partitions, Marks marks, Deadline deadline) {
    return lackingOf(surveyLeaders(partitions, marks, deadline));
  }

  /// The same, with each leader's seal and lineage.
  public CoveredResult<Findings> surveyLeaders(
      SortedSet<Integer> partitions, Marks marks, Deadline deadline) {
    return compare(TreeOperation.Kind.COMPARE_LEADERS, unpinned(partitions), marks, deadline);
  }

  private static CoveredResult<Marks> lackingOf(CoveredResult<Findings> found) {
    return new CoveredResult<>(found.coverage(), found.result().lacking());
  }

  private CoveredResult<Findings> compare(
      TreeOperation.Kind kind, List<Coverage.Entry> entries, Marks marks, Deadline deadline) {
    var root = new Root(Priority.NORMAL, _ -> {});
    CoveredResult<Findings> found =
        root.run(
            new TreeOperation.Compare(kind, marks),
            root.tasksFor(entries, kind == TreeOperation.Kind.COMPARE_PINNED),
            deadline,
            deadline);
    return new CoveredResult<>(
        found.coverage().wholePartitionsOf(new Coverage(entries)), found.result());
  }

  /// Keeps the connections of the tree below this node open, and the failure detectors up to date,
  /// so that a plan after an idle hour waits for neither.
  public void keepAlive() {
    var root = new Root(Priority.NORMAL, cutOffDetector::noteStall);
    Deadline deadline = Timeouts.after(Timeouts.SLOW_CALL);
    List<Coverage.Entry> entries = unpinned(root.partitions());
    List<PartitionTask> ofQueries = root.tasksFor(entries, true);
    List<PartitionTask> ofPins = root.tasksFor(entries, false);
    // Surveys reach the leaders anyway, and each direct call costs a small machine some time.
    Stream.of(ofQueries, caller.callsDirectly(caller.relays(fanIn)) ? ofQueries : ofPins)
        .distinct()
        .forEach(tasks -> root.run(new TreeOperation.KeepAlive(), tasks, deadline, deadline));
  }

  /// Ends the outages of partitions that are back, although no plan has asked for them. A later
  /// outage would otherwise count as part of the earlier one. Does nothing while none is known.
  public void probeOutages() {
    var mayBeBack = new TreeSet<>(outages.lasting(0, nanoClock.getAsLong()));
    mayBeBack.removeIf(partition -> !cutOffDetector.hasMajorities(partition));
    cutOffDetector.thinOut(mayBeBack);
    if (!mayBeBack.isEmpty() && !isRecovering()) {
      Deadline deadline = Timeouts.after(Timing.Planning.OUTAGE_PROBE_TIMEOUT);
      outages.end(probe(mayBeBack, deadline));
    }
  }

  /// Whether this node sees the cluster recovering, so that work that can wait should.
  public boolean isRecovering() {
    return cutOffDetector.isRecovering();
  }

  /// Runs a round of the [CutOffDetector]. One thread of a planner calls this repeatedly.
  public void checkReach() throws InterruptedException {
    cutOffDetector.check(outages.lasting(0, nanoClock.getAsLong()));
  }

  /// Makes the next [#checkReach] examine every partition.
  public void doubtReach() {
    IntStream.range(0, topology.map().partitions()).forEach(cutOffDetector::noteStall);
  }

  /// As found by the latest [#checkReach].
  public Reach reach() {
    return cutOffDetector.reach();
  }

  /// A pin whose failure is noted nowhere. Returns the partitions that answered.
  private Set<Integer> probe(SortedSet<Integer> partitions, Deadline deadline) {
    var pin = new TreeOperation.Pin(TreeOperation.Kind.PADDED_PIN);
    return new Root(Priority.NORMAL, _ -> {})
        .pinInRounds(pin, partitions, PinOrder.AT_ONCE, deadline)
        .coverage()
        .partitions();
  }

  private List<Coverage.Entry> unpinned(SortedSet<Integer> partitions) {
    return entriesOf(
        partitions.stream().map(topology.map()::shards).flatMap(List::stream).toList());
  }

  private static List<Coverage.Entry> entriesOf(Collection<ShardId> unpinned) {
    return unpinned.stream().map(shard -> new Coverage.Entry(shard, 0, 0, 0)).toList();
  }

  /// Only the root retries: retries at every level would multiply.
  private <R> HeaderAndPayload<TreeResponse.Header> answerParent(
      TreeRequest<R> request, Deadline deadline) {
    var timing = new TimingLog(request);
    adoptSuspects(request);
    TreeResponse<R> response =
        withdrawals.run(
            request.owner(),
            deadline,
            until ->
                new ScatterGather<>(caller, fanIn, request, until.fromNow(0), until, _ -> {})
                    .run());
    timing.gathered("relay", response);
    return response.pack(
        request.operation(), nodesOf(request.tasks(), caller.peers().detector()::hasFailed));
  }

  /// Takes over only the suspicions of nodes that this one may have to call. Each costs a ping, and
  /// thousands of nodes get the same list.
  private void adoptSuspects(TreeRequest<?> request) {
    if (!request.suspects().isEmpty()) {
      request.tasks().stream()
          .filter(task -> caller.isSelf(task.nodes().getFirst()))
          .flatMap(task -> topology.map().replicasOf(task.shard()).stream())
          .map(Member::id)
          .filter(request.suspects()::contains)
          .forEach(caller.peers().detector()::suspect);
    }
  }

  private static List<String> nodesOf(List<PartitionTask> tasks, Predicate<String> filter) {
    return tasks.stream()
        .flatMap(task -> task.nodes().stream())
        .distinct()
        .filter(filter)
        .limit(TreeRequest.MAX_SUSPECTS)
        .toList();
  }

  private final class Root implements DropSource {
    private final AtomicLong bytesMoved = new AtomicLong();
    private final AtomicLong summaryBytesMoved = new AtomicLong();
    private final AtomicReference<Optional<NodeTime>> slowest =
        new AtomicReference<>(Optional.empty());

    /// For each partition, the replicas that were passed over for a later one. They are asked last,
    /// so that a plan waits for a slow replica only once. The next plan starts again from the
    /// placement, which is what balances the work.
    private final Map<ShardId, Set<String>> passedOver = new ConcurrentHashMap<>();

    private final QueryOwner owner;

    /// Bulk queries queue apart. An audit would otherwise wait for every slice of a large summary.
    private final QueryOwner bulkOwner;

    /// So do the queries of the last step, which would wait for those that the search has
    /// abandoned.
    private final long finalOwnerId;

    private volatile Coverage finalCut = Coverage.NONE;
    private final IntConsumer onStall;

    private volatile int rotation;

    Root(Priority priority, IntConsumer onStall) {
      this(priority, null, onStall);
    }

    Root(Priority priority, @Nullable String request, IntConsumer onStall) {
      this.onStall = onStall;
      long node = topology.self().id().hashCode();
      owner = new QueryOwner((node << 32) + rootsCreated.incrementAndGet(), priority, request);
      bulkOwner = new QueryOwner((node << 32) + rootsCreated.incrementAndGet(), priority, request);
      finalOwnerId = (node << 32) + rootsCreated.incrementAndGet();
    }

    @Override
    public void expectFinalAudit(Coverage cut) {
      finalCut = cut;
    }

    private QueryOwner ownerOf(TreeOperation<?> operation, List<PartitionTask> tasks) {
      if (!(operation instanceof TreeOperation.Query<?> asked)) {
        return owner;
      } else if (asked.query().isBulk()) {
        return bulkOwner;
      } else if (owner.priority() == Priority.BACKGROUND
          || !Set.copyOf(finalCut.entries())
              .containsAll(tasks.stream().map(PartitionTask::entry).toList())) {
        return owner;
      }
      Priority raised =
          owner.priority() == Priority.SCHEDULED ? Priority.SCHEDULED_FINAL : Priority.FINAL;
      return new QueryOwner(finalOwnerId, raised, owner.request());
    }

    @Override
    public boolean acceptsWrites() {
      return true;
    }

    @Override
    public Space space() {
      return topology.map().space();
    }

    @Override
    public SortedSet<Integer> partitions() {
      return IntStream.range(0, topology.map().partitions())
          .boxed()
          .collect(Collectors.toCollection(TreeSet::new));
    }

    @Override
    public void refreshPartitions() {
      topology.refreshPartitions();
    }

    @Override
    public Coverage pin(Deadline deadline) {
      return pin(partitions(), deadline);
    }

    @Override
    public Coverage pin(SortedSet<Integer> wanted, Deadline deadline) {
      return pinAndNote(wanted, PinOrder.AT_ONCE, deadline).coverage();
    }

    private CoveredResult<ShardStates> pinAndNote(
        Set<Integer> wanted, PinOrder order, Deadline deadline) {
      long startNanos = nanoClock.getAsLong();
      CoveredResult<ShardStates> cut =
          pinInRounds(new TreeOperation.Pin(), wanted, order, deadline);
      // A pin that was cancelled says nothing of the partitions that it did not wait for.
      if (!deadline.cancelled().getAsBoolean() && !Thread.currentThread().isInterrupted()) {
        outages.note(wanted, cut.coverage().partitions(), startNanos, nanoClock.getAsLong());
      }
      return cut;
    }

    /// A task names the replicas of one map. So what is left is asked anew when the map changes: a
    /// shard may have been placed or moved meanwhile.
    private CoveredResult<ShardStates> pinInRounds(
        TreeOperation.Pin pin, Set<Integer> wanted, PinOrder order, Deadline deadline) {
      var cut = new PendingCut(wanted, topology.map(), order);
      boolean refreshing = false;
      SortedSet<ShardId> due = cut.advance(topology.map());
      try {
        do {
          long epoch = topology.map().epoch();
          if (cut.lacksSplit()) {
            topology.doubt();
            if (!refreshing) {
              refreshing = true;
              Thread.startVirtualThread(topology::refreshPartitions);
            }
          }
          if (due.isEmpty() && cut.lacksSplit()) {
            Thread.sleep(PAUSE_FOR_MAP);
          } else {
            Deadline retryUntil = deadline.orWhen(() -> topology.map().epoch() != epoch);
            cut.add(run(pin, tasksFor(entriesOf(due), false), retryUntil, deadline));
          }
          due = cut.advance(topology.map());
          if (cut.isStuck()) {
            Thread.sleep(Timeouts.within(deadline, PAUSE_WHILE_STUCK));
          }
        } while (!cut.isFinal() && !deadline.passed() && !Thread.currentThread().isInterrupted());
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
      }
      return cut.result();
    }

    @Override
    public Set<Integer> absentFor(double seconds) {
      return outages.lasting(seconds, nanoClock.getAsLong());
    }

    @Override
    public Set<Integer> onlySlow() {
      return cutOffDetector.onlySlow();
    }

    @Override
    public <R> CoveredResult<R> ask(Coverage cut, PartitionQuery<R> query, Deadline deadline) {
      return ask(cut, query, deadline, deadline);
    }

    @Override
    public <R> CoveredResult<R> ask(
        Coverage cut, PartitionQuery<R> query, Deadline retryUntil, Deadline deadline) {
      // A question states the level of its queries, and is refused above the cluster's.
      topology
          .objectionToFormatLevel(query.formatLevel())
          .ifPresent(reason -> {
            throw new IllegalStateException(
                "a query of type %s was not sent: %s".formatted(query.type(), reason));
          });
      var operation = new TreeOperation.Query<>(query, query.encode());
      return run(operation, tasksFor(cut.entries(), true), retryUntil, deadline);
    }

    @Override
    public int formatLevel() {
      return topology.map().formatLevel();
    }

    @Override
    public CompletableFuture<Optional<Boolean>> isWeighted(Coverage cut, Deadline deadline) {
      var query = new WeightedQuery(space());
      return topology.objectionToFormatLevel(query.formatLevel()).isPresent()
          ? CompletableFuture.completedFuture(Optional.empty())
          : CompletableFuture.supplyAsync(
              () -> query.askOf(this, cut, deadline), Thread::startVirtualThread);
    }

    @Override
    public long bytesMoved() {
      return bytesMoved.get();
    }

    @Override
    public long summaryBytesMoved() {
      return summaryBytesMoved.get();
    }

    @Override
    public Optional<NodeTime> takeSlowestNode() {
      return slowest.getAndSet(Optional.empty());
    }

    private <R> CoveredResult<R> run(
        TreeOperation<R> operation,
        List<PartitionTask> tasks,
        Deadline retryUntil,
        Deadline deadline) {
      List<String> suspects =
          operation instanceof TreeOperation.Pin && owner.priority() != Priority.BACKGROUND
              ? nodesOf(tasks, caller.peers().detector()::isSuspected)
              : List.of();

      var request = new TreeRequest<>(operation, ownerOf(operation, tasks), tasks, 0, suspects);
      var timing = new TimingLog(request);
      TreeResponse<R> response =
          new ScatterGather<>(caller, fanIn, request, retryUntil, deadline, onStall).run();
      timing.gathered("root", response);
      bytesMoved.addAndGet(response.bytesMoved());
      slowest.accumulateAndGet(response.slowest(), NodeTime::longer);
      if (operation instanceof TreeOperation.Query<R> asked && asked.query().returnsSummary()) {
        summaryBytesMoved.addAndGet(response.bytesMoved());
      }
      tasks.forEach(task -> notePassedOver(task, response.servedBy().get(task.shard())));
      return response.covered();
    }

    private void notePassedOver(PartitionTask task, @Nullable String server) {
      if (server != null && task.nodes().indexOf(server) > 0) {
        var nodes = new HashSet<>(passedOver.getOrDefault(task.shard(), Set.of()));
        nodes.addAll(task.nodes().subList(0, task.nodes().indexOf(server)));
        nodes.remove(server);
        passedOver.put(task.shard(), nodes);
      }
    }

    /// @param nearFirst prefers replicas in this node's zone to the leader. A pin does not: it
    ///   needs a majority, so a near replica would only cross to another zone once for each
    ///   partition
    private List<PartitionTask> tasksFor(List<Coverage.Entry> entries, boolean nearFirst) {
      var tasks = new ArrayList<PartitionTask>();
      for (Coverage.Entry entry : entries) {
        Set<String> slow = passedOver.getOrDefault(entry.shard(), Set.of());
        var replicas = new ArrayList<>(topology.map().replicasOf(entry.shard()));
        Collections.rotate(replicas, nearFirst ? -rotation : 0);
        List<String> nodes =
            replicas.stream()
                .map(Member::id)
                .sorted(
                    Comparator.<String, Boolean>comparing(slow::contains)
                        .thenComparing(node -> nearFirst && !topology.isNear(node)))
                .toList();
        tasks.add(new PartitionTask(entry, nodes));
      }
      return tasks;
    }
  }
}
