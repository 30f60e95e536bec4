package depot.solver;

/// How readily a [Descent] gives up radius in order to settle in time.
///
/// @param widestGap of what an audit finds beyond the radius, no more than this share of the radius
///   is open to concession
/// @param afterFailure the most that a first failure to cover adds, as a share of the radius
/// @param patience the share of the time left that one attempt to cover may take
record Concessions(double widestGap, double afterFailure, double patience) {
  static final Concessions READY = new Concessions(Double.MAX_VALUE, 0.01, 0.125);

  /// For sites that held their radius before. A wide gap is then a stray drop, which a few moves
  /// cover, and no sign that the radius is out of reach.
  static final Concessions GRUDGING = new Concessions(0.004, 0.0025, 0.25);
}
