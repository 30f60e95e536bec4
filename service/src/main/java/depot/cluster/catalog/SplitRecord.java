package depot.cluster.catalog;

import depot.plan.ShardId;

/// The catalog's record that a shard has two children. They are placed and founded unseen, and are
/// *open* from the entry that records the second founding. It never changes.
///
/// @param id see [depot.shard.ShardTree.Split]
/// @param bytes the shard's size at the time, for placement; 0 if it is not known
/// @param childBytes likewise, the size to which each child is expected to grow
/// @param epoch when it was made
public record SplitRecord(
    int partition, int shard, long id, long bytes, long childBytes, long epoch) {
  public ShardId parent() {
    return new ShardId(partition, shard);
  }
}
