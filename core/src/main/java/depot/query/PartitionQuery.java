package depot.query;

import depot.plan.Coverage;
import depot.plan.ShardId;
import java.nio.ByteBuffer;
import java.util.Set;

/// A query that each partition answers by itself, and whose answers merge in any order and any tree
/// to the same result. The transport need not know what a query asks.
public interface PartitionQuery<R> {
  /// The answer of one partition.
  ///
  /// @throws depot.index.DamagedSegmentException if what it read fails its checksum
  R answer(PartitionSnapshot snapshot);

  /// The answer of no partition at all.
  R emptyResult();

  R combine(R left, R right);

  QueryType type();

  /// The least format level at which every node of a cluster can read it.
  default int formatLevel() {
    return type().formatLevel();
  }

  /// The header of its [#type()], and then its own fields.
  byte[] encode();

  byte[] encodeResult(R result);

  /// Reads the rest of the buffer.
  ///
  /// @throws IllegalArgumentException if the bytes are not a result of this query
  R decodeResult(ByteBuffer bytes);

  /// Reads the rest of the buffer.
  ///
  /// @throws IllegalArgumentException if the bytes are not a query
  static PartitionQuery<?> decode(ByteBuffer bytes) {
    return QueryType.decode(bytes);
  }

  /// A query that these shards answer as they would this one, without what it says of others. Sent
  /// whole to every node, a list of all shards grows with the square of the cluster.
  default PartitionQuery<R> restrictedTo(Set<ShardId> shards) {
    return this;
  }

  /// About the most heap that one result takes while it arrives, as a message and decoded; 0 if it
  /// is always under a megabyte.
  default long maxResultBytes() {
    return 0;
  }

  /// Whether its result is a net or a bitmap.
  default boolean returnsSummary() {
    return false;
  }

  /// Whether it builds a summary from nothing. That takes long, and a plan's other queries do not
  /// wait for it.
  default boolean isBulk() {
    return false;
  }

  /// Whether it is likely to be repeated on a slightly later cut, so that its result is worth
  /// caching.
  default boolean mayRepeat() {
    return false;
  }

  default CoveredResult<R> emptyCoveredResult() {
    return new CoveredResult<>(Coverage.NONE, emptyResult());
  }

  default CoveredResult<R> run(PartitionSnapshot snapshot) {
    return new CoveredResult<>(Coverage.of(snapshot.entry()), answer(snapshot));
  }

  /// Merges two results.
  ///
  /// @throws IllegalArgumentException if both cover the same partition
  default CoveredResult<R> merge(CoveredResult<R> left, CoveredResult<R> right) {
    return new CoveredResult<>(
        left.coverage().disjointUnion(right.coverage()), combine(left.result(), right.result()));
  }
}
