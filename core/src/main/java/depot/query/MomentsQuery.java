package depot.query;

import depot.coreset.MomentExtractor;
import depot.geometry.Space;
import depot.spatial.CellMoments;
import java.nio.ByteBuffer;
import java.util.Arrays;

/// Asks for the cells of a [SplitBoxesQuery], with their moments. The order of merging changes
/// those only by rounding, which a proof allows for.
@SuppressWarnings("ByteBufferBackingArray") // Every buffer whose array is taken was allocated here.
public record MomentsQuery(SplitBoxesQuery cells) implements PartitionQuery<CellMoments> {
  private static final int MOMENT_BYTES = CellMoments.STRIDE * Double.BYTES;

  @Override
  public CellMoments answer(PartitionSnapshot snapshot) {
    return snapshot.segments().stream()
        .map(segment -> MomentExtractor.of(cells.corners().coordinates(), cells::level, segment))
        .reduce(emptyResult(), this::combine);
  }

  @Override
  public CellMoments emptyResult() {
    return new CellMoments(cells.emptyResult(), new double[0]);
  }

  @Override
  public CellMoments combine(CellMoments left, CellMoments right) {
    return MomentExtractor.merge(left, right, cells::level);
  }

  @Override
  public long maxResultBytes() {
    return cells.maxResultBytes() + 2 * cells.maxCells() * MOMENT_BYTES;
  }

  @Override
  public boolean returnsSummary() {
    return true;
  }

  @Override
  public boolean isBulk() {
    return true;
  }

  @Override
  public QueryType type() {
    return QueryType.MOMENTS;
  }

  /// The fields of the [SplitBoxesQuery].
  @Override
  public byte[] encode() {
    return cells.encodeAs(type());
  }

  static MomentsQuery decode(ByteBuffer bytes, Space space) {
    return new MomentsQuery(SplitBoxesQuery.decode(bytes, space));
  }

  /// `(mean:16 variance:16)*`, and then the cells as a [BoxQuery] has them
  @Override
  public byte[] encodeResult(CellMoments result) {
    byte[] boxes = cells.encodeResult(result.boxes());
    ByteBuffer bytes = QueryFields.allocate(result.size() * MOMENT_BYTES + boxes.length);
    bytes.asDoubleBuffer().put(result.moments());
    return bytes.put(result.size() * MOMENT_BYTES, boxes).array();
  }

  @Override
  public CellMoments decodeResult(ByteBuffer source) {
    return QueryFields.read(
        source,
        bytes -> {
          int size = bytes.remaining() / (MOMENT_BYTES + BoxQuery.CELL_BYTES);
          var moments = new double[size * CellMoments.STRIDE];
          bytes.asDoubleBuffer().get(moments);
          var found =
              new CellMoments(cells.decodeResult(bytes.position(size * MOMENT_BYTES)), moments);
          QueryFields.require(
              found.size() == size
                  && Arrays.stream(moments).allMatch(it -> it >= 0 && Double.isFinite(it)),
              "impossible moments for %s of %s cells",
              size,
              found.size());
          return found;
        });
  }
}
