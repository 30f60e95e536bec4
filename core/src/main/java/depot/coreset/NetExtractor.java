package depot.coreset;

import depot.geometry.Points;
import depot.index.Segment;
import depot.index.SegmentLeaf;
import depot.index.SegmentNode;
import depot.index.SegmentReader;
import depot.spatial.NestedGrid;

/// Reads a net off a segment's tree, whose nodes are the grid's cells. The walk stops at the net's
/// level, so its cost follows the size of the net and not the number of drops.
public final class NetExtractor {
  private final SegmentReader reader;
  private final int axes;
  private final int budget;
  private final ZOrderRange slice;
  private final Points.Builder kept;
  private int level;
  private boolean exhaustive = true;

  private NetExtractor(Segment segment, int level, int budget, ZOrderRange slice) {
    this.reader = segment.reader();
    this.axes = segment.space().axes();
    this.kept = new Points.Builder(segment.space());
    this.level = level;
    this.budget = budget;
    this.slice = slice;
  }

  /// The segment's net at the finest level, up to `level`, that fits the budget.
  public static Net of(Segment segment, int level, int budget) {
    return of(segment, level, budget, ZOrderRange.all(segment.space()));
  }

  /// The points of the segment's net that lie in a slice. If they overflow the budget, the result
  /// is coarser than `level`, and may lack the cell in which the slice starts.
  public static Net of(Segment segment, int level, int budget, ZOrderRange slice) {
    var extractor = new NetExtractor(segment, level, budget, slice);
    extractor
        .reader
        .root()
        .ifPresent(root -> extractor.visit(root, !slice.from().isEmpty(), !slice.to().isEmpty()));
    return extractor.withinBudget();
  }

  /// @param mayPrecede whether some of the node's places may come before the slice
  /// @param mayFollow whether some may come after it
  private void visit(SegmentNode node, boolean mayPrecede, boolean mayFollow) {
    if (node.splitLevel() > level) {
      exhaustive &= node.splitLevel() == NestedGrid.NEVER;
      keep(reader.leastPlace(node), 0, mayPrecede || mayFollow);
    } else if (node.isLeaf()) {
      keepLeastOfEachCell(reader.places(node), mayPrecede || mayFollow);
    } else {
      visitHalves(node, mayPrecede, mayFollow);
    }
    if (kept.size() > budget + budget / 2) {
      Net fitted = withinBudget();
      level = fitted.level();
      exhaustive = false;
      kept.clear();
      kept.addAll(fitted.points());
    }
  }

  private void visitHalves(SegmentNode node, boolean mayPrecede, boolean mayFollow) {
    boolean middlePrecedes =
        mayPrecede && slice.startsAfter(reader.leastPlace(reader.right(node)), 0);
    boolean middleFollows = mayFollow && slice.endsBefore(reader.leastPlace(reader.right(node)), 0);
    if (!middlePrecedes) {
      visit(reader.left(node), mayPrecede, middleFollows);
    }
    // The left half may have coarsened the level, and then the right half starts no new cell.
    if (!middleFollows && node.splitLevel() <= level) {
      visit(reader.right(node), middlePrecedes, mayFollow);
    }
  }

  private void keep(double[] places, int offset, boolean mayBeOutside) {
    if (!mayBeOutside || !(slice.startsAfter(places, offset) || slice.endsBefore(places, offset))) {
      kept.add(places, offset);
    }
  }

  private void keepLeastOfEachCell(SegmentLeaf leaf, boolean mayBeOutside) {
    double[] places = leaf.coordinates();
    keep(places, 0, mayBeOutside);
    for (int offset = axes; offset < leaf.size() * axes; offset += axes) {
      if (NestedGrid.splitLevel(places, offset - axes, places, offset, axes) <= level) {
        keep(places, offset, mayBeOutside);
      } else {
        exhaustive = false;
      }
    }
  }

  private Net withinBudget() {
    var net = new Net(level, kept.build(), exhaustive);
    return net.size() <= budget ? net : net.coarsened(level, budget);
  }
}
