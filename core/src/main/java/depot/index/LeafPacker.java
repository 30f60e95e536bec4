package depot.index;

import depot.geometry.Space;
import depot.spatial.NestedGrid;

/// Packs the first places of a [SegmentLeaf] into its bytes. Every drop passes here on each replica
/// and in each merge, so a coordinate is turned into its code once, and all else is done on codes.
final class LeafPacker {
  private static final double MAX_DECIMAL_MAGNITUDE = 1e8;

  private final Space space;
  private final int axes;
  private final SegmentLeaf leaf;
  private final long[][] columns;

  /// The bits that do not yet fill a long, and how many have been packed in all.
  private long pending;

  private int bits;

  LeafPacker(Space space, SegmentLeaf leaf) {
    this.space = space;
    this.axes = space.axes();
    this.leaf = leaf;
    this.columns = new long[axes][SegmentLeaf.CAPACITY];
  }

  /// Returns their node, which has no position and no checksum yet.
  ///
  /// @throws IllegalArgumentException if the space does not allow one of them
  SegmentNode pack(int places) {
    SegmentNode node = describe(places);
    pending = 0;
    bits = 0;
    for (int axis = 0; axis < axes; axis++) {
      long base = SegmentLeaf.code(node.low(axis), SegmentLeaf.isDecimal(node, axis));
      put(columns[axis], places, base, SegmentLeaf.width(node, axis));
    }
    put(leaf.counts, places, 1, SegmentLeaf.countWidth(node));
    if (node.weightCoding() != 0) {
      putWeights(places, node.weightCoding());
    }
    SegmentFormat.LONG.set(leaf.bytes, bits / Long.SIZE * Long.BYTES, pending);
    return node;
  }

  private void putWeights(int places, int coding) {
    // The first axis has been packed, so its column is free.
    long[] codes = columns[0];
    for (int place = 0; place < places; place++) {
      codes[place] = leaf.weights[place] / SegmentLeaf.weightStep(coding);
    }
    put(codes, places, 0, SegmentLeaf.weightWidth(coding));
  }

  private SegmentNode describe(int places) {
    var box = new double[2 * axes];
    int decimalAxes = 0;
    for (int axis = 0; axis < axes; axis++) {
      boolean decimal = codeInDecimal(axis, places);
      if (decimal) {
        decimalAxes |= 1 << axis;
      } else {
        codeInBits(axis, places);
      }
      long low = Long.MAX_VALUE;
      long high = Long.MIN_VALUE;
      for (int place = 0; place < places; place++) {
        low = Math.min(low, columns[axis][place]);
        high = Math.max(high, columns[axis][place]);
      }
      // Between two decimals that are allowed, all are.
      box[axis] = requireAllowed(axis, SegmentLeaf.value(low, decimal));
      box[axes + axis] = requireAllowed(axis, SegmentLeaf.value(high, decimal));
    }
    long drops = 0;
    long weight = 0;
    for (int place = 0; place < places; place++) {
      drops += leaf.counts[place];
      weight += leaf.weight(place);
    }
    int splitLevel = NestedGrid.splitLevel(box, 0, box, axes, axes);
    return new SegmentNode(
        0, 0, splitLevel, places, decimalAxes, drops, weight, leaf.weightCoding(places), 0, box);
  }

  /// Codes a column in decimal, and returns whether that lost nothing.
  private boolean codeInDecimal(int axis, int places) {
    long[] column = columns[axis];
    for (int place = 0; place < places; place++) {
      double value = leaf.coordinates[place * axes + axis];
      long code = SegmentLeaf.code(value, true);
      if (Math.abs(value) > MAX_DECIMAL_MAGNITUDE || SegmentLeaf.value(code, true) != value) {
        return false;
      }
      column[place] = code;
    }
    return true;
  }

  private void codeInBits(int axis, int places) {
    for (int place = 0; place < places; place++) {
      double value = requireAllowed(axis, leaf.coordinates[place * axes + axis]);
      columns[axis][place] = SegmentLeaf.code(value + 0.0, false);
    }
  }

  private double requireAllowed(int axis, double value) {
    if (!space.allows(axis, value)) {
      throw new IllegalArgumentException(space.describeError(axis, value).orElseThrow());
    }
    return value;
  }

  /// Stores after every value, which is quicker than asking whether a long is full.
  private void put(long[] column, int places, long base, int width) {
    long word = pending;
    int bit = bits;
    for (int place = 0; width > 0 && place < places; place++, bit += width) {
      long value = column[place] - base;
      int shift = bit % Long.SIZE;
      word |= value << shift;
      SegmentFormat.LONG.set(leaf.bytes, bit / Long.SIZE * Long.BYTES, word);
      word = shift + width < Long.SIZE ? word : value >>> 1 >>> (63 - shift);
    }
    pending = word;
    bits = bit;
  }
}
