package depot.bound.raster;

import depot.geometry.Space;

/// A row of the linear programme, and of a certificate: a drop or a solid disc.
final class Row {
  /// The size of a drop.
  static final int DROP = -1;

  final double[] coordinates;
  final double[] vector = new double[3];

  /// An index into the [KernelTables], or [#DROP].
  final int size;

  float weight;

  /// The rounds since the row was last chosen by pricing.
  int age;

  /// Every point within `checkedRadius` of a disc's centre has a drop within this distance.
  double hole;

  double checkedRadius;

  Row(Space space, double[] coordinates, int size) {
    this.coordinates = coordinates;
    this.size = size;
    space.embed(coordinates, 0, vector, 0);
  }

  boolean isDrop() {
    return size == DROP;
  }
}
