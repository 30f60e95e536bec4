package depot.plan;

import depot.spatial.Rounding;

/// The best that a planner has so far.
///
/// @param seconds since the question was asked
/// @param radius the best so far
/// @param lowerBound the best so far
/// @param sites if the fewest for a radius are sought, how many reach it; otherwise 0
/// @param leastSites if the fewest are sought, how many are proved to be needed; otherwise 0
public record PlanProgress(
    double seconds, double radius, double lowerBound, int sites, int leastSites) {

  /// The progress of a search for k sites.
  public PlanProgress(double seconds, double radius, double lowerBound) {
    this(seconds, radius, lowerBound, 0, 0);
  }

  /// The radius divided by the lower bound.
  public double factor() {
    return Rounding.factorUp(radius, lowerBound);
  }
}
