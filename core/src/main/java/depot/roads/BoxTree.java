package depot.roads;

import java.util.Arrays;
import java.util.function.IntPredicate;

/// A packed binary tree of boxes in x, y and z, whose consecutive leaves are close together.
final class BoxTree {
  /// A box is the least x, y and z, and then the greatest.
  static final int BOX_INTS = 6;

  /// A test of the two positions at an offset.
  interface BoxTest {
    boolean holds(int[] boxes, int at);
  }

  /// A search for what is nearest to a place.
  interface Search {
    /// Nothing at a greater squared distance matters.
    long square();

    void visitLeaf(int leaf);

    /// Whether nothing in the box at this offset matters, however near.
    default boolean excludes(int[] boxes, int at) {
      return false;
    }
  }

  private final int firstLeaf;

  /// Node i has 2i and 2i + 1 below it.
  private final int[] boxes;

  /// @param positions triples of x, y and z
  /// @param perLeaf how many consecutive ones each leaf encloses
  BoxTree(int[] positions, int perLeaf) {
    firstLeaf = Integer.highestOneBit(2 * Math.ceilDiv(positions.length / 3, perLeaf) - 1);
    boxes = new int[2 * BOX_INTS * firstLeaf];
    Arrays.setAll(boxes, at -> at % BOX_INTS < 3 ? Integer.MAX_VALUE : Integer.MIN_VALUE);
    for (int at = 0; at < positions.length; at += 3) {
      include(firstLeaf + at / 3 / perLeaf, positions, at, at);
    }
    for (int node = 2 * firstLeaf - 1; node > 1; node--) {
      include(node / 2, boxes, BOX_INTS * node, BOX_INTS * node + 3);
    }
  }

  int[] rootBox() {
    return Arrays.copyOfRange(boxes, BOX_INTS, 2 * BOX_INTS);
  }

  /// Visits every leaf that may matter, beginning with a likely one.
  void search(int likelyLeaf, int[] place, Search search) {
    int node = firstLeaf + likelyLeaf;
    visit(node, squareTo(node, place), place, search);
    for (; node > 1; node >>= 1) {
      visit(node ^ 1, squareTo(node ^ 1, place), place, search);
    }
  }

  /// The same, from the root.
  void search(int[] place, Search search) {
    visit(1, 0, place, search);
  }

  /// Whether a test holds for some leaf within a squared distance.
  boolean anyLeaf(int[] place, long square, IntPredicate test) {
    return anyLeaf(1, place, square, test);
  }

  private boolean anyLeaf(int node, int[] place, long square, IntPredicate test) {
    return squareTo(node, place) <= square
        && (node >= firstLeaf
            ? test.test(node - firstLeaf)
            : anyLeaf(2 * node, place, square, test) || anyLeaf(2 * node + 1, place, square, test));
  }

  private void visit(int node, long squareToNode, int[] place, Search search) {
    if (squareToNode > search.square() || search.excludes(boxes, BOX_INTS * node)) {
      return;
    }
    if (node >= firstLeaf) {
      search.visitLeaf(node - firstLeaf);
      return;
    }
    long left = squareTo(2 * node, place);
    long right = squareTo(2 * node + 1, place);
    int nearer = left <= right ? 2 * node : 2 * node + 1;
    visit(nearer, Math.min(left, right), place, search);
    visit(nearer ^ 1, Math.max(left, right), place, search);
  }

  private long squareTo(int node, int[] place) {
    if (boxes[BOX_INTS * node] == Integer.MAX_VALUE) {
      return Long.MAX_VALUE;
    }
    long sum = 0;
    for (int axis = 0, at = BOX_INTS * node; axis < 3; axis++, at++) {
      long gap = Math.max(0, Math.max(boxes[at] - place[axis], place[axis] - boxes[at + 3]));
      sum += gap * gap;
    }
    return sum;
  }

  private void include(int node, int[] source, int least, int greatest) {
    for (int axis = 0, at = BOX_INTS * node; axis < 3; axis++, at++) {
      boxes[at] = Math.min(boxes[at], source[least + axis]);
      boxes[at + 3] = Math.max(boxes[at + 3], source[greatest + axis]);
    }
  }
}
