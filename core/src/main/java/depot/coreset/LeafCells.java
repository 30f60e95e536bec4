package depot.coreset;

import depot.index.SegmentLeaf;
import depot.spatial.CellBoxes;
import depot.spatial.NestedGrid;

/// Gathers a leaf's places into counted cells. Those of one cell are a run of the Z-order, so only
/// a few of them need be compared to find its end.
final class LeafCells {
  private LeafCells() {}

  /// Adds those of the places `[from, to)` that share the first one's cell of a level, and returns
  /// where they end.
  static int addFirstCell(
      SegmentLeaf leaf, int from, int to, int parent, int level, CellBoxes.Builder cells) {
    double[] places = leaf.coordinates();
    int end = endOfCell(places, from, to, level);
    double[] box = {places[2 * from], places[2 * from + 1], places[2 * from], places[2 * from + 1]};
    long weight = 0;
    for (int place = from; place < end; place++) {
      double first = places[2 * place];
      double second = places[2 * place + 1];
      // Math.min is slower, since it looks out for NaN and negative zeros.
      box[0] = first < box[0] ? first : box[0];
      box[1] = second < box[1] ? second : box[1];
      box[2] = first > box[2] ? first : box[2];
      box[3] = second > box[3] ? second : box[3];
      weight += leaf.weight(place);
    }
    cells.unite(box, 0, CellBoxes.HIGH, weight, parent, level);
    return end;
  }

  /// Gallops, and then bisects.
  private static int endOfCell(double[] places, int from, int to, int level) {
    int low = from + 1;
    int high = low;
    for (int step = 1; high < to && shareCell(places, from, high, level); step *= 4) {
      low = high + 1;
      high = Math.min(to, high + step);
    }
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (shareCell(places, from, middle, level)) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private static boolean shareCell(double[] places, int a, int b, int level) {
    return NestedGrid.splitLevel(places, 2 * a, places, 2 * b, 2) > level;
  }
}
