package depot.coreset;

import depot.index.Segment;
import depot.index.SegmentLeaf;
import depot.index.SegmentNode;
import depot.spatial.CellBoxes;
import depot.spatial.NestedGrid;
import java.util.function.IntUnaryOperator;

/// Divides the drops in each of some boxes among the cells of that box's own level. Weights add and
/// boxes unite, so merging loses nothing.
public final class BoxSplitter extends BoxTraversal {
  private final IntUnaryOperator levels;
  private final CellBoxes.Builder cells;

  private BoxSplitter(double[] boxes, IntUnaryOperator levels, Segment segment) {
    super(boxes, segment);
    this.levels = levels;
    this.cells = new CellBoxes.Builder(segment.space());
  }

  public static CellBoxes split(double[] boxes, IntUnaryOperator levels, Segment segment) {
    var splitter = new BoxSplitter(boxes, levels, segment);
    splitter.run();
    return splitter.cells.build();
  }

  public static CellBoxes merge(CellBoxes left, CellBoxes right, IntUnaryOperator levels) {
    return merge(left, right, (from, cell) -> levels.applyAsInt(from.parents()[cell]));
  }

  /// Gives the level of the grid's cell that one of some boxes stands for.
  interface CellLevels {
    int of(CellBoxes boxes, int box);
  }

  static CellBoxes merge(CellBoxes left, CellBoxes right, CellLevels levels) {
    if (left.size() == 0 || right.size() == 0) {
      return left.size() == 0 ? right : left;
    }
    var merged = new CellBoxes.Builder(left.space());
    for (int a = 0, b = 0; a < left.size() || b < right.size(); ) {
      boolean leftFirst =
          b == right.size()
              || (a < left.size()
                  && NestedGrid.compare(
                          left.corners(),
                          CellBoxes.STRIDE * a,
                          right.corners(),
                          CellBoxes.STRIDE * b,
                          2)
                      <= 0);
      CellBoxes from = leftFirst ? left : right;
      int cell = leftFirst ? a++ : b++;
      int at = CellBoxes.STRIDE * cell;
      int parent = from.parents()[cell];
      merged.unite(
          from.corners(),
          at,
          at + CellBoxes.HIGH,
          from.weights()[cell],
          parent,
          levels.of(from, cell));
    }
    return merged.build();
  }

  @Override
  protected void subtree(int box, SegmentNode node) {
    if (node.drops() == 0) {
      return;
    }
    if (NestedGrid.splitLevel(node.box(), 0, node.box(), CellBoxes.HIGH, 2)
        > levels.applyAsInt(box)) {
      cells.unite(node.box(), 0, CellBoxes.HIGH, node.weight(), box, levels.applyAsInt(box));
    } else if (node.isLeaf()) {
      SegmentLeaf leaf = reader.places(node);
      places(box, leaf, 0, leaf.size());
    } else {
      subtree(box, reader.left(node));
      subtree(box, reader.right(node));
    }
  }

  @Override
  protected void places(int box, SegmentLeaf leaf, int from, int to) {
    for (int place = from; place < to; place++) {
      cells.unite(
          leaf.coordinates(),
          2 * place,
          2 * place,
          leaf.weight(place),
          box,
          levels.applyAsInt(box));
    }
  }
}
