package depot.query;

import depot.geometry.Points;
import depot.index.Segment;
import depot.spatial.CellBoxes;
import java.nio.ByteBuffer;
import java.util.Arrays;

/// A query about the drops in some boxes, whose result is [CellBoxes] inside those.
@SuppressWarnings("ByteBufferBackingArray") // Every buffer whose array is taken was allocated here.
interface BoxQuery extends RoutableQuery<CellBoxes> {
  int BOX_BYTES = CellBoxes.STRIDE * Double.BYTES;
  int CELL_BYTES = Integer.BYTES + Long.BYTES + BOX_BYTES;

  /// The least and the greatest corner of each box.
  Points corners();

  CellBoxes answer(Segment segment);

  /// The most boxes that a result can have.
  long maxCells();

  static void requireBoxes(Points corners, int count) {
    if (corners.space().axes() != 2
        || corners.size() != 2 * count
        || !CellBoxes.areInOrder(corners.coordinates())) {
      throw new IllegalArgumentException(
          "%s boxes of %s are out of order or malformed".formatted(count, corners.space()));
    }
  }

  @Override
  default CellBoxes answer(PartitionSnapshot snapshot) {
    return snapshot.segments().stream()
        .map(this::answer)
        .reduce(this::combine)
        .orElseGet(this::emptyResult);
  }

  @Override
  default int boxCount() {
    return corners().size() / 2;
  }

  @Override
  default Points lows() {
    return CellBoxes.lowsOf(corners());
  }

  /// This query as a part of another.
  ///
  /// @param boxes the index there of each of its boxes
  default Part<CellBoxes> asPart(int[] boxes) {
    return new Part<>(
        this,
        boxes.length,
        cells ->
            new CellBoxes(
                cells.space(),
                cells.corners(),
                cells.weights(),
                Arrays.stream(cells.parents()).map(parent -> boxes[parent]).toArray()));
  }

  @Override
  default CellBoxes emptyResult() {
    return new CellBoxes.Builder(corners().space()).build();
  }

  @Override
  default long maxResultBytes() {
    return 2 * maxCells() * CELL_BYTES;
  }

  @Override
  default boolean returnsSummary() {
    return true;
  }

  @Override
  default boolean isBulk() {
    return true;
  }

  /// `(parent:4 weight:8)* (low:points high:points)*`, with one of each for each box
  @Override
  default byte[] encodeResult(CellBoxes result) {
    ByteBuffer bytes = QueryFields.allocate(result.size() * CELL_BYTES);
    for (int cell = 0; cell < result.size(); cell++) {
      bytes.putInt(result.parents()[cell]).putLong(result.weights()[cell]);
    }
    return QueryFields.endWith(bytes, new Points(result.space(), result.corners()));
  }

  @Override
  default CellBoxes decodeResult(ByteBuffer source) {
    return QueryFields.read(source, this::cells);
  }

  private CellBoxes cells(ByteBuffer bytes) {
    int size = bytes.remaining() / CELL_BYTES;
    var parents = new int[size];
    var weights = new long[size];
    for (int cell = 0; cell < size; cell++) {
      parents[cell] = bytes.getInt();
      weights[cell] = bytes.getLong();
    }
    Points found = QueryFields.points(bytes, corners().space(), size * BOX_BYTES);
    requireBoxes(found, size);
    for (int corner = 0; corner < found.size(); corner++) {
      int parent = parents[corner / 2];
      if (weights[corner / 2] <= 0
          || parent < 0
          || parent >= corners().size() / 2
          || !CellBoxes.holds(
              corners().coordinates(), parent, found.coordinates(), found.offset(corner))) {
        throw new IllegalArgumentException(
            "box %s of %s is empty, or outside its parent".formatted(corner / 2, size));
      }
    }
    return new CellBoxes(found.space(), found.coordinates(), weights, parents);
  }
}
