package depot.plan;

import depot.geometry.Rounding;

/// The best that a planner has so far.
public record Progress(double seconds, double radius, double lowerBound) {
  public double factor() {
    return Rounding.factorUp(radius, lowerBound);
  }
}
