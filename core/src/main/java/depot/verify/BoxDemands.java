package depot.verify;

import depot.geometry.Points;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Arrays;
import java.util.Comparator;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;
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
      @Nullable Node right) {}

  private final Points lows;
  private final Points highs;
  private final @Nullable Node root;
  private final AtomicLongArray seen;

  BoxDemands(Points lows, Points highs) {
    this.lows = lows;
    this.highs = highs;
    seen = new AtomicLongArray(lows.size());
    Integer[] order = IntStream.range(0, lows.size()).boxed().toArray(Integer[]::new);
    root = lows.isEmpty() ? null : build(order, 0, order.length, 0);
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
    return otherBoxOf(places, place, -1);
  }

  /// Another box that has the place, or −1.
  int otherBoxOf(Points places, int place, int box) {
    return find(root, places.coordinate(place, 0), places.coordinate(place, 1), box);
  }

  void add(int box, long weight) {
    seen.addAndGet(box, weight);
  }

  void add(Points places, long[] weights) {
    for (int place = 0; place < places.size(); place++) {
      int box = boxOf(places, place);
      if (box >= 0) {
        add(box, weights[place]);
      }
    }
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

  private Node build(Integer[] order, int from, int to, int axis) {
    if (to - from == 1) {
      int box = order[from];
      return new Node(
          lows.coordinate(box, 0),
          lows.coordinate(box, 1),
          highs.coordinate(box, 0),
          highs.coordinate(box, 1),
          box,
          null,
          null);
    }
    Arrays.sort(order, from, to, Comparator.comparingDouble(box -> lows.coordinate(box, axis)));
    Node left = build(order, from, (from + to) >>> 1, 1 - axis);
    Node right = build(order, (from + to) >>> 1, to, 1 - axis);
    return new Node(
        Math.min(left.low0, right.low0),
        Math.min(left.low1, right.low1),
        Math.max(left.high0, right.high0),
        Math.max(left.high1, right.high1),
        -1,
        left,
        right);
  }
}
