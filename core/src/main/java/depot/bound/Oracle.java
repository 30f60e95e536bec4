package depot.bound;

/// Finds overloaded balls exactly, and fast enough to be asked in every round.
sealed interface Oracle permits SweepOracle, CandidateOracle {
  /// Some of the balls whose load is above `limit`, found with about this share of a proof's work.
  Inspection inspect(Weighted rows, double radius, double share, double limit);

  /// The proof: it checks every ball.
  Shaved shave(Weighted rows, double radius);
}
