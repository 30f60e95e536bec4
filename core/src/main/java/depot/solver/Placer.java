package depot.solver;

/// Finds the best place for one site among those that cover a hole. For one thread.
interface Placer {
  /// Turns to a new hole.
  void aim(double[] hole, double radius, Manner manner);

  /// A place that covers the hole and as much weight as can be found.
  ///
  /// @param site where the site stands now
  /// @param toBeat if no place covers more weight than this, any may be returned that claims no
  ///   more
  Placement place(double[] site, Stakes stakes, long toBeat);

  /// The place nearest to the hole.
  double[] nearest();

  record Placement(double[] at, long weight) {}
}
