package depot.solver.repair;

import depot.search.schedule.RepairSchedule;
import depot.solver.cover.CoverSearch;
import depot.solver.state.TentativeSolution;
import java.util.Optional;

/// The step of [ConstraintGeneration] that covers the violators which an audit has added.
sealed interface SiteRepair permits CoverRepair, ProjectionRepair {
  RepairSchedule schedule();

  /// Audits also add the drops beyond this share of the radius, which a repair could uncover.
  double auditThreshold();

  /// Whether a repair can also lower the radius, if [#hasTimeToTighten].
  default boolean canTighten() {
    return false;
  }

  /// @param converged whether the latest audit confirmed the radius
  default boolean hasTimeToTighten(boolean converged) {
    return false;
  }

  /// Sites that cover the working set, or empty if none were found that beat the audited radius.
  ///
  /// @param wanted the audited sites, and the radius that they should keep
  /// @param last whether all the time that is left is for this constraint generation
  Optional<TentativeSolution> repair(
      TentativeSolution wanted, double auditedRadius, CoverSearch search, boolean last);
}
