package depot.cluster.partition;

import depot.cluster.catalog.CatalogClient;
import depot.cluster.catalog.CatalogMap;
import depot.cluster.catalog.MapCache;
import depot.cluster.catalog.MapChange;
import depot.cluster.catalog.PartitionGrowth;
import depot.cluster.rpc.Timeouts;
import depot.geometry.Days;
import depot.plan.ShardId;
import depot.raft.Replica;
import depot.raft.ReplicaStatus.Phase;
import depot.runtime.Timing;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/// On the catalog's leader: opens the added partitions, once they are founded and refuse the months
/// that have expired in all the others. They are first exempted from the erasures so far.
///
/// An expiry that ends after this has read the others finds the new partitions planned, and goes to
/// them itself.
public record PartitionOpener(
    MapCache cache,
    CatalogClient catalog,
    Supplier<Optional<Replica>> catalogReplica,
    PartitionLeaders leaders) {
  public void openIfDue() throws IOException, InterruptedException {
    CatalogMap map = cache.map();
    if (map.plannedPartitions() == map.partitions()
        || !map.unfoundedAdditions().isEmpty()
        || catalogReplica.get().filter(it -> it.status().phase() == Phase.LEADING).isEmpty()) {
      return;
    }
    int before = Integer.MAX_VALUE;
    for (int partition = 0; partition < map.partitions() && before != Days.NONE; partition++) {
      PartitionReply latest = leaders.latestExpiry(partition, Timing.CLIENT_READ);
      requireDone(partition, latest);
      before = Math.min(before, (int) latest.drops());
    }
    for (int partition = map.partitions();
        partition < map.plannedPartitions() && before != Days.NONE;
        partition++) {
      requireDone(
          partition,
          leaders.expire(partition, Days.yearMonth(before), false, Timing.CLIENT_COMMIT));
    }
    List<Long> erasures =
        map.growth().erasures().orElse(List.of()).stream()
            .map(PartitionGrowth.ErasureCount::erasure)
            .toList();
    for (int partition = map.partitions();
        partition < map.plannedPartitions() && !erasures.isEmpty();
        partition++) {
      requireDone(
          partition,
          leaders.submitDespiteBusy(
              new RemovalCommand.Exempt(ShardId.root(partition), erasures),
              Timeouts.after(Timing.CLIENT_COMMIT)));
    }
    catalog.change(
        new MapChange.OpenPartitions(map.plannedPartitions()), Timing.Membership.BACKGROUND_COMMIT);
  }

  private static void requireDone(int partition, PartitionReply reply) throws IOException {
    if (reply.kind() != PartitionReply.Kind.DONE) {
      throw new IOException("partition %s is unavailable: %s".formatted(partition, reply.text()));
    }
  }
}
