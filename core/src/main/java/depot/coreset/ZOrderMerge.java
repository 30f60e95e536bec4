package depot.coreset;

import depot.geometry.Points;
import depot.spatial.NestedGrid;

/// Two runs in Z-order, read as one. Each point is stored with the level that separates it from the
/// point before: at that level and all finer ones, it is the least of its cell.
final class ZOrderMerge {
  private final Points left;
  private final Points right;
  private final int axes;

  /// The split level of each point in turn; inverted if the point comes from the right.
  private final short[] splitLevels;

  ZOrderMerge(Points left, Points right) {
    this.left = left;
    this.right = right;
    this.axes = left.space().axes();
    this.splitLevels = new short[left.size() + right.size()];
    double[] a = left.coordinates();
    double[] b = right.coordinates();
    double[] previous = a;
    for (int step = 0, inA = 0, inB = 0, inPrevious = 0; step < splitLevels.length; step++) {
      boolean fromLeft =
          inB == b.length || (inA < a.length && NestedGrid.compare(a, inA, b, inB, axes) <= 0);
      double[] next = fromLeft ? a : b;
      int inNext = fromLeft ? inA : inB;
      int split = step == 0 ? 0 : NestedGrid.splitLevel(previous, inPrevious, next, inNext, axes);
      splitLevels[step] = (short) (fromLeft ? split : ~split);
      previous = next;
      inPrevious = inNext;
      inA += fromLeft ? axes : 0;
      inB += fromLeft ? 0 : axes;
    }
  }

  int[] cellsByLevel() {
    var cells = new int[NestedGrid.NEVER + 1];
    for (short step : splitLevels) {
      cells[splitLevel(step)]++;
    }
    for (int level = 1; level < cells.length; level++) {
      cells[level] += cells[level - 1];
    }
    return cells;
  }

  Points leastOfEachCell(int level, int cells) {
    var kept = new double[cells * axes];
    int length = 0;
    int inLeft = 0;
    int inRight = 0;
    for (short step : splitLevels) {
      if (splitLevel(step) <= level) {
        double[] source = (step >= 0 ? left : right).coordinates();
        int from = step >= 0 ? inLeft : inRight;
        for (int axis = 0; axis < axes; axis++) {
          kept[length++] = source[from + axis];
        }
      }
      inLeft += step >= 0 ? axes : 0;
      inRight += step >= 0 ? 0 : axes;
    }
    return new Points(left.space(), kept);
  }

  private static int splitLevel(short step) {
    return step >= 0 ? step : ~step;
  }
}
