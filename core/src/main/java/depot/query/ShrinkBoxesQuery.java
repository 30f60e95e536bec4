package depot.query;

import depot.coreset.BoxShrinker;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.index.Segment;
import depot.spatial.CellBoxes;
import java.nio.ByteBuffer;
import java.util.Arrays;

/// Asks for a small part of each of some boxes that holds a wanted weight. See [BoxShrinker].
///
/// @param wanted for each box, in thousandths
@SuppressWarnings("ArrayRecordComponent")
public record ShrinkBoxesQuery(Points corners, long[] wanted) implements BoxQuery {
  public ShrinkBoxesQuery {
    BoxQuery.requireBoxes(corners, wanted.length);
    if (Arrays.stream(wanted).anyMatch(weight -> weight <= 0)) {
      throw new IllegalArgumentException("a box must keep a positive weight");
    }
  }

  @Override
  public CellBoxes answer(Segment segment) {
    return BoxShrinker.shrink(corners.coordinates(), wanted, segment);
  }

  @Override
  public CellBoxes combine(CellBoxes left, CellBoxes right) {
    return BoxShrinker.merge(left, right);
  }

  @Override
  public Part<CellBoxes> partFor(CellBoxes extent) {
    int[] boxes = extent.touchedAmong(corners.coordinates());
    long[] own = Arrays.stream(boxes).mapToLong(box -> wanted[box]).toArray();
    return new ShrinkBoxesQuery(CellBoxes.cornersOf(corners, boxes), own).asPart(boxes);
  }

  @Override
  public long maxCells() {
    return wanted.length;
  }

  @Override
  public QueryType type() {
    return QueryType.SHRINK_BOXES;
  }

  /// `(wanted:8)* (low:points high:points)*`, with one of each for each box
  @Override
  public byte[] encode() {
    ByteBuffer bytes = type().header(corners.space(), wanted.length * (Long.BYTES + BOX_BYTES));
    Arrays.stream(wanted).forEachOrdered(bytes::putLong);
    return QueryFields.endWith(bytes, corners);
  }

  static ShrinkBoxesQuery decode(ByteBuffer bytes, Space space) {
    var wanted = new long[bytes.remaining() / (Long.BYTES + BOX_BYTES)];
    Arrays.setAll(wanted, _ -> bytes.getLong());
    return new ShrinkBoxesQuery(
        QueryFields.points(bytes, space, wanted.length * BOX_BYTES), wanted);
  }
}
