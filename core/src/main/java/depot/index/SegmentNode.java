package depot.index;

/// A node of a segment's tree: all the segment's places in one cell of the grid.
///
/// @param start where the bytes of its subtree begin
/// @param offset where its record begins, which is last in the subtree
/// @param splitLevel the coarsest level that separates its places
/// @param places how many a leaf has; 0 for an inner node
/// @param decimalAxes one bit for each axis that a leaf codes in decimal
/// @param weight of its drops, in thousandths
/// @param weightCoding how a leaf packs its places' weights; see [SegmentLeaf]
/// @param link an inner node's left child, or the checksum of a leaf's places
/// @param box the least coordinate on each axis, then the greatest
public record SegmentNode(
    long start,
    long offset,
    int splitLevel,
    int places,
    int decimalAxes,
    long drops,
    long weight,
    int weightCoding,
    long link,
    double[] box) {
  public boolean isLeaf() {
    return places > 0;
  }

  public int axes() {
    return box.length / 2;
  }

  /// Whether a point is in its box.
  public boolean contains(double[] point, int offset) {
    for (int axis = 0; axis < axes(); axis++) {
      if (point[offset + axis] < low(axis) || point[offset + axis] > high(axis)) {
        return false;
      }
    }
    return true;
  }

  public double low(int axis) {
    return box[axis];
  }

  public double high(int axis) {
    return box[axes() + axis];
  }
}
