package depot.solver.anneal;

import depot.solver.index.BucketIndex;
import java.util.function.BooleanSupplier;

/// Moves all sites to better serve the drops in a *band* below the radius, which [Annealing]
/// narrows from sweep to sweep.
public sealed interface Annealer permits HeavyBall, IteratedConditionalModes {
  /// The width of the band, as a share of the radius, when this share of the time has gone.
  double bandAt(double fraction);

  void sweep(BucketIndex index, double band, BooleanSupplier stop);

  /// The sites that may move.
  double[][] sites();

  /// The top of the band: a radius that most clusters stay within.
  double radius();
}
