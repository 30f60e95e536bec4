package depot.cluster.tree;

import depot.cluster.catalog.ClusterMap;
import depot.cluster.catalog.Topology;
import depot.cluster.partition.PartitionAccess;
import depot.cluster.rpc.HeaderAndPayload;
import depot.cluster.rpc.MessageCodec;
import depot.cluster.rpc.Peers;
import depot.cluster.rpc.RpcException;
import depot.cluster.rpc.RpcMethod;
import depot.plan.Coverage;
import depot.plan.ShardId;
import depot.search.Deadline;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Runs one branch of a request on its node, this one or another, and checks the response against
/// what was asked.
record BranchCaller(
    Topology topology,
    Peers peers,
    PartitionAccess partitions,
    QueryExecutor executor,
    QueryResultCache cache,
    ReplyMemory replies,
    HedgeBudget hedges,
    DetourBudget detours,
    AtomicInteger maxDirectNodes,
    AtomicReference<@Nullable RelayTree> relays) {
  static final RpcMethod<
          HeaderAndPayload<TreeRequest.Header>, HeaderAndPayload<TreeResponse.Header>>
      GATHER =
          new RpcMethod<>(
              "tree.gather",
              MessageCodec.packed(TreeRequest.Header.class),
              MessageCodec.packed(TreeResponse.Header.class));

  private static final Logger log = LoggerFactory.getLogger(BranchCaller.class);

  /// Controls a branch that has been started.
  ///
  /// @param hangs known only of this node's own queries; other nodes watch theirs
  record Handle(Runnable cancel, BooleanSupplier hangs) {}

  /// Starts a branch. Unless it is cancelled, `onEnd` is called once, with the response if any.
  ///
  /// @param parent the request that this node is working on
  <R> Handle start(
      TreeRequest<R> parent,
      TreeBranch branch,
      Deadline deadline,
      Consumer<Optional<TreeResponse<R>>> onEnd) {
    TreeOperation<R> operation = parent.operation();
    boolean local = isSelf(branch.node());
    if (operation instanceof TreeOperation.Query || operation instanceof TreeOperation.Pin) {
      partitions.notePlan(parent.owner().priority() != AggregationTree.Priority.BACKGROUND);
    }
    var timing = new TimingLog(parent);
    if (local && operation instanceof TreeOperation.Query) {
      return startLocalQuery(parent, branch, deadline, timing, onEnd);
    }
    Callable<TreeResponse<R>> work =
        local
            ? () -> runLocally(operation, branch, deadline, timing, () -> {})
            : () -> callChild(parent, branch, deadline);
    var future = new FutureTask<>(() -> complete(operation, branch, work, onEnd), branch);
    Thread.startVirtualThread(future);
    // An interrupt closes a call's connection, which tells the other node to stop. It would close
    // any file that its thread is using too, so a local pin is left to finish. So is a remote one:
    // it is less work than
    // the next pin's new connection would be.
    boolean interrupts = !local && !(operation instanceof TreeOperation.Pin);
    return new Handle(() -> future.cancel(interrupts), () -> false);
  }

  /// Those of the current map.
  RelayTree relays(int fanIn) {
    ClusterMap map = topology.map();
    RelayTree known = relays.get();
    if (known == null || known.epoch != map.epoch()) {
      known = new RelayTree(map, fanIn);
      relays.set(known);
    }
    return known;
  }

  /// Whether this node, as a root, needs no relay.
  boolean callsDirectly(RelayTree relays) {
    return relays.isNeeded() && relays.size() <= maxDirectNodes.get();
  }

  boolean isSelf(String node) {
    return node.equals(topology.self().id());
  }

  private <R> Handle startLocalQuery(
      TreeRequest<R> parent,
      TreeBranch branch,
      Deadline deadline,
      TimingLog timing,
      Consumer<Optional<TreeResponse<R>>> onEnd) {
    TreeOperation<R> operation = parent.operation();
    Consumer<Runnable> query =
        yieldPoint ->
            complete(
                operation,
                branch,
                () -> runLocally(operation, branch, deadline, timing, yieldPoint),
                onEnd);
    try {
      QueryExecutor.Job job = executor.start(parent.owner(), query);
      job.whenRefused(() -> onEnd.accept(Optional.empty()));
      return new Handle(job::cancel, job::hangs);
    } catch (RejectedExecutionException full) {
      onEnd.accept(Optional.empty());
      return new Handle(() -> {}, () -> false);
    }
  }

  private static <R> void complete(
      TreeOperation<R> operation,
      TreeBranch branch,
      Callable<TreeResponse<R>> work,
      Consumer<Optional<TreeResponse<R>>> onEnd) {
    Optional<TreeResponse<R>> response = Optional.empty();
    try {
      response = Optional.of(checked(operation, branch, work.call()));
    } catch (RpcException e) {
      if (e.kind() == RpcException.Kind.FAILED) {
        log.warn("A pin or query failed on {}: {}", branch.node(), e.getMessage());
      }
    } catch (Exception | OutOfMemoryError e) {
      log.warn("A pin or query on {} gave no usable result", branch.node(), e);
    } finally {
      onEnd.accept(response);
    }
  }

  private <R> TreeResponse<R> runLocally(
      TreeOperation<R> operation,
      TreeBranch branch,
      Deadline deadline,
      TimingLog timing,
      Runnable yieldPoint)
      throws Exception {
    PartitionTask task = branch.tasks().getFirst();
    var context = new TreeOperation.Context(partitions, cache, deadline, yieldPoint);
    return timing
        .local(task, () -> operation.run(task.entry(), context))
        .map(covered -> new TreeResponse<>(covered, Map.of(task.shard(), branch.node()), 0))
        .orElseGet(() -> unanswered(operation, task, branch.node()));
  }

  private <R> TreeResponse<R> unanswered(
      TreeOperation<R> operation, PartitionTask task, String self) {
    TreeResponse<R> none = TreeResponse.empty(operation);
    return operation instanceof TreeOperation.Query
            && partitions.hasCompacted(task.shard(), task.entry().version())
        ? none.withGone(Set.of(new TreeResponse.Replica(task.shard(), self)))
        : none;
  }

  private <R> TreeResponse<R> callChild(TreeRequest<R> parent, TreeBranch branch, Deadline deadline)
      throws RpcException {
    Set<ShardId> asked =
        branch.tasks().stream().map(PartitionTask::shard).collect(Collectors.toSet());
    var request =
        new TreeRequest<>(
                parent.operation().restrictedTo(asked),
                parent.owner(),
                branch.tasks(),
                parent.depth() + 1,
                parent.suspects())
            .pack();
    var reply = peers.call(branch.node(), GATHER, request, deadline.timeLeft());
    if (parent.owner().priority() != AggregationTree.Priority.BACKGROUND) {
      reply.header().failed().forEach(peers.detector()::suspect);
    }
    TreeResponse<R> response = TreeResponse.unpack(parent.operation(), reply);
    return response.withBytesMoved(response.bytesMoved() + request.sizeBytes() + reply.sizeBytes());
  }

  private static <R> TreeResponse<R> checked(
      TreeOperation<R> operation, TreeBranch branch, TreeResponse<R> response) {
    var asked = new HashMap<ShardId, Coverage.Entry>();
    branch.tasks().forEach(task -> asked.put(task.shard(), task.entry()));
    for (Coverage.Entry answered : response.covered().coverage().entries()) {
      Coverage.Entry entry = asked.get(answered.shard());
      if (entry == null || !operation.accepts(entry, answered)) {
        throw new IllegalStateException("asked for %s but got %s".formatted(entry, answered));
      }
    }
    return response;
  }
}
