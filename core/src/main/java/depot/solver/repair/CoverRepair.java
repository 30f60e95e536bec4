package depot.solver.repair;

import depot.search.schedule.RepairSchedule;
import depot.search.schedule.Scheduler;
import depot.search.schedule.SiteSchedule;
import depot.solver.cover.CoverSearch;
import depot.solver.cover.MovePolicy;
import depot.solver.state.TentativeSolution;
import java.util.Optional;

/// Repairs by a [CoverSearch] with short moves. It works for any space and siting, but its moves
/// uncover drops outside the working set, so it needs many rounds.
final class CoverRepair implements SiteRepair {
  private static final double AUDIT_THRESHOLD_RADII = 0.995;

  /// After a first failure to cover, the radius rises by at most this share of the way to the
  /// start's.
  private static final double FIRST_RISE_SHARE = 1.0 / 16;

  private final DescentPolicy policy;
  private final RepairSchedule.ForCoverSearch schedule;

  CoverRepair(SiteSchedule sites, DescentPolicy policy, Scheduler span) {
    this.policy = policy;
    this.schedule = new RepairSchedule.ForCoverSearch(sites, span);
  }

  @Override
  public RepairSchedule schedule() {
    return schedule;
  }

  @Override
  public double auditThreshold() {
    return AUDIT_THRESHOLD_RADII;
  }

  @Override
  public Optional<TentativeSolution> repair(
      TentativeSolution wanted, double auditedRadius, CoverSearch search, boolean last) {
    double gap =
        Math.min(auditedRadius - wanted.radius(), policy.maxConcededGap() * wanted.radius());
    double target = wanted.radius() + schedule.shareToConcede() * gap;
    var start = new TentativeSolution(wanted.sites(), auditedRadius);
    return Optional.of(cover(start, target, search, policy, schedule))
        .filter(covered -> covered.radius() < auditedRadius);
  }

  /// Covers the working set at the target radius, or at ever longer ones while attempts time out.
  /// Returns `start` if no attempt below its radius succeeds.
  static TentativeSolution cover(
      TentativeSolution start,
      double target,
      CoverSearch search,
      DescentPolicy policy,
      RepairSchedule schedule) {
    double[][] latest = start.sites();
    double rise =
        ConstraintGeneration.TOLERANCE * target
            + Math.min(
                policy.maxFirstRise() * target, FIRST_RISE_SHARE * (start.radius() - target));
    for (double radius = target; 0 < radius && radius < start.radius() && !schedule.isOver(); ) {
      search.reset(latest, radius);
      boolean covered =
          search.run(
              MovePolicy.SHORT_MOVES, schedule.coverAttempt(policy.maxAttemptShare())::isOver);
      boolean usable = policy.allowed().test(search.sites());
      latest = usable ? search.sites() : start.sites();
      if (covered && usable) {
        return new TentativeSolution(latest, radius);
      }
      radius += rise;
      rise *= 2;
    }
    return start;
  }
}
