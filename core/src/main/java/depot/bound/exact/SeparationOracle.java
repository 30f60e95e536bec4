package depot.bound.exact;

import depot.bound.lp.FeasibleWeights;
import depot.bound.tiling.WeightedTiling;
import depot.spatial.Vectors;

/// Finds overloaded balls exactly, and fast enough to be asked in every round.
public sealed interface SeparationOracle permits SweepOracle, CandidateOracle {
  /// What a search of a random share of the balls found.
  ///
  /// @param balls the centres of overloaded ones
  /// @param expectedLoss an estimate of the weight that will be lost by the time none is overloaded
  /// @param shareOfProof the search's work, as a share of a search of all balls
  record Separation(Vectors balls, double expectedLoss, double shareOfProof) {}

  /// Some of the balls whose weight is above `limit`, found with about this share of a proof's
  /// work.
  Separation separate(WeightedTiling rows, double radius, double share, double limit);

  /// The proof, which checks every ball.
  FeasibleWeights makeFeasible(WeightedTiling rows, double radius);
}
