package depot.query;

import depot.coreset.CountedCells;
import depot.geometry.Space;
import depot.index.Segment;
import depot.spatial.NestedGrid;
import java.nio.ByteBuffer;

/// Asks for the [CountedCells] of the finest level, up to `level`, of which at most `budget` are
/// occupied.
@SuppressWarnings("ByteBufferBackingArray") // Every buffer whose array is taken was allocated here.
public record CountedCellsQuery(Space space, int level, int budget)
    implements PartitionQuery<CountedCells> {
  public static final int MAX_CELLS = 1 << 19;

  public CountedCellsQuery {
    if (level < 0 || level > NestedGrid.FINEST || budget < 1 || budget > MAX_CELLS) {
      throw new IllegalArgumentException("%s counted cells of level %s".formatted(budget, level));
    }
  }

  @Override
  public CountedCells answer(PartitionSnapshot snapshot) {
    CountedCells cells = emptyResult();
    for (Segment segment : snapshot.segments()) {
      cells = combine(cells, CountedCells.of(space, segment, cells.level(), budget));
    }
    return cells;
  }

  @Override
  public CountedCells emptyResult() {
    return CountedCells.empty(space, level);
  }

  @Override
  public CountedCells combine(CountedCells left, CountedCells right) {
    return left.merge(right, budget);
  }

  @Override
  public long maxResultBytes() {
    return 2L * budget * cellBytes();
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
    return QueryType.COUNTED_CELLS;
  }

  /// `level:4 budget:4`
  @Override
  public byte[] encode() {
    return type().header(space, 2 * Integer.BYTES).putInt(level).putInt(budget).array();
  }

  static CountedCellsQuery decode(ByteBuffer bytes, Space space) {
    return new CountedCellsQuery(space, bytes.getInt(), bytes.getInt());
  }

  /// `level:4 (weight:8)* (low:points high:points)*`, with one of each for each cell
  @Override
  public byte[] encodeResult(CountedCells result) {
    ByteBuffer bytes = QueryFields.allocate(Integer.BYTES + result.size() * cellBytes());
    bytes.putInt(result.level()).asLongBuffer().put(result.weights());
    bytes.position(Integer.BYTES + result.size() * Long.BYTES).asDoubleBuffer().put(result.boxes());
    return bytes.array();
  }

  @Override
  public CountedCells decodeResult(ByteBuffer source) {
    return QueryFields.read(source, this::cells);
  }

  private CountedCells cells(ByteBuffer bytes) {
    int found = bytes.getInt();
    int size = bytes.remaining() / cellBytes();
    QueryFields.require(
        found >= 0 && found <= level && size <= budget, "%s cells of level %s", size, found);
    var weights = new long[size];
    for (int cell = 0; cell < size; cell++) {
      weights[cell] = bytes.getLong();
    }
    int axes = space.axes();
    double[] boxes = QueryFields.points(bytes, space, size * 2 * axes * Double.BYTES).coordinates();
    for (int cell = 0, at = 0; cell < size; cell++, at += 2 * axes) {
      boolean follows =
          cell == 0
              || (NestedGrid.splitLevel(boxes, at - 2 * axes, boxes, at, axes) <= found
                  && NestedGrid.compare(boxes, at - 2 * axes, boxes, at, axes) < 0);
      if (!follows
          || weights[cell] < 0
          || NestedGrid.splitLevel(boxes, at, boxes, at + axes, axes) <= found) {
        throw new IllegalArgumentException(
            "counted cell %s of %s is out of order or malformed".formatted(cell, size));
      }
    }
    return new CountedCells(space, found, boxes, weights);
  }

  private int cellBytes() {
    return Long.BYTES + 2 * space.axes() * Double.BYTES;
  }
}
