package depot.cluster.catalog;

import depot.cluster.rpc.GroupId;
import depot.geometry.Space;
import depot.plan.ShardId;
import depot.shard.ShardTree;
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

  /// A partition's open splits. It may have more by now: see [Topology#confirmPartitions].
  default ShardTree tree(int partition) {
    return ShardTree.UNSPLIT;
  }

  /// A partition's open shards in order, and so each before its children.
  default List<ShardId> shards(int partition) {
    return tree(partition).shards().stream().map(it -> new ShardId(partition, it)).toList();
  }

  /// How many splits are open, in all partitions. It falls only if the catalog loses changes.
  default int openSplits() {
    return IntStream.range(0, partitions()).map(it -> tree(it).splitByParent().size()).sum();
  }

  /// Those of all open partitions.
  default List<ShardId> openShards() {
    return IntStream.range(0, partitions()).mapToObj(this::shards).flatMap(List::stream).toList();
  }

  /// Also those that are being added, as partitions or by splits.
  default List<ShardId> plannedShards() {
    return IntStream.range(0, plannedPartitions())
        .mapToObj(this::shards)
        .flatMap(List::stream)
        .toList();
  }

  default GroupId groupOf(ShardId shard) {
    return GroupId.of(shard.code());
  }

  /// Empty for the catalog's group.
  default Optional<ShardId> shardOf(GroupId group) {
    return group.isCatalog() ? Optional.empty() : Optional.of(ShardId.ofCode(group.number()));
  }

  /// Whether the group is the catalog's, or that of an open shard of an open partition.
  default boolean isOpen(GroupId group) {
    return shardOf(group)
        .map(it -> it.partition() < partitions() && tree(it.partition()).has(it.number()))
        .orElse(true);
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
