package depot.plan;

import depot.bound.Certificate;
import depot.geometry.Points;
import depot.geometry.Rounding;
import depot.geometry.Space;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// Sites, the radius that they reach over exactly the covered drops, and proof of how good it is.
///
/// @param id 0 until it is published
/// @param issuedAt when its final cut began
/// @param service absent from a one-round plan, whose radius is only an upper bound
/// @param movement present if the plan started from an earlier one
public record Plan(
    long id,
    Instant issuedAt,
    Question question,
    Coverage coverage,
    List<Integer> missing,
    Points sites,
    double radius,
    Certificate certificate,
    @Nullable Service service,
    @Nullable Movement movement,
    List<Step> steps) {

  /// What the final audit found: the farthest drop of all, and each site's drops and radius.
  public record Service(
      double[] farthestDrop, int farthestPartition, long[] drops, double[] radii) {}

  /// How far the sites stand from the nearest site of the plan that this one started from.
  ///
  /// @param moved the sites that are more than a tenth of the radius away
  public record Movement(long fromPlan, int moved, double meanDistance, double farthestDistance) {}

  /// What one of the five steps cost.
  public record Step(String name, double seconds, long bytesMoved) {}

  public Plan {
    missing = missing.stream().sorted().toList();
    steps = List.copyOf(steps);
  }

  public Space space() {
    return sites.space();
  }

  public boolean complete() {
    return missing.isEmpty();
  }

  public double lowerBound() {
    return certificate.lowerBound();
  }

  public double factor() {
    return Rounding.factorUp(radius, lowerBound());
  }

  public Plan withId(long newId) {
    return new Plan(
        newId,
        issuedAt,
        question,
        coverage,
        missing,
        sites,
        radius,
        certificate,
        service,
        movement,
        steps);
  }
}
