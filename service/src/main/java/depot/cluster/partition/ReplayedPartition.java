package depot.cluster.partition;

import depot.geometry.Space;
import depot.plan.ShardId;
import depot.raft.Replica;
import depot.store.PartitionStore;
import depot.store.StoreSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.time.InstantSource;

/// What a replica that waits to start has at the end of its log: see [Replica#replayInto].
public record ReplayedPartition(long lastIndex, PartitionStore.Statistics contents) {
  public static ReplayedPartition read(
      ShardId shard, Replica replica, Space space, Path scratch, InstantSource clock)
      throws IOException {
    try (var machine =
        new PartitionStateMachine(shard, space, scratch, StoreSettings.DEFAULT, clock, _ -> {})) {
      long lastIndex = replica.replayInto(machine);
      return new ReplayedPartition(lastIndex, machine.store().orElseThrow().statistics());
    }
  }
}
