package depot.client;

import depot.shard.ShardTree;
import java.net.URI;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/// What acknowledgments have shown of each partition's shards and their leaders. It is only a hint:
/// any node takes any batch, and its answer puts a wrong hint right.
final class ShardRoutes {
  private static final int MIN_BATCHES_IN_FLIGHT = 8;
  private static final int FIRST_BATCHES_IN_FLIGHT = 32;
  private static final int MAX_BATCHES_IN_FLIGHT = 192;

  private record Key(int partition, int shard) {}

  private static final class Shard {
    /// Of its own, so that a shard without a leader keeps no other's batches waiting.
    final BatchWindow window =
        new BatchWindow(
            new DelayLimit(MIN_BATCHES_IN_FLIGHT, FIRST_BATCHES_IN_FLIGHT, MAX_BATCHES_IN_FLIGHT));

    volatile Optional<URI> leader = Optional.empty();
    volatile boolean sealed;
  }

  private final Map<Key, Shard> shards = new ConcurrentHashMap<>();

  BatchWindow windowOf(int partition, long idHash) {
    return leaf(partition, idHash).window;
  }

  Optional<URI> leaderOf(int partition, long idHash) {
    return leaf(partition, idHash).leader;
  }

  /// @param replayed whether it was saved earlier, and so perhaps by a shard that is sealed now
  void note(BatchAcknowledgment saved, boolean replayed, Optional<URI> leader) {
    Shard taker = shard(saved.partition(), saved.shard());
    if (leader.isPresent()) {
      taker.leader = leader;
    }
    if (!replayed) {
      taker.sealed = false;
    }
    for (int number = saved.shard(); number != ShardTree.ROOT; ) {
      number = ShardTree.parentOf(number);
      shard(saved.partition(), number).sealed = true;
    }
  }

  private Shard leaf(int partition, long idHash) {
    for (int number = ShardTree.ROOT; ; number = ShardTree.childOnPath(number, idHash)) {
      Shard shard = shard(partition, number);
      if (!shard.sealed) {
        return shard;
      }
    }
  }

  private Shard shard(int partition, int number) {
    return shards.computeIfAbsent(new Key(partition, number), _ -> new Shard());
  }
}
