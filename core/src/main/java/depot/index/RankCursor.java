package depot.index;

import depot.spatial.NestedGrid;
import org.jspecify.annotations.Nullable;

/// Finds where a place's drops stand among all those of a tree, in Z-order. A place that follows
/// the last one in its leaf is found without a descent.
final class RankCursor {
  private final SegmentReader reader;
  private @Nullable SegmentLeaf leaf;
  private int axes;
  private int place;

  /// Of the place that was found last. Its weight is in thousandths.
  long dropsBefore;

  long count;
  long weight;

  RankCursor(SegmentReader reader) {
    this.reader = reader;
  }

  /// For a place that the tree must have.
  long rankOf(double[] point, int offset) {
    if (!find(point, offset)) {
      throw new DamagedSegmentException("a place is outside its box");
    }
    return dropsBefore;
  }

  /// Says whether the tree has a drop there.
  boolean find(double[] point, int offset) {
    if (findInLeaf(point, offset)) {
      return true;
    }
    reader.root().ifPresent(root -> descend(root, point, offset));
    return findInLeaf(point, offset);
  }

  private void descend(SegmentNode root, double[] point, int offset) {
    dropsBefore = 0;
    SegmentNode node = root;
    while (!node.isLeaf()) {
      SegmentNode left = reader.left(node);
      if (left.contains(point, offset)) {
        node = left;
      } else {
        dropsBefore += left.drops();
        node = reader.right(node);
      }
    }
    leaf = reader.places(node);
    axes = node.axes();
    place = 0;
  }

  private boolean findInLeaf(double[] point, int offset) {
    for (; leaf != null && place < leaf.size(); place++) {
      count = leaf.count(place);
      weight = leaf.weight(place);
      if (NestedGrid.compare(leaf.coordinates(), place * axes, point, offset, axes) == 0) {
        return true;
      }
      dropsBefore += count;
    }
    return false;
  }
}
