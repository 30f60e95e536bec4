package depot.cluster.membership;

import depot.cluster.catalog.CatalogClient;
import depot.cluster.catalog.CatalogMap;
import depot.cluster.catalog.MapCache;
import depot.cluster.catalog.MapChange;
import depot.cluster.catalog.MapForks;
import depot.cluster.rpc.GroupId;
import depot.plan.ShardId;
import depot.raft.ReplicaStatus.Phase;
import depot.raft.WitnessRecord;
import depot.runtime.Timing;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Has the catalog [outrank][MapChange.Outrank] a map from entries that it has lost, and records
/// the loss of the partitions that only such a map had.
final class ForgottenMaps {
  private static final Logger log = LoggerFactory.getLogger(ForgottenMaps.class);

  private final MapCache cache;
  private final CatalogClient catalog;
  private final LocalReplicas replicas;
  private final PartitionLifecycle partitions;

  ForgottenMaps(MembershipTasks.Parts parts, PartitionLifecycle partitions) {
    this.cache = parts.cache();
    this.catalog = parts.catalog();
    this.replicas = parts.replicas();
    this.partitions = partitions;
  }

  /// Call it from one thread. It sends nothing unless there is a sign of a forgotten map.
  void round() {
    // Gossip brings the highest epoch to the leader, whose own replica is otherwise never behind.
    if (leadsCatalog() && cache.isAheadOfOwnReplica()) {
      var _ = cache.confirmPartitions();
    }
    cache.forkedAt().ifPresent(this::outrank);
    for (MapForks.Fork fork : cache.forks().pending()) {
      if (recordLostPartitions(fork.forgotten(), fork.outranking())) {
        cache.forks().dismiss(fork);
      }
    }
  }

  private boolean leadsCatalog() {
    return replicas
        .get(GroupId.CATALOG)
        .filter(replica -> replica.status().phase() == Phase.LEADING)
        .isPresent();
  }

  private void outrank(long epoch) {
    if (commit(new MapChange.Outrank(epoch))) {
      log.warn("the catalog had lost the entries behind a map of epoch {}, and replaced it", epoch);
    }
  }

  /// They were open, and so may have acknowledged batches. They are added again, empty and missing
  /// until an operator accepts that.
  private boolean recordLostPartitions(CatalogMap forgotten, CatalogMap outranking) {
    int open = forgotten.partitions();
    List<ShardId> lost =
        outranking.groupsForgottenSince(forgotten).stream()
            .filter(forgotten::isOpen)
            .flatMap(group -> forgotten.shardOf(group).stream())
            .toList();
    WitnessRecord occasion = WitnessRecord.marking(outranking.generation(), 0);
    return lost.isEmpty()
        || (lost.stream().allMatch(shard -> partitions.recordLoss(shard, occasion))
            && (open <= cache.map().plannedPartitions()
                || commit(new MapChange.PlanPartitions(open))));
  }

  private boolean commit(MapChange change) {
    return catalog.change(change, Timing.Membership.BACKGROUND_COMMIT)
        instanceof CatalogClient.Outcome.Accepted;
  }
}
