package depot.index;

import depot.spatial.NestedGrid;
import java.util.ArrayDeque;

/// A cursor over the places of a segment, in Z-order. It starts before the first.
public final class PlaceCursor {
  private final SegmentReader reader;
  private final int axes;
  private final ArrayDeque<SegmentNode> unread = new ArrayDeque<>();
  private final double[] box;
  private SegmentLeaf leaf;
  private int place;

  PlaceCursor(SegmentReader reader, int axes) {
    this.reader = reader;
    this.axes = axes;
    this.leaf = new SegmentLeaf(axes);
    reader.root().ifPresent(unread::push);
    this.box = unread.isEmpty() ? new double[2 * axes] : unread.getFirst().box();
  }

  /// Moves on, and says whether there is a place to read.
  public boolean next() {
    if (++place < leaf.size()) {
      return true;
    }
    if (unread.isEmpty()) {
      return false;
    }
    SegmentNode node = unread.pop();
    for (; !node.isLeaf(); node = reader.left(node)) {
      unread.push(reader.right(node));
    }
    leaf = reader.places(node);
    place = 0;
    return true;
  }

  /// In place of the first [#next]: moves to the first place after a given one, down one path.
  boolean firstAfter(double[] previous) {
    while (!unread.isEmpty() && !unread.getFirst().isLeaf()) {
      SegmentNode node = unread.pop();
      SegmentNode right = reader.right(node);
      unread.push(right);
      if (NestedGrid.compare(reader.leastPlace(right), 0, previous, 0, axes) > 0) {
        unread.push(reader.left(node));
      }
    }
    while (next()) {
      if (NestedGrid.compare(coordinates(), offset(), previous, 0, axes) > 0) {
        return true;
      }
    }
    return false;
  }

  /// Around all its places.
  double[] box() {
    return box;
  }

  int indexInLeaf() {
    return place;
  }

  int leafSize() {
    return leaf.size();
  }

  /// Holds the current place at [#offset], until the next move.
  public double[] coordinates() {
    return leaf.coordinates();
  }

  public int offset() {
    return place * axes;
  }

  /// How many drops are at the current place.
  public long count() {
    return leaf.count(place);
  }

  /// What they weigh, in thousandths.
  public long weight() {
    return leaf.weight(place);
  }
}
