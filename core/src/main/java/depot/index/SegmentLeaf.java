package depot.index;

import depot.geometry.Weights;
import java.util.Arrays;

/// The places of one leaf, and their packing into bits. One instance is filled again and again.
///
/// Each axis is a column of integer codes, less the code of the box's low edge, in as few bits as
/// the box's width needs. A code is the coordinate in units of 1e-7 if that is lossless for the
/// whole column, and otherwise the double's own bits. The next column holds each count less one.
///
/// A last column holds each place's weight, unless every drop weighs 1. The low byte of the node's
/// `weightCoding` is that column's width, or 0, and the high byte says by which power of ten its
/// thousandths were divided.
public final class SegmentLeaf {
  /// An audit's work grows with the square root of this; the tree's share of the bytes falls with
  /// it.
  static final int CAPACITY = 128;

  /// Six columns of 64 bits, and room for the last access to overhang.
  static final int MAX_BYTES = (6 * CAPACITY + 2) * Long.BYTES;

  private static final double DECIMAL_UNITS = 1e7;

  private static final long[] WEIGHT_STEPS = {1, 10, 100, Weights.UNIT};

  private final int axes;
  final double[] coordinates;
  final long[] counts = new long[CAPACITY + 1];
  final long[] weights = new long[CAPACITY + 1];

  /// False if every drop weighs 1, and the [#weights] are not filled in.
  boolean weighted;

  final byte[] bytes = new byte[MAX_BYTES];
  int size;

  SegmentLeaf(int axes) {
    this.axes = axes;
    this.coordinates = new double[(CAPACITY + 1) * axes];
  }

  public int size() {
    return size;
  }

  /// Packed place after place; only the first [#size] count.
  public double[] coordinates() {
    return coordinates;
  }

  public long count(int place) {
    return counts[place];
  }

  /// What the drops at a place weigh, in thousandths.
  public long weight(int place) {
    return weighted ? weights[place] : counts[place] * Weights.UNIT;
  }

  static int packedBytes(SegmentNode leaf) {
    int bitsEach = countWidth(leaf) + weightWidth(leaf.weightCoding());
    for (int axis = 0; axis < leaf.axes(); axis++) {
      bitsEach += width(leaf, axis);
    }
    return Math.ceilDiv(bitsEach * leaf.places(), Byte.SIZE);
  }

  /// Unpacks the first `places` only, and says whether they all lie in the node's box.
  boolean unpack(SegmentNode leaf, int places) {
    size = places;
    int column = 0;
    boolean inBox = true;
    for (int axis = 0; axis < axes; axis++) {
      boolean decimal = isDecimal(leaf, axis);
      long base = code(leaf.low(axis), decimal);
      long span = code(leaf.high(axis), decimal) - base;
      int width = width(leaf, axis);
      inBox &= unpackAxis(axis, column, width, base, span, decimal);
      column += width * leaf.places();
    }
    int width = countWidth(leaf);
    if (width == 0) {
      Arrays.fill(counts, 0, places, 1);
    }
    for (int place = 0; width > 0 && place < places; place++) {
      counts[place] = 1 + get(column + place * width, width);
    }
    column += width * leaf.places();
    width = weightWidth(leaf.weightCoding());
    weighted = width > 0;
    for (int place = 0; weighted && place < places; place++) {
      weights[place] = get(column + place * width, width) * weightStep(leaf.weightCoding());
    }
    return inBox;
  }

  private boolean unpackAxis(
      int axis, int column, int width, long base, long span, boolean decimal) {
    long outside = 0;
    int end = size * axes;
    if (width > 56) {
      for (int at = axis, bit = column; at < end; at += axes, bit += width) {
        long offset = get(bit, width);
        outside |= Long.compareUnsigned(offset, span) > 0 ? -1 : 0;
        coordinates[at] = value(base + offset, decimal);
      }
      return outside == 0;
    }
    long mask = (1L << width) - 1;
    for (int at = axis, bit = column; at < end; at += axes, bit += width) {
      long offset = (long) SegmentFormat.LONG.get(bytes, bit >>> 3) >>> (bit & 7) & mask;
      outside |= span - offset;
      coordinates[at] = value(base + offset, decimal);
    }
    return outside >= 0;
  }

  private long get(int bit, int width) {
    int at = bit >>> 3;
    int shift = bit & 7;
    long value = (long) SegmentFormat.LONG.get(bytes, at) >>> shift;
    if (width > 56) {
      value |= (long) bytes[at + Long.BYTES] << 1 << (63 - shift);
    }
    return width == Long.SIZE ? value : value & ((1L << width) - 1);
  }

  static boolean isDecimal(SegmentNode leaf, int axis) {
    return (leaf.decimalAxes() >> axis & 1) == 1;
  }

  static int width(SegmentNode leaf, int axis) {
    boolean decimal = isDecimal(leaf, axis);
    return Long.SIZE
        - Long.numberOfLeadingZeros(code(leaf.high(axis), decimal) - code(leaf.low(axis), decimal));
  }

  static int countWidth(SegmentNode leaf) {
    return Long.SIZE - Long.numberOfLeadingZeros(leaf.drops() - leaf.places());
  }

  /// The most compact coding for the weights of the first places.
  int weightCoding(int places) {
    if (!weighted) {
      return 0;
    }
    boolean plain = true;
    int power = WEIGHT_STEPS.length - 1;
    long greatest = 0;
    for (int place = 0; place < places; place++) {
      plain &= weights[place] == counts[place] * Weights.UNIT;
      greatest = Math.max(greatest, weights[place]);
      while (weights[place] % WEIGHT_STEPS[power] != 0) {
        power--;
      }
    }
    int width = Long.SIZE - Long.numberOfLeadingZeros(greatest / WEIGHT_STEPS[power]);
    return plain ? 0 : power << Byte.SIZE | width;
  }

  static boolean isWeightCoding(int coding) {
    return weightWidth(coding) < Long.SIZE && coding >> Byte.SIZE < WEIGHT_STEPS.length;
  }

  static int weightWidth(int coding) {
    return coding & 0xFF;
  }

  static long weightStep(int coding) {
    return WEIGHT_STEPS[coding >> Byte.SIZE];
  }

  static long code(double value, boolean decimal) {
    return decimal
        ? (long) Math.rint(value * DECIMAL_UNITS)
        : ordered(Double.doubleToRawLongBits(value));
  }

  static double value(long code, boolean decimal) {
    return decimal ? code / DECIMAL_UNITS : Double.longBitsToDouble(ordered(code));
  }

  /// Makes a double's bits compare as the double does; it is its own inverse.
  private static long ordered(long bits) {
    return bits ^ (bits >> 63 >>> 1);
  }
}
