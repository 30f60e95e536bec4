package depot.cluster.catalog;

import depot.cluster.rpc.GroupId;
import depot.geometry.Space;
import depot.plan.ShardId;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.IntStream;

/// The cluster's nodes and the placement of its replicas, at one epoch. Immutable. A node's copy
/// may be behind the catalog's, so use it for routing only. Only the space never changes.
public interface ClusterMap {
  /// Drawn at random when the cluster was founded.
  default String identity() {
    return new UUID(0, 0).toString();
  }

  /// Rises with every change.
  long epoch();

  /// The highest [format level][FormatLevels] that may be written. It never falls, so a copy that
  /// is behind errs on the safe side.
  int formatLevel();

  Space space();

  /// Partitions are numbered from 0 up to this, exclusive. It may have risen: see
  /// [Topology#confirmPartitions].
  int partitions();

  default PartitionGrowth growth() {
    return new PartitionGrowth(partitions(), partitions(), List.of());
  }

  /// Also counts the partitions that are being added.
  default int plannedPartitions() {
    return growth().planned();
  }

  /// The number of machines on which something must be before it counts as saved: 2, or 1 in a
  /// cluster whose operator gave up that promise.
  int copiesToSave();

  /// The copies that are promised: three where two make a majority, and otherwise one.
  default int copiesToKeep() {
    return 2 * copiesToSave() - 1;
  }

  /// The nodes, in order of id. Some may be down.
  List<Member> members();

  /// The nodes that were removed or declared lost.
  default List<Member> formerMembers() {
    return List.of();
  }

  /// The nodes with a role that are neither draining nor known to be away, in order of id.
  List<Member> membersWith(NodeRole role);

  Optional<Member> member(String id);

  /// Whether the operator has drained or removed a node, or declared it lost.
  boolean isLeaving(String id);

  /// A partition's shards, the root first.
  default List<ShardId> shards(int partition) {
    return List.of(ShardId.only(partition));
  }

  /// The shards of all partitions, also of those that are being added.
  default List<ShardId> plannedShards() {
    return IntStream.range(0, plannedPartitions())
        .mapToObj(this::shards)
        .flatMap(List::stream)
        .toList();
  }

  default GroupId groupOf(ShardId shard) {
    return GroupId.of(shard.asPartition());
  }

  /// Empty for the catalog's group.
  default Optional<ShardId> shardOf(GroupId group) {
    return group.isCatalog() ? Optional.empty() : Optional.of(ShardId.only(group.number()));
  }

  /// Whether the group is the catalog's, or that of a shard of an open partition.
  default boolean isOpen(GroupId group) {
    return shardOf(group).map(shard -> shard.partition() < partitions()).orElse(true);
  }

  /// The nodes that hold a group, its preferred leader first. Empty until the cluster has formed;
  /// one more than usual while a replica moves.
  List<Member> replicas(GroupId group);

  default List<Member> replicasOf(ShardId shard) {
    return replicas(groupOf(shard));
  }

  default BackupStoreMark backupStore() {
    return BackupStoreMark.NONE;
  }
}
