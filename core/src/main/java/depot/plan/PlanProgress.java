package depot.plan;

import depot.spatial.Rounding;

/// The best that a planner has so far.
///
/// @param sites if the fewest for a radius are sought, how many reach it; otherwise 0
/// @param leastSites and how many are proved to be needed
public record PlanProgress(
    double seconds, double radius, double lowerBound, int sites, int leastSites) {
  public PlanProgress(double seconds, double radius, double lowerBound) {
    this(seconds, radius, lowerBound, 0, 0);
  }

  public double factor() {
    return Rounding.factorUp(radius, lowerBound);
  }
}
