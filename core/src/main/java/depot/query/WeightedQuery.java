package depot.query;

import depot.geometry.Space;
import depot.index.Segment;
import depot.plan.Coverage;
import depot.search.Deadline;
import java.nio.ByteBuffer;
import java.util.Optional;

/// Asks whether any drops were given weights. Their sums cannot tell: drops of 0.5 and 1.5 at one
/// place are stored as two drops of weight 2. Merges and removals keep a segment's room for
/// weights, so the answer may stay true after all such drops have gone.
@SuppressWarnings("ByteBufferBackingArray") // Every buffer whose array is taken was allocated here.
public record WeightedQuery(Space space) implements PartitionQuery<Boolean> {
  @Override
  public Boolean answer(PartitionSnapshot snapshot) {
    return snapshot.segments().stream().anyMatch(Segment::hasWeights);
  }

  @Override
  public Boolean emptyResult() {
    return false;
  }

  @Override
  public Boolean combine(Boolean left, Boolean right) {
    return left || right;
  }

  @Override
  public QueryType type() {
    return QueryType.WEIGHTED;
  }

  /// It has no fields.
  @Override
  public byte[] encode() {
    return type().header(space, 0).array();
  }

  /// `weighted:1`
  @Override
  public byte[] encodeResult(Boolean result) {
    return new byte[] {(byte) (result ? 1 : 0)};
  }

  @Override
  public Boolean decodeResult(ByteBuffer source) {
    return QueryFields.read(
        source,
        bytes -> {
          byte flag = bytes.get();
          QueryFields.require(flag == 0 || flag == 1, "a flag of %s, not 0 or %s", flag, 1);
          return flag == 1;
        });
  }

  /// Empty if it takes the answer of a partition that gave none.
  public Optional<Boolean> askOf(DropSource drops, Coverage cut, Deadline deadline) {
    CoveredResult<Boolean> found = drops.ask(cut, this, deadline);
    return found.result() || cut.firstNotIn(found.coverage()).isEmpty()
        ? Optional.of(found.result())
        : Optional.empty();
  }
}
