package depot.query;

import depot.coreset.DensityGrid;
import depot.coreset.DensityGrid.Square;
import depot.geometry.Polygon;
import depot.geometry.Space;
import depot.search.Deadline;
import depot.spatial.Area;
import java.util.List;

/// A box of whole squares, in which the map wants a finer density than that of all the drops.
///
/// Its edges are multiples of the side. So like views share a window, and moving a box by a little
/// tells nothing more about where a drop is.
///
/// @param low the least corner
/// @param high the greatest corner, which is outside the window
public record DensityWindow(double side, Square low, Square high) {
  /// With one more for rounding outwards, the square of this is within a query's budget.
  private static final int MAX_SQUARES_ACROSS = 254;

  /// The window of the smallest squares, down to `finestSide`, that holds a box.
  ///
  /// @param box the least coordinate on each of two axes, then the greatest
  /// @param finestSide a power of two
  public static DensityWindow around(double[] box, double finestSide) {
    double span = Math.max(box[2] - box[0], box[3] - box[1]);
    double side =
        Math.max(finestSide, Math.scalb(2.0, Math.getExponent(span / MAX_SQUARES_ACROSS)));
    return new DensityWindow(
        side,
        Square.around(box[0], box[1], side),
        Square.around(box[2] + side, box[3] + side, side));
  }

  /// The window's drops in the partitions that answer in time.
  public CoveredResult<DensityGrid> ask(DropSource drops, Deadline deadline) {
    double first = Math.nextDown(high.first());
    double second = Math.nextDown(high.second());
    Space space = drops.space();
    Polygon box =
        space == Space.GEO
            ? Polygon.rectangle(low.second(), low.first(), second, first)
            : Polygon.rectangle(low.first(), low.second(), first, second);
    var area = new Area(space, List.of(box), List.of());
    return DensityQuery.ask(
        drops,
        DensityQuery.pin(drops, deadline),
        new AreaFilter(area).around(new DensityQuery(space, side, DensityQuery.MAX_SQUARES)),
        deadline);
  }
}
