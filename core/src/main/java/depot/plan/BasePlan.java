package depot.plan;

import depot.geometry.Points;

/// What a what-if states of the plan that it started from.
///
/// @param id that plan's
/// @param closed the places of the sites that the question [closes][Settings#CLOSE], by their ids
/// @param clearance every site is farther than this from those: a tenth of that plan's radius, or 0
///   if none is closed
public record BasePlan(long id, Points closed, double clearance) {
  /// Checks the numbers.
  public BasePlan {
    Arguments.require(id >= 0, "basePlan", id, "at least 0");
    Arguments.require(
        clearance >= 0 && Double.isFinite(clearance), "the clearance", clearance, "at least 0");
  }

  /// Counts the places and does not list them, as [SiteConstraints#toString] does.
  @Override
  public String toString() {
    return "BasePlan[id=%s, closed=%s sites]".formatted(id, closed.size());
  }
}
