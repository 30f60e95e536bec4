package depot.solver.repair;

import depot.plan.Siting;
import depot.search.Problem;
import depot.search.schedule.RepairSchedule;
import depot.search.schedule.Scheduler;
import depot.solver.cover.CoverSearch;
import depot.solver.state.SearchState;
import depot.solver.state.TentativeSolution;
import java.util.Optional;

/// Repairs by [SuccessiveProjection], which moves many sites a little and also covers the drops
/// between those of the working set. A [CoverSearch] moves the few sites that need a long move.
final class ProjectionRepair implements SiteRepair {
  /// Projection moves every site, so it must know every drop that this could uncover.
  private static final double AUDIT_THRESHOLD_RADII = 0.97;

  private static final double MAX_MOVE_RADII = 0.04;

  /// The share of the sites that projection may leave to the cover search.
  private static final double MAX_VIOLATING_SHARE = 0.02;

  private static final long OPERATIONS_PER_CONSTRAINT = 3_000;

  private final SearchState state;
  private final DescentPolicy policy;
  private final RepairSchedule.ForProjection schedule;

  ProjectionRepair(SearchState state, DescentPolicy policy, Scheduler span) {
    this.state = state;
    this.policy = policy;
    this.schedule = new RepairSchedule.ForProjection(state.schedule(), span);
  }

  /// It needs sites that may stand anywhere on a surface.
  static boolean appliesTo(Problem problem) {
    return problem.siting() instanceof Siting.Anywhere && problem.space().axes() == 2;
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
  public boolean canTighten() {
    return true;
  }

  @Override
  public boolean hasTimeToTighten(boolean converged) {
    return schedule.hasTimeToTighten(converged);
  }

  @Override
  public Optional<TentativeSolution> repair(
      TentativeSolution wanted, double auditedRadius, CoverSearch search, boolean last) {
    int maxViolating =
        last && schedule.hasTimeToDefer()
            ? (int) Math.ceil(MAX_VIOLATING_SHARE * wanted.sites().length)
            : 0;
    // Short moves add up, and a question's limit on moves is strict.
    boolean limited = state.problem().maxMoved() < state.problem().k();
    return Optional.of(schedule.time(() -> projectAndCover(wanted, maxViolating, search)))
        .filter(repaired -> !limited || policy.allowed().test(repaired.sites()));
  }

  private TentativeSolution projectAndCover(
      TentativeSolution wanted, int maxViolating, CoverSearch search) {
    TentativeSolution projected = project(wanted, maxViolating);
    var reached = new TentativeSolution(projected.sites(), state.radiusOf(projected.sites()));
    if (reached.radius() <= projected.radius() * (1 + ConstraintGeneration.TOLERANCE)) {
      return projected;
    }
    // Long moves uncover drops outside the working set. A second projection covers most of them.
    return project(
        CoverRepair.cover(reached, projected.radius(), search, policy, schedule), maxViolating);
  }

  private TentativeSolution project(TentativeSolution wanted, int maxViolating) {
    double[][] depots = state.withFixed(wanted.sites());
    double maxMove = MAX_MOVE_RADII * wanted.radius();
    var constraints =
        ActiveConstraints.of(state.drops(), depots, wanted.radius(), maxMove, state.loop());
    state.loop().countWork(OPERATIONS_PER_CONSTRAINT * constraints.drops().size());
    return new SuccessiveProjection(state.problem(), constraints, depots, maxMove)
        .run(wanted.radius(), maxViolating, state.scheduler()::isOver);
  }
}
