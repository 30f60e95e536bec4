package depot.plan;

/// A load (one file's rows) that a partition of a cluster has begun and not finished.
///
/// @param partition the partition's number. Between a pin and its plan, each shard lists its own
///   share of a load, and has its [code][ShardId#code] here
/// @param id the load's id
/// @param rows how many it has when it is complete
/// @param savedRows how many are saved so far
public record OpenLoad(int partition, String id, long rows, long savedRows) {
  /// The shard whose share this is; shard 0 for a whole load.
  public ShardId holder() {
    return ShardId.ofCode(partition);
  }

  /// The same, as the share of a shard.
  public OpenLoad heldBy(ShardId shard) {
    return new OpenLoad(shard.code(), id, rows, savedRows);
  }
}
