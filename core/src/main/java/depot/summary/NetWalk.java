package depot.summary;

import depot.geometry.Grid;
import depot.geometry.Points;
import depot.index.Leaf;
import depot.index.Node;
import depot.index.Segment;
import depot.index.SegmentReader;

/// Reads a net off a segment's tree, whose nodes are the grid's cells. The walk stops at the net's
/// level, so its cost follows the size of the net and not the number of drops.
public final class NetWalk {
  private final SegmentReader reader;
  private final int axes;
  private final int budget;
  private final Points.Builder kept;
  private int level;
  private boolean exhaustive = true;

  private NetWalk(Segment segment, int level, int budget) {
    this.reader = segment.reader();
    this.axes = segment.space().axes();
    this.kept = new Points.Builder(segment.space());
    this.level = level;
    this.budget = budget;
  }

  /// The segment's net at the finest level, up to `level`, that fits the budget.
  public static Net of(Segment segment, int level, int budget) {
    var walk = new NetWalk(segment, level, budget);
    walk.reader.root().ifPresent(walk::visit);
    return walk.fitted();
  }

  private void visit(Node node) {
    if (node.splitLevel() > level) {
      exhaustive &= node.splitLevel() == Grid.NEVER;
      kept.add(reader.leastPlace(node), 0);
    } else if (node.isLeaf()) {
      keepLeastOfEachCell(reader.places(node));
    } else {
      visit(reader.left(node));
      // The left half may have coarsened the level, and then the right half starts no new cell.
      if (node.splitLevel() <= level) {
        visit(reader.right(node));
      }
    }
    if (kept.size() > budget + budget / 2) {
      Net fitted = fitted();
      level = fitted.level();
      exhaustive = false;
      kept.clear();
      kept.addAll(fitted.points());
    }
  }

  private void keepLeastOfEachCell(Leaf leaf) {
    double[] places = leaf.coordinates();
    kept.add(places, 0);
    for (int offset = axes; offset < leaf.size() * axes; offset += axes) {
      if (Grid.splitLevel(places, offset - axes, places, offset, axes) <= level) {
        kept.add(places, offset);
      } else {
        exhaustive = false;
      }
    }
  }

  private Net fitted() {
    var net = new Net(level, kept.build(), exhaustive);
    return net.size() <= budget ? net : net.coarsened(level, budget);
  }
}
