package depot.cluster.partition;

import depot.cluster.catalog.Topology;
import depot.plan.ShardId;
import depot.raft.ReplicaStatus;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/// A leader that finds its shard unsealed, with open children, may have lost the seal. It would
/// then save again a batch that a child has, so it seals before it takes any. Only the leader that
/// has just seen the children open knows better, and goes on while they get ready.
final class OverdueSeals {
  /// In a smaller cluster a start consults every node's map, and writes need no catalog.
  private static final int MIN_NODES_FOR_A_WITNESS = 5;

  private final Set<ShardId> opening = ConcurrentHashMap.newKeySet();

  /// For each shard, the latest term in which this node has led it with a refreshed map.
  private final Map<ShardId, Long> refreshedInTerm = new ConcurrentHashMap<>();

  /// Call it while the map does not show the children open, and [#end] once that attempt is over.
  void beginOpening(ShardId shard) {
    opening.add(shard);
  }

  void end(ShardId shard) {
    opening.remove(shard);
  }

  /// The seal that must come before a command, if any.
  Optional<PartitionCommand.Seal> before(
      PartitionCommand command, HostedPartition here, Topology topology) {
    ShardId shard = command.shard();
    if (opening.contains(shard)
        || BatchGate.batchOf(command.unwrapped()).isEmpty()
        || here.machine().store().filter(it -> !it.isSealed()).isEmpty()) {
      return Optional.empty();
    }
    refreshOnceInTerm(shard, here, topology);
    return Optional.ofNullable(
            topology.map().tree(shard.partition()).splitByParent().get(shard.number()))
        .filter(_ -> !opening.contains(shard))
        .map(split -> new PartitionCommand.Seal(shard, split.id()));
  }

  /// A seal is lost only under a new leader, whose node may have missed the split too.
  private void refreshOnceInTerm(ShardId shard, HostedPartition here, Topology topology) {
    ReplicaStatus status = here.replica().status();
    if (status.phase() == ReplicaStatus.Phase.LEADING
        && !Objects.equals(refreshedInTerm.get(shard), status.term())) {
      if (topology.map().members().size() >= MIN_NODES_FOR_A_WITNESS) {
        topology.refreshPartitions();
      }
      refreshedInTerm.put(shard, status.term());
    }
  }
}
