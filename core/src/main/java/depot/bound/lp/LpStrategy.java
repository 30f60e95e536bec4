package depot.bound.lp;

import depot.spatial.Vectors;

/// How a [PackingLp] gets its rows and its violated balls, and how its weights are proved feasible.
///
/// Where checking all balls is cheap, the weights can be fitted to every ball. Where that check is
/// the main cost, they must be smooth enough to pass it with little fitting.
public interface LpStrategy {
  /// Prepares to start from a certificate's rows, which the programme holds.
  default void startWarm(double radius) {}

  default void beginStage(double radius) {}

  /// The programme's balls are this many times as wide as the ones that are proved.
  double inflation();

  /// The step size of [IterativeScaling] during generation.
  double stepSize();

  /// Runs one round of generation, in which the rows may change. Returns an estimate of the weight
  /// that will be lost by the time no ball is overloaded.
  double generate(double radius, double stepSize);

  /// The centres of some overloaded balls.
  ///
  /// @param progress of convergence, from 0 to 1
  Vectors separate(double radius, double progress);

  /// Called before the proofs of a stage. It may scale the weights up, at a higher [#inflation].
  default void rescaleWeights() {}

  /// The proof, which checks every ball. It may raise the [#inflation] to end in time, so that must
  /// be read afterwards.
  FeasibleWeights makeFeasible(double radius);
}
