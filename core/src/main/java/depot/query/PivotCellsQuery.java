package depot.query;

import depot.coreset.PivotCells;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.index.Segment;
import depot.spatial.CellBoxes;
import depot.spatial.NestedGrid;
import java.nio.ByteBuffer;

/// Asks for all the drops, as the largest cells of the [NestedGrid] that hold at most one of some
/// pivots. With a pivot from each of an earlier cut's cells, that gives those cells again, and new
/// ones for the drops that have arrived between them.
///
/// @param pivots distinct, and in Z-order
public record PivotCellsQuery(Points pivots) implements BoxQuery {
  public PivotCellsQuery {
    QueryFields.require(
        pivots.space().axes() == 2 && NestedGrid.ascend(pivots.coordinates(), pivots.size(), 2),
        "%s pivots of %s that are out of order",
        pivots.size(),
        pivots.space());
  }

  @Override
  public Points corners() {
    return new Points(pivots.space(), CellBoxes.everywhere(pivots.space()).corners());
  }

  @Override
  public CellBoxes answer(Segment segment) {
    return PivotCells.of(pivots, segment);
  }

  @Override
  public CellBoxes combine(CellBoxes left, CellBoxes right) {
    return PivotCells.merge(pivots, left, right);
  }

  /// An estimate: few drops arrive between the cells.
  @Override
  public long maxCells() {
    return 2L * pivots.size() + 4;
  }

  @Override
  public boolean isBulk() {
    return false;
  }

  @Override
  public QueryType type() {
    return QueryType.PIVOT_CELLS;
  }

  /// `points`
  @Override
  public byte[] encode() {
    return QueryFields.endWith(type().header(pivots.space(), QueryFields.size(pivots)), pivots);
  }

  static PivotCellsQuery decode(ByteBuffer bytes, Space space) {
    return new PivotCellsQuery(QueryFields.points(bytes, space, bytes.remaining()));
  }
}
