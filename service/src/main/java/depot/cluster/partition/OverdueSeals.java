package depot.cluster.partition;

import depot.cluster.catalog.ClusterMap;
import depot.plan.ShardId;
import depot.shard.ShardTree;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/// A leader that finds its shard unsealed, with open children, may have lost the seal. It would
/// then save again a batch that a child has, so it seals before it takes any. Only the leader that
/// has just seen the children open knows better, and goes on while they get ready.
final class OverdueSeals {
  private final Set<ShardId> opening = ConcurrentHashMap.newKeySet();

  /// Call it while the map does not show the children open, and [#end] once that attempt is over.
  void beginOpening(ShardId shard) {
    opening.add(shard);
  }

  void end(ShardId shard) {
    opening.remove(shard);
  }

  /// The seal that must come before a command, if any.
  Optional<PartitionCommand.Seal> before(
      PartitionCommand command, HostedPartition here, ClusterMap map) {
    ShardId shard = command.shard();
    ShardTree.Split split = map.tree(shard.partition()).splitByParent().get(shard.number());
    return split == null
            || opening.contains(shard)
            || BatchGate.batchOf(command.unwrapped()).isEmpty()
            || here.machine().store().filter(it -> !it.isSealed()).isEmpty()
        ? Optional.empty()
        : Optional.of(new PartitionCommand.Seal(shard, split.id()));
  }
}
