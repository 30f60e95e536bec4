package depot.cluster.partition;

import depot.cluster.catalog.PartitionGrowth;
import depot.cluster.catalog.Topology;
import depot.cluster.partition.PartitionCommand.Erase;
import depot.cluster.partition.PartitionCommand.ReadErasureScope;
import depot.cluster.partition.PartitionCommand.Recorded;
import depot.cluster.partition.PartitionReply.Kind;
import depot.search.Deadline;
import depot.store.BatchKey;
import depot.store.ErasureScope;

/// Keeps an erasure that is sent again from the partitions that were added since it was made, which
/// have no receipt for it. Partition 0 records its [ErasureScope], since only that one is in every
/// cluster and every backup.
record ScopedErasures(Topology topology, LeaderForwarder forwarder) {
  private static final PartitionReply OUT_OF_SCOPE = new PartitionReply(Kind.DONE, 0, 0, 0, "");

  PartitionReply submit(Erase erase, Deadline deadline) throws InterruptedException {
    int partition = erase.partition();
    if (partition == 0) {
      return forwarder.submit(new Recorded(erase.dryRun() ? erase : withScope(erase)), deadline);
    }
    BatchKey key = ErasureScope.keyOf(erase.id(), erase.polygons());
    PartitionReply first = forwarder.submit(new ReadErasureScope(0, key), deadline);
    if (first.kind() != Kind.DONE) {
      return PartitionReply.of(
          Kind.REFUSED,
          "partition 0, which knows whether this erasure was made before, is unavailable: "
              + first.text());
    }
    if (first.drops() > 0) {
      ErasureScope scope = ErasureScope.decode((int) first.drops());
      if (scope.exact() && partition >= scope.partitions()) {
        return OUT_OF_SCOPE;
      } else if (partition
          >= (scope.equals(ErasureScope.UNKNOWN) ? foundingPartitions() : scope.partitions())) {
        return onlyAsRepeat(erase, key, deadline);
      }
    }
    return forwarder.submit(new Recorded(erase), deadline);
  }

  private Erase withScope(Erase erase) {
    boolean exact = topology.confirmPartitions();
    return new Erase(
        0,
        false,
        erase.id(),
        erase.polygons(),
        new ErasureScope(topology.map().partitions(), exact));
  }

  private int foundingPartitions() {
    PartitionGrowth growth = topology.map().growth();
    return growth.earlier().isEmpty() ? growth.open() : growth.earlier().getFirst().partitions();
  }

  /// For a partition that the erasure may have missed, or that may be younger.
  private PartitionReply onlyAsRepeat(Erase erase, BatchKey key, Deadline deadline)
      throws InterruptedException {
    PartitionReply own = forwarder.submit(new ReadErasureScope(erase.partition(), key), deadline);
    if (own.kind() != Kind.DONE) {
      return own;
    }
    return own.drops() > 0
        ? forwarder.submit(new Recorded(erase), deadline)
        : PartitionReply.of(
            Kind.REJECTED,
            "this erasure was first made by an earlier release, or while the catalog was down, so partition %s may have been added since. Nothing was erased there; to erase what it has now, use a new id"
                .formatted(erase.partition()));
  }
}
