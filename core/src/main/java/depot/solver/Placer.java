package depot.solver;

/// Finds the best place for one site among those that cover a hole. For one thread.
interface Placer {
  /// Turns to a new hole.
  void aim(double[] hole, double radius, double boldness);

  /// A place that covers the hole and as much weight as can be found.
  ///
  /// @param site where the site stands now
  /// @param toBeat places that cover no more weight than this are of no interest
  Placement place(double[] site, Stakes stakes, long toBeat);

  record Placement(double[] at, long weight) {}
}
