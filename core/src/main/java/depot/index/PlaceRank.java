package depot.index;

import depot.spatial.NestedGrid;
import java.util.Optional;

/// Where one place's drops stand among all those of a tree, in Z-order.
///
/// @param weight in thousandths
record PlaceRank(long dropsBefore, long count, long weight) {
  /// Empty if the tree has no drop there.
  static Optional<PlaceRank> find(SegmentReader reader, double[] point, int offset) {
    SegmentNode node = reader.root().orElse(null);
    if (node == null) {
      return Optional.empty();
    }
    long before = 0;
    while (!node.isLeaf()) {
      SegmentNode left = reader.left(node);
      if (left.contains(point, offset)) {
        node = left;
      } else {
        before += left.drops();
        node = reader.right(node);
      }
    }
    SegmentLeaf leaf = reader.places(node);
    for (int place = 0, axes = node.axes(); place < leaf.size(); place++) {
      if (NestedGrid.compare(leaf.coordinates(), place * axes, point, offset, axes) == 0) {
        return Optional.of(new PlaceRank(before, leaf.count(place), leaf.weight(place)));
      }
      before += leaf.count(place);
    }
    return Optional.empty();
  }
}
