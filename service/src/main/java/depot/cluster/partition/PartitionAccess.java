package depot.cluster.partition;

import depot.plan.Coverage;
import depot.plan.ShardId;
import depot.query.CoveredResult;
import depot.query.PartitionQuery;
import depot.query.PartitionSnapshot;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Function;

/// What a plan needs of the shards. Calls block; interrupt one to abandon it.
public interface PartitionAccess {
  /// The shard's version, confirmed through its log or by [two replicas][QuorumPins], so it
  /// includes every batch acknowledged before this call. Every replica then keeps that version
  /// readable for as long as it is in use, and for a while after. The coverage has that one entry,
  /// and the open loads that it holds a part of.
  ///
  /// Works from any node, though best on a replica: it finds the leader and outlasts a change of
  /// leader. Empty if none answered in time.
  Optional<Coverage> pin(ShardId shard, Duration timeout);

  /// The same, with the shard's seal and lineage at that version.
  default Optional<CoveredResult<ShardStates>> pinWithState(ShardId shard, Duration timeout) {
    return pin(shard, timeout).map(pinned -> new CoveredResult<>(pinned, ShardStates.NONE));
  }

  /// The seal and the lineage that this node's own replica has now.
  default ShardStates localState(ShardId shard) {
    return ShardStates.NONE;
  }

  /// Whether this node's own replica has a leader, which answers calls as most replicas do. A pin
  /// then only waits for their disks. This makes no call and writes nothing.
  default boolean isLed(ShardId shard) {
    return false;
  }

  /// Runs a reader over this node's own replica at exactly a version. The snapshot is valid only
  /// until the reader returns.
  ///
  /// Empty if this node cannot serve the version, and then another replica may: it holds none, is
  /// still behind after a short wait, has compacted the version away, or found its copy damaged, in
  /// which case a repair has begun.
  <R> Optional<R> read(ShardId shard, long version, Function<PartitionSnapshot, R> reader);

  /// The same for a query, which runs its yield point while it waits for a removal to be applied.
  /// Empty also if that cancels it.
  default <R> Optional<R> read(
      ShardId shard, long version, Runnable yieldPoint, Function<PartitionSnapshot, R> reader) {
    return read(shard, version, reader);
  }

  /// Finds those of a shard's marks from which its history does not descend. The coverage is what
  /// this node's replica now holds. It leaves no pin, unless that replica is behind a mark.
  ///
  /// Empty if this node cannot tell, and then another replica may.
  ///
  /// @param pinned a version that the replica must have. Without one, it must be the leader
  default Optional<CoveredResult<Marks>> compare(
      ShardId shard, Optional<Marks.Mark> pinned, Marks marks, Duration timeout) {
    return Optional.empty();
  }

  /// Says that a plan is at work on this node, so that merges yield to it.
  ///
  /// @param asked whether it answers a question. Repairs yield only to those
  default void notePlan(boolean asked) {}

  /// A snapshot's answer, if this node keeps a summary that spares it most of the reading.
  default <R> Optional<R> answerFromSummary(PartitionQuery<R> query, PartitionSnapshot snapshot) {
    return Optional.empty();
  }

  /// Whether a replica here has a leader, in a group of several. Replication has its own port, so
  /// this shows that other nodes are up even if none can be called.
  default boolean hearsPeers() {
    return false;
  }

  /// After a read has failed: whether this node's replica is past the version, rather than behind
  /// or damaged.
  default boolean hasCompacted(ShardId shard, long version) {
    return false;
  }
}
