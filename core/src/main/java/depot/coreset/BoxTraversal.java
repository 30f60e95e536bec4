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
    int from = firstEndingAtOrAfter(node.box(), 0, inheritedFrom, inheritedTo);
    if (from == inheritedTo
        || NestedGrid.compare(boxes, CellBoxes.STRIDE * from, node.box(), CellBoxes.HIGH, 2) > 0) {
      return;
    }
    int to =
        Math.min(
            inheritedTo, 1 + firstEndingAtOrAfter(node.box(), CellBoxes.HIGH, from, inheritedTo));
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
      box = firstEndingAtOrAfter(leaf.coordinates(), 2 * place, box, to);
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

  private int firstEndingAtOrAfter(double[] point, int offset, int from, int to) {
    while (from < to) {
      int middle = (from + to) >>> 1;
      if (NestedGrid.compare(boxes, CellBoxes.STRIDE * middle + CellBoxes.HIGH, point, offset, 2)
          < 0) {
        from = middle + 1;
      } else {
        to = middle;
      }
    }
    return from;
  }
}
