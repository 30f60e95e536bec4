package depot.coreset;

import depot.geometry.Points;
import depot.geometry.Space;
import depot.index.Segment;
import depot.index.SegmentLeaf;
import depot.index.SegmentNode;
import depot.index.SegmentReader;
import depot.spatial.NestedGrid;
import java.util.Arrays;

/// The occupied cells of one level of the [NestedGrid], in Z-order, each with the weight of its
/// drops and a box around them.
///
/// Weights add and boxes unite, so merging loses nothing. Under a budget, the result is that of the
/// finest level at which all the drops fit it, in whatever order and tree they were merged.
///
/// @param boxes for each cell, the least coordinate on each axis, then the greatest
/// @param weights in the thousandths of [depot.geometry.Weights]
@SuppressWarnings("ArrayRecordComponent")
public record CountedCells(Space space, int level, double[] boxes, long[] weights) {
  public static CountedCells empty(Space space, int level) {
    return new CountedCells(space, level, new double[0], new long[0]);
  }

  public static CountedCells of(Space space, Segment segment, int level, int budget) {
    var cells = new Builder(space, level, budget);
    SegmentReader reader = segment.reader();
    reader.root().ifPresent(root -> cells.addSubtree(reader, root));
    return cells.build();
  }

  public int size() {
    return weights.length;
  }

  public CountedCells merge(CountedCells other, int budget) {
    var merged = new Builder(space, Math.min(level, other.level), budget);
    int axes = space.axes();
    for (int mine = 0, theirs = 0; mine < size() || theirs < other.size(); ) {
      boolean mineFirst =
          theirs == other.size()
              || (mine < size()
                  && NestedGrid.compare(
                          boxes, 2 * axes * mine, other.boxes, 2 * axes * theirs, axes)
                      <= 0);
      CountedCells from = mineFirst ? this : other;
      int cell = mineFirst ? mine++ : theirs++;
      merged.add(from.boxes, 2 * axes * cell, 2 * axes * cell + axes, from.weights[cell]);
    }
    return merged.build();
  }

  /// The middle of each cell's box. For a cell of one place, it is that place.
  public Points middles() {
    int axes = space.axes();
    var middles = new double[size() * axes];
    Arrays.setAll(
        middles, at -> (boxes[at + at / axes * axes] + boxes[at + (at / axes + 1) * axes]) / 2);
    return new Points(space, middles);
  }

  /// Takes boxes in Z-order, each within one cell, and coarsens whenever the budget is exceeded.
  private static final class Builder {
    private final Space space;
    private final int axes;
    private final int budget;
    private int level;
    private double[] boxes;
    private long[] weights = new long[16];
    private int size;

    Builder(Space space, int level, int budget) {
      this.space = space;
      this.axes = space.axes();
      this.level = level;
      this.budget = budget;
      this.boxes = new double[2 * axes * weights.length];
    }

    /// Counts a node whole as soon as it lies in one cell.
    void addSubtree(SegmentReader reader, SegmentNode node) {
      if (node.drops() == 0) {
        return;
      }
      if (NestedGrid.splitLevel(node.box(), 0, node.box(), axes, axes) > level) {
        add(node.box(), 0, axes, node.weight());
      } else if (node.isLeaf()) {
        SegmentLeaf leaf = reader.places(node);
        for (int place = 0; place < leaf.size(); place++) {
          add(leaf.coordinates(), place * axes, place * axes, leaf.weight(place));
        }
      } else {
        addSubtree(reader, reader.left(node));
        addSubtree(reader, reader.right(node));
      }
    }

    void add(double[] corners, int low, int high, long weight) {
      append(corners, low, high, weight);
      if (size > budget) {
        coarsen();
      }
    }

    private void append(double[] corners, int low, int high, long weight) {
      int last = 2 * axes * (size - 1);
      if (size > 0 && NestedGrid.splitLevel(boxes, last, corners, low, axes) > level) {
        for (int axis = 0; axis < axes; axis++) {
          boxes[last + axis] = Math.min(boxes[last + axis], corners[low + axis]);
          boxes[last + axes + axis] = Math.max(boxes[last + axes + axis], corners[high + axis]);
        }
        weights[size - 1] += weight;
        return;
      }
      if (size == weights.length) {
        weights = Arrays.copyOf(weights, 2 * size);
        boxes = Arrays.copyOf(boxes, 2 * boxes.length);
      }
      Points.copy(corners, low, boxes, 2 * axes * size, axes);
      Points.copy(corners, high, boxes, 2 * axes * size + axes, axes);
      weights[size++] = weight;
    }

    /// Goes to the finest level at which two of the cells are one.
    private void coarsen() {
      int finestSplit = 0;
      for (int at = 2 * axes; at < 2 * axes * size; at += 2 * axes) {
        finestSplit =
            Math.max(finestSplit, NestedGrid.splitLevel(boxes, at - 2 * axes, boxes, at, axes));
      }
      level = finestSplit - 1;
      int cells = size;
      size = 0;
      for (int cell = 0; cell < cells; cell++) {
        append(boxes, 2 * axes * cell, 2 * axes * cell + axes, weights[cell]);
      }
    }

    CountedCells build() {
      return new CountedCells(
          space, level, Arrays.copyOf(boxes, 2 * axes * size), Arrays.copyOf(weights, size));
    }
  }
}
