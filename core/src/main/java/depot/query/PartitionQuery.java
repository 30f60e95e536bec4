package depot.query;

import depot.plan.Coverage;
import java.nio.ByteBuffer;
import java.util.Set;

/// A question that each partition answers by itself, and whose answers merge in any order and any
/// tree to the same result. Whoever carries surveys need not know what they ask.
public interface PartitionQuery<R> {
  /// The answer of one partition.
  ///
  /// @throws depot.index.DamagedSegmentException if what it read fails its checksum
  R answer(PartitionSnapshot holding);

  /// The answer of no partition at all.
  R nothing();

  R combine(R left, R right);

  byte[] encode();

  byte[] encodeResult(R result);

  /// Reads the rest of the buffer.
  ///
  /// @throws IllegalArgumentException if the bytes are not a result of this survey
  R decodeResult(ByteBuffer bytes);

  /// Reads the rest of the buffer.
  ///
  /// @throws IllegalArgumentException if the bytes are not a survey
  static PartitionQuery<?> decode(ByteBuffer bytes) {
    return QueryCodec.decode(bytes);
  }

  /// A survey that these partitions answer as they would this one, without what it says of others.
  /// Sent whole to every node, a list of all partitions grows with the square of the cluster.
  default PartitionQuery<R> about(Set<Integer> partitions) {
    return this;
  }

  /// Whether its result is a summary of the drops.
  default boolean summarises() {
    return false;
  }

  /// Whether it may well be put again, unchanged, to a slightly later cut.
  default boolean recurs() {
    return false;
  }

  default CoveredResult<R> none() {
    return new CoveredResult<>(Coverage.NONE, nothing());
  }

  default CoveredResult<R> run(PartitionSnapshot holding) {
    return new CoveredResult<>(Coverage.of(holding.entry()), answer(holding));
  }

  /// Merges two results.
  ///
  /// @throws IllegalArgumentException if both cover the same partition
  default CoveredResult<R> merge(CoveredResult<R> left, CoveredResult<R> right) {
    return new CoveredResult<>(
        left.coverage().disjointUnion(right.coverage()), combine(left.result(), right.result()));
  }
}
