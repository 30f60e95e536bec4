package depot.bound.raster;

import depot.geometry.Space;

/// The lengths that are fixed when a [RasterLp] starts. Its tiles and tables follow from these.
///
/// @param side of a tile
/// @param proofNodes see [Round.Effort#proofNodes]
record LpScale(Space space, double firstBound, double side, int proofNodes) {
  /// A round's time follows the number of tiles. A search with less work than this has larger ones,
  /// since six rounds on those prove more than three on small ones.
  private static final double MIN_WORK_FOR_SMALLEST_TILES = 0.7;

  private static final double MIN_SIDE_BOUNDS = 0.9;
  private static final double MAX_SIDE_BOUNDS = 1.8;

  /// The margins for the sphere's curvature hold for tiles of this side.
  private static final double MAX_SIDE_METRES = 630_000;

  /// The tiles and tables serve bounds in this range, as multiples of the first.
  private static final double MIN_BOUND_RATIO = 0.85;

  private static final double MAX_BOUND_RATIO = 1.2;

  /// @param work that of the whole search: see [Round.Effort#of]
  static LpScale of(Space space, double firstBound, double work) {
    double growth = Math.sqrt(Math.max(1, MIN_WORK_FOR_SMALLEST_TILES / work));
    double side = firstBound * Math.min(MAX_SIDE_BOUNDS, MIN_SIDE_BOUNDS * growth);
    return new LpScale(
        space,
        firstBound,
        space == Space.GEO ? Math.min(side, MAX_SIDE_METRES) : side,
        Round.Effort.proofNodes(work));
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
