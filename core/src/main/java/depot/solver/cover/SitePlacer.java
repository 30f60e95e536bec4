package depot.solver.cover;

/// Finds the best position for one site among those that cover a *target*, an uncovered drop. For
/// one thread.
public interface SitePlacer {
  void setTarget(double[] target, double radius, MovePolicy policy);

  /// A position that covers the target and as much weight as can be found.
  ///
  /// @param site where the site stands now
  /// @param toBeat if no position covers more weight than this, any may be returned that claims no
  ///   more
  WeightedPosition place(double[] site, WeightedOffsets weighted, long toBeat);

  /// The allowed position nearest to the target.
  double[] nearestToTarget();

  record WeightedPosition(double[] at, long weight) {}
}
