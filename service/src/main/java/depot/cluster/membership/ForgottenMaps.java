package depot.cluster.membership;

import depot.cluster.catalog.CatalogClient;
import depot.cluster.catalog.CatalogMap;
import depot.cluster.catalog.MapCache;
import depot.cluster.catalog.MapChange;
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

  /// The latest map whose partitions are all either in a later one, or recorded as lost.
  private CatalogMap accountedFor;

  ForgottenMaps(MembershipTasks.Parts parts, PartitionLifecycle partitions) {
    this.cache = parts.cache();
    this.catalog = parts.catalog();
    this.replicas = parts.replicas();
    this.partitions = partitions;
    this.accountedFor = cache.firstMap();
  }

  /// Call it from one thread. It sends nothing unless there is a sign of a forgotten map.
  void round() {
    // Gossip brings the highest epoch to the leader, whose own replica is otherwise never behind.
    if (leadsCatalog() && cache.isAheadOfOwnReplica()) {
      var _ = cache.confirmPartitions();
    }
    cache.forkedAt().ifPresent(this::outrank);
    CatalogMap map = cache.map();
    if (recordLostPartitions(map)) {
      accountedFor = map;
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
  private boolean recordLostPartitions(CatalogMap map) {
    int open = accountedFor.partitions();
    List<ShardId> lost =
        map.groupsForgottenSince(accountedFor).stream()
            .filter(accountedFor::isOpen)
            .flatMap(group -> accountedFor.shardOf(group).stream())
            .toList();
    WitnessRecord occasion = WitnessRecord.marking(map.generation(), 0);
    return lost.isEmpty()
        || (lost.stream().allMatch(shard -> partitions.recordLoss(shard, occasion))
            && (open <= map.plannedPartitions() || commit(new MapChange.PlanPartitions(open))));
  }

  private boolean commit(MapChange change) {
    return catalog.change(change, Timing.Membership.BACKGROUND_COMMIT)
        instanceof CatalogClient.Outcome.Accepted;
  }
}
