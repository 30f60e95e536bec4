package depot.verify;

import depot.geometry.Points;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.concurrent.atomic.AtomicLongArray;
import org.jspecify.annotations.Nullable;

/// Adds up the weight of the drops in each of some closed boxes of two axes. A drop counts for one
/// box only, so boxes that overlap gain nothing. Safe for any number of threads.
final class BoxDemands {
  /// The box around some boxes: either the one numbered `box`, or those of two children.
  private record Node(
      double low0,
      double low1,
      double high0,
      double high1,
      int box,
      @Nullable Node left,
      @Nullable Node right) {
    static Node parentOf(Node left, Node right) {
      return new Node(
          Math.min(left.low0, right.low0),
          Math.min(left.low1, right.low1),
          Math.max(left.high0, right.high0),
          Math.max(left.high1, right.high1),
          -1,
          left,
          right);
    }

    boolean meets(Block block) {
      return !(block.high(0) < low0
          || block.low(0) > high0
          || block.high(1) < low1
          || block.low(1) > high1);
    }

    boolean contains(Block block) {
      return block.low(0) >= low0
          && block.high(0) <= high0
          && block.low(1) >= low1
          && block.high(1) <= high1;
    }

    boolean isWithin(Block block) {
      return block.low(0) <= low0
          && block.high(0) >= high0
          && block.low(1) <= low1
          && block.high(1) >= high1;
    }
  }

  private final Points lows;
  private final Points highs;
  private final @Nullable Node root;
  private final AtomicLongArray seen;

  BoxDemands(Points lows, Points highs) {
    this.lows = lows;
    this.highs = highs;
    seen = new AtomicLongArray(lows.size());
    MortonOrder order = MortonOrder.of(lows);
    root = lows.isEmpty() ? null : build(order, 0, lows.size());
  }

  /// The same boxes, with nothing added.
  BoxDemands(BoxDemands other) {
    lows = other.lows;
    highs = other.highs;
    root = other.root;
    seen = new AtomicLongArray(lows.size());
  }

  /// The box that a place counts for, or −1.
  int boxOf(Points places, int place) {
    return find(root, places.coordinate(place, 0), places.coordinate(place, 1), -1);
  }

  void add(int box, long weight) {
    seen.addAndGet(box, weight);
  }

  void add(OrderedDrops drops) {
    forEachRun(drops, (box, from, to, _) -> add(box, drops.weight(from, to)));
  }

  /// Gets the rows `[from, to)`, which count for one box.
  interface RunVisitor {
    /// @param inAnother whether they are in another box too
    void visit(int box, int from, int to, boolean inAnother);
  }

  /// Visits each row that is in some box once.
  void forEachRun(OrderedDrops drops, RunVisitor visitor) {
    visit(root, drops.places, drops.root, visitor);
  }

  private static void visit(@Nullable Node start, Points places, Block block, RunVisitor visitor) {
    Node node = pruned(start, block);
    if (node == null) {
      return;
    }
    if (node.left == null && node.contains(block)) {
      visitor.visit(node.box, block.from, block.to, false);
    } else if (block.isLeaf()) {
      for (int place = block.from; place < block.to; place++) {
        double first = places.coordinate(place, 0);
        double second = places.coordinate(place, 1);
        int box = find(node, first, second, -1);
        if (box >= 0) {
          visitor.visit(box, place, place + 1, find(node, first, second, box) >= 0);
        }
      }
    } else {
      for (Block half : block.halves()) {
        visit(node, places, half, visitor);
      }
    }
  }

  /// A tree of those boxes of another that meet a block, in the same order; null if none does.
  private static @Nullable Node pruned(@Nullable Node node, Block block) {
    if (node == null || !node.meets(block)) {
      return null;
    }
    if (node.left == null || node.isWithin(block)) {
      return node;
    }
    Node left = pruned(node.left, block);
    Node right = pruned(node.right, block);
    return left == null ? right : right == null ? left : Node.parentOf(left, right);
  }

  void writeShare(DataOutput out) throws IOException {
    for (int box = 0; box < seen.length(); box++) {
      if (seen.get(box) > 0) {
        out.writeInt(box);
        out.writeLong(seen.get(box));
      }
    }
    out.writeInt(-1);
  }

  void readShare(DataInput in) throws IOException {
    for (int box = in.readInt(); box >= 0; box = in.readInt()) {
      seen.addAndGet(box, in.readLong());
    }
  }

  /// In thousandths.
  long seen(int box) {
    return seen.get(box);
  }

  private static int find(@Nullable Node node, double first, double second, int except) {
    if (node == null
        || (node.left == null && node.box == except)
        || first < node.low0
        || first > node.high0
        || second < node.low1
        || second > node.high1) {
      return -1;
    }
    int box = node.left == null ? node.box : find(node.left, first, second, except);
    return box >= 0 ? box : find(node.right, first, second, except);
  }

  private Node build(MortonOrder order, int from, int to) {
    if (to - from == 1) {
      int box = order.points()[from];
      return new Node(
          lows.coordinate(box, 0),
          lows.coordinate(box, 1),
          highs.coordinate(box, 0),
          highs.coordinate(box, 1),
          box,
          null,
          null);
    }
    int middle = MortonOrder.middle(order.keys(), from, to);
    return Node.parentOf(build(order, from, middle), build(order, middle, to));
  }
}
