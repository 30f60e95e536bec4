package depot.cluster.membership;

import depot.cluster.catalog.DiskLevel;
import depot.plan.OpenLoad;
import depot.plan.ShardId;
import depot.raft.Replica;
import depot.raft.StateMachine;
import depot.raft.WitnessRecord;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;

/// What this node stores: the partitions that [ReplicaReconciler] gives it, and its copies of
/// plans.
public interface PartitionLifecycle {
  /// What one replica holds, for an operator.
  record Contents(long version, long drops, long bytes, List<OpenLoad> openLoads) {}

  /// Starts hosting a replica.
  ///
  /// @param replicate starts the shard's group over a state machine
  void host(ShardId shard, Function<StateMachine, Replica> replicate);

  /// The replica has been replaced and has stopped: deletes whatever is left of it.
  void release(ShardId shard) throws IOException;

  /// What this node's replica of a shard holds. Never blocks.
  Optional<Contents> contents(ShardId shard);

  /// For a replica that has no [#contents] yet. It may take seconds.
  StoredLoads storedLoads(ShardId shard, Replica waiting) throws IOException;

  /// A hash of the area in which this node takes drops, which all nodes should share.
  String allowedAreaDigest();

  /// For one copy to run between its pieces. While a plan is made, it blocks for most of the time.
  Runnable yieldToPlans();

  /// How much room is left for replicas.
  DiskLevel diskLevel();

  /// Which of its plans this node may lack, or which partitions it cannot plan for. It uses no
  /// network.
  Optional<String> planProblem();

  /// Which clocks keep this node from knowing the date, if any do. It uses no network.
  Optional<String> clockProblem();

  /// Counts the copies of all the cluster's plans, on the disks of these nodes.
  PlanCopies countPlanCopies(Set<String> nodes) throws IOException;

  /// Compares the partitions with the catalog's records of them.
  ///
  /// @param hasLeader a shard without one is passed over
  List<MissingPartitions> missing(Predicate<ShardId> hasLeader) throws IOException;

  /// Makes a partition missing until an operator accepts the loss of what its witness has seen.
  /// Returns whether the catalog has confirmed that.
  boolean recordLoss(ShardId shard, WitnessRecord witness);
}
