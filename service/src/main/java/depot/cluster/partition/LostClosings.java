package depot.cluster.partition;

import depot.cluster.partition.ShardWalk.StoppedException;
import depot.load.Load;
import depot.plan.ShardId;
import depot.raft.ReplicaStatus.Phase;
import depot.runtime.Timing;
import depot.store.PartitionStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/// Finds the sealed shards 0 that have lost a load's closing. That made no version, so no mark of
/// the catalog shows it. But the other shards were fenced, and a share only ever follows shard 0.
public final class LostClosings {
  private final Map<ShardId, HostedPartition> hosted;
  private final PartitionWalks walks;

  /// @param hosted a live view, safe for threads
  LostClosings(Map<ShardId, HostedPartition> hosted, PartitionWalks walks) {
    this.hosted = hosted;
    this.walks = walks;
  }

  /// Among those that this node leads. One whose shards do not all answer is passed over.
  public List<ShardId> find() throws InterruptedException {
    var found = new ArrayList<ShardId>();
    for (Map.Entry<ShardId, HostedPartition> entry : Map.copyOf(hosted).entrySet()) {
      ShardId shard = entry.getKey();
      Optional<PartitionStore> store =
          entry.getValue().machine().store().filter(it -> shard.isRoot() && it.isSealed());
      if (store.isEmpty() || entry.getValue().replica().status().phase() != Phase.LEADING) {
        continue;
      }
      List<Load> open = store.get().unsettledLoads().stream().filter(Load::isOpen).toList();
      if (!open.isEmpty() && open.stream().noneMatch(load -> load.manifest().restore())) {
        var loads = new LoadWalks(walks.begin(Timing.CLIENT_COMMIT), shard);
        try {
          if (anyWasClosed(loads, open)) {
            found.add(shard);
          }
        } catch (StoppedException _) {
          // The next round asks again.
        }
      }
    }
    return found;
  }

  /// Shard 0 is read after the shares, so it has whatever they were told. A share that holds every
  /// row is complete by itself.
  private static boolean anyWasClosed(LoadWalks loads, List<Load> open)
      throws StoppedException, InterruptedException {
    for (Load load : open) {
      for (Load share : loads.shares(load.id()).getOrDefault(load.id(), List.of())) {
        if (share.state() == Load.State.COMPLETE
            && !share.hasAllRows()
            && share.reopenings() >= load.reopenings()
            && loads.inRoot(load.id()).stream()
                .anyMatch(now -> now.isOpen() && now.reopenings() <= share.reopenings())) {
          return true;
        }
      }
    }
    return false;
  }
}
