package depot.solver.hull;

/// The energy that annealing lowers in one round. A point of the region at distance `d` from its
/// site costs `(d - radius + band)²` if it is in the band or beyond, and `weight · (d - radius)²`
/// more if it is beyond the radius. Energies are in units of `band²`. In a warm plan, each site
/// that has moved costs a [MovePrice] too.
///
/// @param radius the target
/// @param band the width of the band below the target
record Objective(
    HullRegion region,
    RimPoints rim,
    PenaltyWeights weights,
    MovePrice moves,
    double radius,
    double band) {
  /// A site sees the region up to this many radii away.
  static final double SIGHT_RADII = 1.6;

  /// Every rim point is kept within this many radii of a site, so that it costs energy.
  static final double MAX_GAP_RADII = 1.55;

  double sight() {
    return SIGHT_RADII * radius;
  }

  /// Points nearer than this cost nothing.
  double freeRadius() {
    return radius - band;
  }
}
