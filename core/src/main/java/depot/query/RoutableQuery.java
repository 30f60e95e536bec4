package depot.query;

import depot.geometry.Points;
import depot.spatial.CellBoxes;
import java.util.function.UnaryOperator;

/// A query with a long list of boxes, of which a partition needs only those near its drops.
public interface RoutableQuery<R> extends PartitionQuery<R> {
  /// The query for some of the boxes.
  ///
  /// @param renumbered turns its result into that of the whole query
  record Part<R>(PartitionQuery<R> query, int boxCount, UnaryOperator<R> renumbered) {}

  int boxCount();

  /// The least corner of each box, in Z-order.
  Points lows();

  /// A part that gives the same result as the whole, for any drops that lie within an extent.
  Part<R> partFor(CellBoxes extent);
}
