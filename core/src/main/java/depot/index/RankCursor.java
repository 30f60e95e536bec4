package depot.index;

import depot.spatial.NestedGrid;
import org.jspecify.annotations.Nullable;

/// Finds where a place's drops stand among all those of a tree, in Z-order. Places that are sought
/// in that order unpack each leaf about once, whether or not the tree has them.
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
    SegmentLeaf near =
        leaf != null
                && compare(leaf, place, point, offset) <= 0
                && compare(leaf, leaf.size() - 1, point, offset) >= 0
            ? leaf
            : descend(point, offset);
    if (near == null) {
      return false;
    }
    while (place + 1 < near.size() && compare(near, place + 1, point, offset) <= 0) {
      dropsBefore += near.count(place++);
    }
    count = near.count(place);
    weight = near.weight(place);
    return compare(near, place, point, offset) == 0;
  }

  /// Moves to the start of the leaf whose box has the point. Null, and no move, if there is none.
  private @Nullable SegmentLeaf descend(double[] point, int offset) {
    long before = 0;
    SegmentNode node = reader.root().orElse(null);
    while (node != null && !node.isLeaf()) {
      SegmentNode left = reader.left(node);
      if (left.contains(point, offset)) {
        node = left;
      } else {
        before += left.drops();
        node = reader.right(node);
      }
    }
    if (node == null || !node.contains(point, offset)) {
      return null;
    }
    leaf = reader.places(node);
    axes = node.axes();
    place = 0;
    dropsBefore = before;
    return leaf;
  }

  private int compare(SegmentLeaf places, int index, double[] point, int offset) {
    return NestedGrid.compare(places.coordinates(), index * axes, point, offset, axes);
  }
}
