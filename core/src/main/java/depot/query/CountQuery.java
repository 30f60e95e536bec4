package depot.query;

import depot.geometry.Space;
import depot.plan.Coverage;
import depot.plan.ShardId;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/// Asks each partition for its count of drops. Inside a [FilteredQuery], those that pass.
@SuppressWarnings("ByteBufferBackingArray") // Every buffer whose array is taken was allocated here.
public record CountQuery(Space space) implements PartitionQuery<Coverage> {
  @Override
  public Coverage answer(PartitionSnapshot snapshot) {
    return Coverage.of(snapshot.entry());
  }

  @Override
  public Coverage emptyResult() {
    return Coverage.NONE;
  }

  /// A large partition may be answered in parts. The left one may be cached from another version,
  /// so the version and the digest are those of the right.
  @Override
  public Coverage combine(Coverage left, Coverage right) {
    Map<ShardId, Coverage.Entry> sums =
        Stream.concat(left.entries().stream(), right.entries().stream())
            .collect(
                Collectors.toMap(
                    Coverage.Entry::shard,
                    entry -> entry,
                    (a, b) -> b.withDrops(a.drops() + b.drops())));
    return new Coverage(sums.values().stream().toList());
  }

  /// It is part of every attempt to publish a plan of an area.
  @Override
  public boolean mayRepeat() {
    return true;
  }

  @Override
  public QueryType type() {
    return QueryType.COUNT;
  }

  /// It has no fields.
  @Override
  public byte[] encode() {
    return type().header(space, 0).array();
  }

  /// `entry*`
  @Override
  public byte[] encodeResult(Coverage result) {
    return QueryFields.encodeCoverage(result);
  }

  @Override
  public Coverage decodeResult(ByteBuffer bytes) {
    return QueryFields.decodeCoverage(bytes);
  }
}
