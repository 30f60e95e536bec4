package depot.cluster.partition;

import depot.cluster.partition.ShardWalk.StoppedException;
import depot.load.Load;
import depot.plan.ShardId;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/// The loads that this node's batches carry to the shards below shard 0.
///
/// A load is read from shard 0 only once the shard's ancestors are known to be sealed. A fence that
/// the reading lacks therefore finds them sealed too, and comes to that shard itself. So an old
/// reading is safe, but only for the shard that it was made for.
final class LoadGrants {
  /// Bounds the memory, and how long a hash stays in it.
  private static final Duration LIFETIME = Duration.ofSeconds(5);

  private record Key(ShardId shard, String load) {}

  private record Reading(Load load, long atNanos) {}

  private final Map<Key, Reading> readings = new ConcurrentHashMap<>();

  /// @param shard whose ancestors are known to be sealed
  Load forBatch(ShardId shard, String id, LoadWalks loads)
      throws StoppedException, InterruptedException {
    long now = System.nanoTime();
    var key = new Key(shard, id);
    Reading known = readings.get(key);
    if (known != null && now - known.atNanos() < LIFETIME.toNanos()) {
      return known.load();
    }
    readings.values().removeIf(it -> now - it.atNanos() >= LIFETIME.toNanos());
    Load load = loads.require(id).withoutFingerprints();
    readings.put(key, new Reading(load, now));
    return load;
  }

  /// After a refusal, since the load may have been resumed, or its retraction fenced.
  void forget(int partition, String id) {
    readings.keySet().removeIf(it -> it.shard().partition() == partition && it.load().equals(id));
  }
}
