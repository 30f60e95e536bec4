package depot.coreset;

import depot.index.Segment;
import depot.index.SegmentLeaf;
import depot.index.SegmentNode;
import depot.index.SegmentReader;
import depot.spatial.CellBoxes;
import depot.spatial.NestedGrid;

/// Walks the parts of a segment that lie in some boxes, which are ordered as [CellBoxes] are.
public abstract class BoxTraversal {
  final double[] boxes;
  protected final SegmentReader reader;

  protected BoxTraversal(double[] boxes, Segment segment) {
    this.boxes = boxes;
    this.reader = segment.reader();
  }

  /// Takes a subtree that lies wholly in a box.
  protected abstract void subtree(int box, SegmentNode node);

  /// Takes the places `[from, to)` of a leaf, which all lie in a box.
  protected abstract void places(int box, SegmentLeaf leaf, int from, int to);

  protected final void run() {
    reader.root().ifPresent(root -> visit(root, 0, boxes.length / CellBoxes.STRIDE));
  }

  /// A box's least corner is its first point in Z-order, and its greatest corner the last.
  private void visit(SegmentNode node, int inheritedFrom, int inheritedTo) {
    if (node.drops() == 0) {
      return;
    }
    int from = CellBoxes.firstEndingAtOrAfter(boxes, node.box(), 0, inheritedFrom, inheritedTo);
    if (from == inheritedTo
        || NestedGrid.compare(boxes, CellBoxes.STRIDE * from, node.box(), CellBoxes.HIGH, 2) > 0) {
      return;
    }
    int to =
        Math.min(
            inheritedTo,
            1
                + CellBoxes.firstEndingAtOrAfter(
                    boxes, node.box(), CellBoxes.HIGH, from, inheritedTo));
    if (CellBoxes.holds(boxes, from, node.box(), 0)
        && CellBoxes.holds(boxes, from, node.box(), CellBoxes.HIGH)) {
      subtree(from, node);
    } else if (node.isLeaf()) {
      scan(reader.places(node), from, to);
    } else {
      visit(reader.left(node), from, to);
      visit(reader.right(node), from, to);
    }
  }

  private void scan(SegmentLeaf leaf, int box, int to) {
    for (int place = 0; place < leaf.size(); ) {
      box = CellBoxes.firstEndingAtOrAfter(boxes, leaf.coordinates(), 2 * place, box, to);
      if (box == to) {
        return;
      }
      int end = place;
      while (end < leaf.size() && CellBoxes.holds(boxes, box, leaf.coordinates(), 2 * end)) {
        end++;
      }
      if (end > place) {
        places(box, leaf, place, end);
      }
      place = Math.max(end, place + 1);
    }
  }
}
