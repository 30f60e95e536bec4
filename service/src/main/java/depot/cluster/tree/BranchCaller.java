package depot.cluster.tree;

import depot.cluster.catalog.Member;
import depot.cluster.catalog.Topology;
import depot.cluster.partition.PartitionAccess;
import depot.cluster.rpc.RpcException;
import depot.cluster.rpc.RpcTransport;
import depot.plan.Coverage;
import depot.search.Deadline;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Takes one branch of an errand to its node, this one or another, and brings back a report that
/// has been checked against what was asked.
record BranchCaller(
    Topology topology,
    RpcTransport wire,
    PartitionAccess partitions,
    QueryExecutor surveyors,
    QueryResultCache recall) {
  static final String METHOD = "tree.gather";

  private static final Logger log = LoggerFactory.getLogger(BranchCaller.class);

  /// A child gets less time than its parent, so that what it has gathered arrives in time.
  private static final double CHILD_SHARE_OF_TIME = 0.95;

  /// A trip under way.
  ///
  /// @param hangs known only of this node's own surveys; other nodes watch theirs
  record Sent(Runnable abandon, BooleanSupplier hangs) {}

  /// Starts the trip. Its end is told once, as empty if there is no report, unless it is abandoned.
  <R> Sent send(
      TreeOperation<R> errand,
      QueryOwner owner,
      TreeBranch branch,
      int depth,
      Deadline deadline,
      Consumer<Optional<TreeResponse<R>>> end) {
    boolean local = isSelf(branch.node());
    if (local && errand instanceof TreeOperation.Ask) {
      return survey(errand, owner, branch, end);
    }
    Callable<TreeResponse<R>> trip =
        local
            ? () -> serve(errand, branch, () -> {})
            : () -> call(errand, owner, branch, depth, deadline);
    var future = new FutureTask<>(() -> travel(errand, branch, trip, end), branch);
    Thread.startVirtualThread(future);
    // An interrupt closes a call's connection, which tells the other node to stop. It would close
    // any file that its thread is using too, so a local pin is left to finish.
    return new Sent(() -> future.cancel(!local), () -> false);
  }

  private <R> Sent survey(
      TreeOperation<R> errand,
      QueryOwner owner,
      TreeBranch branch,
      Consumer<Optional<TreeResponse<R>>> end) {
    try {
      QueryExecutor.Job job =
          surveyors.start(
              owner,
              yieldPoint -> travel(errand, branch, () -> serve(errand, branch, yieldPoint), end));
      return new Sent(job::cancel, job::hangs);
    } catch (RejectedExecutionException full) {
      end.accept(Optional.empty());
      return new Sent(() -> {}, () -> false);
    }
  }

  boolean isSelf(String node) {
    return node.equals(topology.self().id());
  }

  private <R> void travel(
      TreeOperation<R> errand,
      TreeBranch branch,
      Callable<TreeResponse<R>> trip,
      Consumer<Optional<TreeResponse<R>>> end) {
    Optional<TreeResponse<R>> report = Optional.empty();
    try {
      report = Optional.of(checked(errand, branch, trip.call()));
    } catch (RpcException e) {
      if (e.kind() == RpcException.Kind.FAILED) {
        log.warn("{} failed its part of an errand: {}", branch.node(), e.getMessage());
      }
    } catch (Exception | OutOfMemoryError e) {
      log.warn("No use can be made of {}'s part of an errand", branch.node(), e);
    } finally {
      end.accept(report);
    }
  }

  private <R> TreeResponse<R> serve(
      TreeOperation<R> errand, TreeBranch branch, Runnable yieldPoint) {
    PartitionTask task = branch.tasks().getFirst();
    return errand
        .run(partitions, recall, task.entry(), yieldPoint)
        .map(covered -> new TreeResponse<>(covered, Map.of(task.partition(), branch.node()), 0))
        .orElseGet(() -> TreeResponse.nothing(errand));
  }

  private <R> TreeResponse<R> call(
      TreeOperation<R> errand, QueryOwner owner, TreeBranch branch, int depth, Deadline deadline)
      throws IOException {
    Optional<Member> member = topology.map().member(branch.node());
    if (member.isEmpty()) {
      throw new RpcException(RpcException.Kind.UNREACHABLE, "no node is named " + branch.node());
    }
    double seconds = deadline.secondsLeft() * CHILD_SHARE_OF_TIME;
    Set<Integer> asked =
        branch.tasks().stream().map(PartitionTask::partition).collect(Collectors.toSet());
    byte[] order =
        new TreeRequest<>(errand.about(asked), owner, branch.tasks(), depth + 1, seconds).encode();
    byte[] reply = wire.call(member.get().endpoint(), METHOD, order, deadline.timeLeft());
    TreeResponse<R> report = TreeResponse.decode(errand, reply);
    return report.withBytesMoved(report.bytesMoved() + order.length + reply.length);
  }

  private static <R> TreeResponse<R> checked(
      TreeOperation<R> errand, TreeBranch branch, TreeResponse<R> report) {
    var asked = new HashMap<Integer, Coverage.Entry>();
    branch.tasks().forEach(task -> asked.put(task.partition(), task.entry()));
    for (Coverage.Entry answered : report.covered().coverage().entries()) {
      Coverage.Entry entry = asked.get(answered.partition());
      if (entry == null || !errand.accepts(entry, answered)) {
        throw new IllegalStateException("asked for %s but got %s".formatted(entry, answered));
      }
    }
    return report;
  }
}
