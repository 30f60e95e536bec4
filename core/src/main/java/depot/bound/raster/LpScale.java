package depot.bound.raster;

import depot.geometry.Space;

/// The lengths that are fixed when a [RasterLp] starts. Its tiles and tables follow from these.
///
/// @param proofNodes see [Round.Effort#proofNodes]
record LpScale(Space space, double firstBound, int proofNodes) {
  private static final double TILE_SIDE_BOUNDS = 0.9;

  /// The tiles and tables serve bounds in this range, as multiples of the first.
  private static final double MIN_BOUND_RATIO = 0.85;

  private static final double MAX_BOUND_RATIO = 1.2;

  double side() {
    return TILE_SIDE_BOUNDS * firstBound;
  }

  double minBound() {
    return MIN_BOUND_RATIO * firstBound;
  }

  double maxBound() {
    return MAX_BOUND_RATIO * firstBound;
  }

  KernelTables newTables() {
    double maxScale =
        KernelTables.scale(
            space, KernelTables.SIZES - 1, (1 + RowPricing.MAX_HOLE_BOUNDS) * maxBound());
    return new KernelTables(space, side(), proofNodes, minBound(), maxScale);
  }
}
