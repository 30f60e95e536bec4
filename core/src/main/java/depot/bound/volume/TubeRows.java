package depot.bound.volume;

import depot.search.VectorSwitch;
import java.util.Arrays;

/// The stack on which a [TubeSearch] lists the rows that reach each tube of its path, and the
/// present tube. Lengths are in radii, from the corner of the region.
final class TubeRows {
  /// The square of a ball's radius, widened for the rounding of floats. A region is at most 2.5
  /// wide and 20 long. So a squared distance across a tube errs by under 5e-6, and a position along
  /// it by under 1e-5. The rest of this lengthens every interval by over 2e-5 at each end.
  static final float SQUARED_RADIUS = 1 + 5e-5f;

  static final int CROSS_AXES = 3;

  /// Each row's coordinates across the tubes.
  final float[][] across = new float[CROSS_AXES][0];

  float[] along = {};

  /// Each row's place among the region's neighbours.
  int[] places = {};

  /// For each row of the topmost list, counted from its start: the first bin in which a ball can
  /// hold it, and in the upper half the bin after the last.
  int[] spans = {};

  /// The middle and the half sides of the tube's cross-section.
  final float[] centre = new float[CROSS_AXES];

  final float[] half = new float[CROSS_AXES];

  /// Where the tube's first bin begins, how many there are to a radius, and how many in all.
  float low;

  float binsPerRadius;
  int bins;

  /// Makes room for this many rows, and for a whole vector after them.
  void reserve(int count) {
    if (count + VectorSwitch.MAX_LANES > places.length) {
      int capacity = 2 * count + VectorSwitch.MAX_LANES;
      Arrays.setAll(across, axis -> Arrays.copyOf(across[axis], capacity));
      along = Arrays.copyOf(along, capacity);
      places = Arrays.copyOf(places, capacity);
      spans = Arrays.copyOf(spans, capacity);
    }
  }

  int firstBin(int index) {
    return spans[index] & 0xffff;
  }

  int endBin(int index) {
    return spans[index] >>> Short.SIZE;
  }
}
