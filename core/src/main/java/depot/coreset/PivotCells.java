package depot.coreset;

import depot.geometry.Points;
import depot.index.Segment;
import depot.index.SegmentLeaf;
import depot.index.SegmentNode;
import depot.index.SegmentReader;
import depot.spatial.CellBoxes;
import depot.spatial.NestedGrid;

/// Gathers drops into the largest cells of the [NestedGrid] that hold at most one of some pivots,
/// which are in Z-order. Weights add and boxes unite, so merging loses nothing.
public final class PivotCells {
  private final Points pivots;
  private final CellBoxes.Builder cells;

  /// The first pivot that is after the last point asked about.
  private int next;

  private PivotCells(Points pivots) {
    this.pivots = pivots;
    this.cells = new CellBoxes.Builder(pivots.space());
  }

  public static CellBoxes of(Points pivots, Segment segment) {
    var gathered = new PivotCells(pivots);
    SegmentReader reader = segment.reader();
    reader.root().ifPresent(root -> gathered.addSubtree(reader, root));
    return gathered.cells.build();
  }

  public static CellBoxes merge(Points pivots, CellBoxes left, CellBoxes right) {
    return BoxSplitter.merge(left, right, new PivotCells(pivots)::levelOfCell);
  }

  private int levelOfCell(CellBoxes from, int cell) {
    return levelAt(from.corners(), CellBoxes.STRIDE * cell);
  }

  private void addSubtree(SegmentReader reader, SegmentNode node) {
    if (node.drops() == 0) {
      return;
    }
    int level = levelAt(node.box(), 0);
    if (NestedGrid.splitLevel(node.box(), 0, node.box(), CellBoxes.HIGH, 2) > level) {
      cells.unite(node.box(), 0, CellBoxes.HIGH, node.weight(), 0, level);
    } else if (node.isLeaf()) {
      addPlaces(reader.places(node));
    } else {
      addSubtree(reader, reader.left(node));
      addSubtree(reader, reader.right(node));
    }
  }

  private void addPlaces(SegmentLeaf leaf) {
    double[] places = leaf.coordinates();
    int level = 0;
    for (int at = 0; at < 2 * leaf.size(); at += 2) {
      if (at == 0 || NestedGrid.splitLevel(places, at - 2, places, at, 2) <= level) {
        level = levelAt(places, at);
      }
      cells.unite(places, at, at, leaf.weight(at / 2), 0, level);
    }
  }

  /// The coarsest level that separates a point from all the pivots but one. Those that stay with it
  /// longest are next to it in Z-order.
  private int levelAt(double[] point, int offset) {
    seek(point, offset);
    int finest = CellBoxes.COARSEST_LEVEL;
    int second = CellBoxes.COARSEST_LEVEL;
    for (int pivot = Math.max(0, next - 2); pivot < Math.min(pivots.size(), next + 2); pivot++) {
      int level = NestedGrid.splitLevel(pivots.coordinates(), 2 * pivot, point, offset, 2);
      second = Math.max(second, Math.min(finest, level));
      finest = Math.max(finest, level);
    }
    return second;
  }

  /// Gallops from the last position, since points come nearly in Z-order.
  private void seek(double[] point, int offset) {
    int low = next;
    int high = next;
    for (int step = 1; low > 0 && isAfter(low - 1, point, offset); step *= 2) {
      low = Math.max(0, low - step);
    }
    for (int step = 1; high < pivots.size() && !isAfter(high, point, offset); step *= 2) {
      high = Math.min(pivots.size(), high + step);
    }
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (isAfter(middle, point, offset)) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    next = low;
  }

  private boolean isAfter(int pivot, double[] point, int offset) {
    return NestedGrid.compare(pivots.coordinates(), 2 * pivot, point, offset, 2) > 0;
  }
}
