package depot.cluster.partition;

import depot.cluster.catalog.ExpectedRevision;
import depot.cluster.catalog.Topology;
import depot.cluster.partition.PartitionReply.Kind;
import depot.cluster.partition.RemovalCommand.Erase;
import depot.cluster.partition.RemovalCommand.ReadErasureScope;
import depot.plan.ShardId;
import depot.search.Deadline;
import depot.store.BatchKey;
import depot.store.ErasureScope;
import depot.store.RestoreGap;
import java.util.Optional;

/// Keeps an erasure that is sent again from the partitions that were added since it was made, which
/// have no receipt for it. Partition 0 records its [ErasureScope], since only that one is in every
/// cluster and every backup. The catalog has the latest too, in case that partition loses changes.
/// A partition is [exempted][RemovalCommand.Exempt] from those when it opens, so that its own
/// backup says so. Where an abandoned restore has [lost all that][RestoreGap#ERASURE_IDS], only an
/// erasure whose id shows it to be new takes drops.
record ScopedErasures(
    Topology topology,
    LeaderForwarder forwarder,
    RemovalWalks walks,
    String id,
    ExpectedRevision expected,
    long limit) {
  private static final PartitionReply OUT_OF_SCOPE = new PartitionReply(Kind.DONE, 0, 0, 0, "");

  PartitionReply submit(Erase erase, Deadline deadline) throws InterruptedException {
    int partition = erase.shard().partition();
    if (partition == 0) {
      return erase.dryRun() ? make(erase, deadline) : makeWithScope(erase, deadline);
    }
    BatchKey key = ErasureScope.keyOf(erase.id(), erase.polygons());
    PartitionReply first = forwarder.submit(new ReadErasureScope(ShardId.root(0), key), deadline);
    if (first.kind() != Kind.DONE && first.kind() != Kind.CONFLICT) {
      return PartitionReply.of(
          Kind.REFUSED,
          "partition 0, which knows whether this erasure was made before, is unavailable: "
              + first.text());
    }
    if (first.drops() == 0) {
      return recordedCount(erase).filter(count -> partition >= count).isPresent()
          ? OUT_OF_SCOPE
          : make(erase, deadline);
    } else if (partition < scopeIn(first).partitions()) {
      return make(erase, deadline);
    } else if (first.kind() == Kind.CONFLICT) {
      return onlyAsRepeat(erase, key, "this id was used with other polygons", deadline);
    }
    return scopeIn(first).exact()
        ? OUT_OF_SCOPE
        : onlyAsRepeat(
            erase,
            key,
            "this erasure was first made by an earlier release, or while the catalog was down",
            deadline);
  }

  private PartitionReply make(Erase erase, Deadline deadline) throws InterruptedException {
    Optional<PartitionReply> objection = objectionTo(erase, deadline);
    if (objection.isPresent()) {
      return objection.get();
    }
    return walks.erase(erase, limit, Optional.of(expected)).unlessStale();
  }

  /// A repeat or a dry run takes nothing, and so meets none.
  private Optional<PartitionReply> objectionTo(Erase erase, Deadline deadline)
      throws InterruptedException {
    String prefix = ErasureScope.newIdPrefix(topology.map().identity());
    if (erase.dryRun() || id.startsWith(prefix)) {
      return Optional.empty();
    }
    ShardId shard = erase.shard();
    PartitionReply found =
        forwarder.submit(new ReadErasureScope(shard, RestoreGap.ERASURE_IDS.key()), deadline);
    if (found.kind() == Kind.DONE && found.drops() > 0) {
      found =
          walks.erase(
              new Erase(shard, true, erase.id(), erase.polygons()), limit, Optional.empty());
    }
    if (found.kind() != Kind.DONE) {
      return Optional.of(found);
    } else if (found.drops() == 0) {
      return Optional.empty();
    }
    return Optional.of(
        PartitionReply.of(
            Kind.REJECTED,
            "an abandoned restore lost the ids of earlier erasures, so this may be one of them, and older than the drops that partition %s has there. Nothing was erased there. To erase what it has now, run 'depot erase' without --id, or give a new id that begins with '%s'"
                .formatted(shard, prefix)));
  }

  private static ErasureScope scopeIn(PartitionReply reply) {
    return ErasureScope.decode((int) reply.drops());
  }

  private Optional<Integer> recordedCount(Erase erase) {
    return topology.map().growth().partitionsAt(hashOf(erase));
  }

  private static long hashOf(Erase erase) {
    return ErasureScope.hashOf(ErasureScope.keyOf(erase.id(), erase.polygons()));
  }

  /// The catalog hears last: an erasure that is refused has no scope yet.
  private PartitionReply makeWithScope(Erase erase, Deadline deadline) throws InterruptedException {
    boolean exact = topology.confirmPartitions();
    var scope = new ErasureScope(recordedCount(erase).orElse(topology.map().partitions()), exact);
    PartitionReply reply =
        make(new Erase(erase.shard(), false, erase.id(), erase.polygons(), scope), deadline);
    if (exact && reply.kind() == Kind.DONE) {
      var _ = topology.recordErasure(hashOf(erase));
    }
    return reply;
  }

  /// For a partition that the erasure may have missed, or that may be younger.
  private PartitionReply onlyAsRepeat(Erase erase, BatchKey key, String doubt, Deadline deadline)
      throws InterruptedException {
    PartitionReply own = forwarder.submit(new ReadErasureScope(erase.shard(), key), deadline);
    if (own.kind() != Kind.DONE && own.kind() != Kind.CONFLICT) {
      return own;
    }
    return own.drops() > 0
        ? walks.erase(erase, limit, Optional.empty())
        : PartitionReply.of(
            Kind.REJECTED,
            "%s, and partition %s may have been added since. Nothing was erased there; to erase what it has now, use a new id"
                .formatted(doubt, erase.shard()));
  }
}
