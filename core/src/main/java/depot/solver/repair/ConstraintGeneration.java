package depot.solver.repair;

import depot.search.Auditor;
import depot.search.schedule.RepairSchedule;
import depot.search.schedule.Scheduler;
import depot.solver.cover.CoverSearch;
import depot.solver.state.SearchState;
import depot.solver.state.TentativeSolution;
import java.util.Optional;

/// Constraint generation: audit the sites against all drops, add the violators to the working set,
/// cover them, and repeat until the audit confirms the radius.
///
/// Only an audit reports a radius, so a poor repair costs time and never correctness.
public final class ConstraintGeneration {
  /// The sites have converged once the audited radius is within this share of the wanted one.
  public static final double TOLERANCE = 3e-4;

  /// While there is time, each round of the last run closes this share of the gap to the goal.
  private static final double TIGHTENING_SHARE = 0.3;

  private final SearchState state;
  private final DescentPolicy policy;
  private final Scheduler span;
  private final SiteRepair repair;

  public ConstraintGeneration(SearchState state, DescentPolicy policy, Scheduler span) {
    this.state = state;
    this.policy = policy;
    this.span = span;
    this.repair =
        ProjectionRepair.appliesTo(state.problem())
            ? new ProjectionRepair(state, policy, span)
            : new CoverRepair(state.schedule(), policy, span);
  }

  public RepairSchedule schedule() {
    return repair.schedule();
  }

  /// Covers the working set with no audit, at a target radius or as near to it as is quickly found.
  public TentativeSolution cover(TentativeSolution start, double target, CoverSearch search) {
    return CoverRepair.cover(start, target, search, policy, schedule());
  }

  /// Ends early if a finer net arrives, or if the sites cannot beat the incumbent.
  ///
  /// @param goal the radius that the sites had on the working set before any audit
  /// @param last whether all the time that is left is for this run
  public TentativeSolution run(
      TentativeSolution start, double goal, CoverSearch search, double tolerance, boolean last) {
    TentativeSolution current = start;
    while (!span.isOver()) {
      double radius = current.radius();
      boolean aboveGoal = last && repair.canTighten() && radius > goal * (1 + TOLERANCE);
      if (radius >= state.incumbent().radius() && !aboveGoal) {
        break;
      }
      double audited =
          state
              .audit(current.sites(), repair.auditThreshold() * radius)
              .map(Auditor.AuditFindings::radius)
              .orElse(radius);
      var confirmed = new TentativeSolution(current.sites(), Math.max(radius, audited));
      boolean converged = audited <= radius * (1 + tolerance);
      boolean tighten = aboveGoal && repair.hasTimeToTighten(converged);
      if (span.isOver() || state.canRefine() || (converged && !tighten)) {
        return confirmed;
      }
      double wanted = tighten ? radius - TIGHTENING_SHARE * (radius - goal) : radius;
      Optional<TentativeSolution> repaired =
          repair.repair(new TentativeSolution(current.sites(), wanted), audited, search, last);
      if (repaired.isEmpty()) {
        return confirmed;
      }
      current = repaired.get();
    }
    return current;
  }
}
