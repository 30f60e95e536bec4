package depot.cluster.backup;

import depot.cluster.partition.Marks;
import depot.plan.Coverage;
import depot.plan.ShardId;
import depot.shard.ShardState;
import depot.shard.ShardTree;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;

/// Stores one partition, from the root down. A replica sends its present version, so it is the
/// order that makes the images a cut:
///
/// - A shard that is stored unsealed had no batch in its children then, and they are left out.
/// - A sealed one is stored with both children, even if it has split since the backup began.
/// - The children are read after it. So they have every erasure that shard 0 has finished, and
///   every batch of a load that it holds for complete.
///
/// @param pinned the partition's cut as the backup began, from which the images descend
/// @param earlier the shards whose files may be shared
record PartitionUpload(
    BackupSources cluster, Claim claim, Coverage pinned, Map<Integer, StoredPartition> earlier) {
  StoredPartition run() throws IOException, InterruptedException {
    return upload(ShardId.root(pinned.partitions().first()), ShardState.NO_ANCESTORS);
  }

  /// @param lineage that of its ancestors' images
  private StoredPartition upload(ShardId shard, long lineage)
      throws IOException, InterruptedException {
    Marks.Mark mark = pinned.entryOf(shard).map(Marks.Mark::of).orElse(new Marks.Mark(shard, 0, 0));
    StoredPartition image =
        cluster.transfers().upload(claim, mark, Optional.ofNullable(earlier.get(shard.number())));
    if (image.lineage().orElse(lineage) != lineage) {
      throw new IOException(
          "an ancestor of partition %s has lost changes; see 'depot status'".formatted(shard));
    } else if (image.split().isEmpty()) {
      return image;
    }
    ShardState.Seal seal = image.split().get().seal();
    if (!isOpen(shard, seal) && !(cluster.topology().confirmPartitions() && isOpen(shard, seal))) {
      throw new IOException(
          "the catalog does not list the children of partition %s; see 'depot status'"
              .formatted(shard));
    }
    var children = new ConcurrentSkipListMap<ShardId, StoredPartition>();
    InParallel.forEach(
        shard.children(), child -> children.put(child, upload(child, seal.extend(lineage))));
    return image.withChildren(List.copyOf(children.values()));
  }

  private boolean isOpen(ShardId parent, ShardState.Seal seal) {
    ShardTree tree = cluster.topology().map().tree(parent.partition());
    return new ShardTree.Split(seal.split()).equals(tree.splitByParent().get(parent.number()));
  }
}
