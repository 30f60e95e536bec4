package depot.coreset;

import depot.index.Segment;
import depot.index.SegmentLeaf;
import depot.index.SegmentNode;
import depot.spatial.CellBoxes;
import depot.spatial.CellMoments;
import depot.spatial.NestedGrid;
import java.util.Arrays;
import java.util.function.IntUnaryOperator;

/// Finds the cells that a [BoxSplitter] does, with their moments. It reads every place.
public final class MomentExtractor extends BoxTraversal {
  private final IntUnaryOperator levels;
  private final CellMoments.Builder cells;
  private final double[] corners = new double[CellBoxes.STRIDE];
  private final double[] moments = new double[CellMoments.STRIDE];

  private MomentExtractor(double[] boxes, IntUnaryOperator levels, Segment segment) {
    super(boxes, segment);
    this.levels = levels;
    this.cells = new CellMoments.Builder(segment.space());
  }

  public static CellMoments of(double[] boxes, IntUnaryOperator levels, Segment segment) {
    var extractor = new MomentExtractor(boxes, levels, segment);
    extractor.run();
    return extractor.cells.build();
  }

  public static CellMoments merge(CellMoments left, CellMoments right, IntUnaryOperator levels) {
    if (left.size() == 0 || right.size() == 0) {
      return left.size() == 0 ? right : left;
    }
    var merged = new CellMoments.Builder(left.boxes().space());
    for (int a = 0, b = 0; a < left.size() || b < right.size(); ) {
      boolean leftFirst =
          b == right.size()
              || (a < left.size()
                  && NestedGrid.compare(
                          left.boxes().corners(),
                          CellBoxes.STRIDE * a,
                          right.boxes().corners(),
                          CellBoxes.STRIDE * b,
                          2)
                      <= 0);
      CellMoments from = leftFirst ? left : right;
      int cell = leftFirst ? a++ : b++;
      merged.unite(from, cell, levels.applyAsInt(from.boxes().parents()[cell]));
    }
    return merged.build();
  }

  @Override
  protected void subtree(int box, SegmentNode node) {
    if (node.drops() == 0) {
      return;
    }
    if (!node.isLeaf()) {
      subtree(box, reader.left(node));
      subtree(box, reader.right(node));
      return;
    }
    int level = levels.applyAsInt(box);
    if (node.splitLevel() > level) {
      System.arraycopy(node.box(), 0, corners, 0, CellBoxes.STRIDE);
      add(box, reader.placesInAnyOrder(node), 0, node.places(), level);
    } else {
      places(box, reader.places(node), 0, node.places());
    }
  }

  @Override
  protected void places(int box, SegmentLeaf leaf, int from, int to) {
    int level = levels.applyAsInt(box);
    double[] places = leaf.coordinates();
    for (int first = from, end = from; first < to; first = end) {
      Arrays.setAll(corners, edge -> edge < CellBoxes.HIGH ? Double.MAX_VALUE : -Double.MAX_VALUE);
      for (;
          end < to && NestedGrid.splitLevel(places, 2 * first, places, 2 * end, 2) > level;
          end++) {
        for (int axis = 0; axis < 2; axis++) {
          corners[axis] = Math.min(corners[axis], places[2 * end + axis]);
          corners[CellBoxes.HIGH + axis] =
              Math.max(corners[CellBoxes.HIGH + axis], places[2 * end + axis]);
        }
      }
      add(box, leaf, first, end, level);
    }
  }

  /// Adds some places of one cell, whose box is in [#corners].
  private void add(int box, SegmentLeaf leaf, int from, int to, int level) {
    double[] places = leaf.coordinates();
    long total = 0;
    double sumX = 0;
    double sumY = 0;
    double squaresX = 0;
    double squaresY = 0;
    for (int place = from; place < to; place++) {
      long weight = leaf.weight(place);
      double x = places[2 * place] - corners[0];
      double y = places[2 * place + 1] - corners[1];
      total += weight;
      sumX += weight * x;
      sumY += weight * y;
      squaresX += weight * x * x;
      squaresY += weight * y * y;
    }
    setMoments(0, sumX / total, squaresX / total);
    setMoments(1, sumY / total, squaresY / total);
    cells.unite(corners, moments, 0, total, box, level);
  }

  private void setMoments(int axis, double mean, double meanSquare) {
    moments[axis] = Math.min(mean, corners[CellBoxes.HIGH + axis] - corners[axis]);
    moments[CellMoments.VARIANCE + axis] = Math.max(0, meanSquare - mean * mean);
  }
}
