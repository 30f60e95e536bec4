package depot.cluster.partition;

import depot.plan.ShardId;

/// How far a purge reaches in one shard.
///
/// @param partition the shard's [code][ShardId#code]. A client has only those of shards 0
/// @param removal the version of its latest removal; 1 if it has had none
/// @param logIndex no later entry of its log holds a drop that was removed by then
public record PurgePoint(int partition, long removal, long logIndex) {
  public ShardId shard() {
    return ShardId.ofCode(partition);
  }
}
