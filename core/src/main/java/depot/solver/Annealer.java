package depot.solver;

import depot.search.Deadline;

/// Moves all sites to better serve the drops in a *band* below the radius, which a [Relaxation]
/// narrows from sweep to sweep.
sealed interface Annealer permits HeavyBall, ConditionalModes {
  /// The width of the band, as a share of the radius, when this share of the time has gone.
  double bandAt(double fraction);

  void sweep(WorkingSet known, double band, Deadline deadline);

  /// The sites that may move.
  double[][] sites();

  /// A radius that most cells keep.
  double radius();
}
