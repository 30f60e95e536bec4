package depot.query;

import depot.coreset.BoxSplitter;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.index.Segment;
import depot.spatial.CellBoxes;
import depot.spatial.NestedGrid;
import java.nio.ByteBuffer;

/// Asks for the drops in each of some boxes, as counted cells. See [BoxSplitter].
///
/// @param halvings how often to halve the smallest cell around each box. With 0, the box is only
///   counted again and drawn tight
@SuppressWarnings("ArrayRecordComponent")
public record SplitBoxesQuery(Points corners, byte[] halvings) implements BoxQuery {
  private static final int MAX_HALVINGS = 16;
  private static final int MAX_CELLS = 1 << 23;

  public SplitBoxesQuery {
    BoxQuery.requireBoxes(corners, halvings.length);
    QueryFields.require(
        maxCells(halvings) <= MAX_CELLS, "%s boxes give over %s cells", halvings.length, MAX_CELLS);
  }

  @Override
  public CellBoxes answer(Segment segment) {
    return BoxSplitter.split(corners.coordinates(), this::level, segment);
  }

  @Override
  public CellBoxes combine(CellBoxes left, CellBoxes right) {
    return BoxSplitter.merge(left, right, this::level);
  }

  @Override
  public long maxCells() {
    return maxCells(halvings);
  }

  private static long maxCells(byte[] halvings) {
    long cells = 0;
    for (byte times : halvings) {
      if (times < 0 || times > MAX_HALVINGS) {
        throw new IllegalArgumentException("a box cannot be halved %s times".formatted(times));
      }
      cells += 1L << times;
    }
    return cells;
  }

  @Override
  public QueryType type() {
    return QueryType.SPLIT_BOXES;
  }

  /// `(halvings:1)* (low:points high:points)*`, with one of each for each box
  @Override
  public byte[] encode() {
    ByteBuffer bytes = type().header(corners.space(), halvings.length * (1 + BOX_BYTES));
    return QueryFields.endWith(bytes.put(halvings), corners);
  }

  static SplitBoxesQuery decode(ByteBuffer bytes, Space space) {
    var halvings = new byte[bytes.remaining() / (1 + BOX_BYTES)];
    bytes.get(halvings);
    return new SplitBoxesQuery(
        QueryFields.points(bytes, space, halvings.length * BOX_BYTES), halvings);
  }

  private int level(int box) {
    double[] all = corners.coordinates();
    int at = CellBoxes.STRIDE * box;
    int own = NestedGrid.splitLevel(all, at, all, at + CellBoxes.HIGH, 2) - 1;
    return Math.min(own + halvings[box], NestedGrid.FINEST);
  }
}
