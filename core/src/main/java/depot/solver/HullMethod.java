package depot.solver;

import depot.geometry.Points;
import depot.search.Auditor.AuditFindings;
import depot.search.Problem;
import depot.search.schedule.AsyncCall;
import depot.search.schedule.HullSchedule;
import depot.search.schedule.ParallelLoop;
import depot.search.schedule.Scheduler;
import depot.search.schedule.SiteSchedule;
import depot.search.workingset.WorkingSet;
import depot.solver.hull.HullAnnealer;
import depot.solver.hull.HullAnnealer.Cover;
import depot.solver.hull.HullRegion;
import depot.solver.state.Incumbent;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;

/// Anneals sites against the hulls of grid cells, in the stages of a [HullSchedule].
///
/// The hulls give the radius to within a few thousandths, so one audit after each stage is enough.
/// The drops that it finds must be covered from then on, and after the last stage the sites near
/// them are moved to do so.
///
/// @param expectedRadius a guess at the radius that will be reached
record HullMethod(
    Problem problem,
    HullRegion region,
    double expectedRadius,
    WorkingSet workingSet,
    Incumbent incumbent,
    SiteSchedule audits)
    implements SiteMethod {
  /// The share of a stage that goes to cooling. The rest is for polishing.
  private static final double COOLING_SHARE = 0.85;

  private static final int COOLING_ROUNDS_PER_POLISHING_ROUND = 4;
  private static final int MIN_POLISHING_ROUNDS = 8;

  /// The bands at which polishing starts, as shares of the radius: after cooling, and in a repair.
  private static final double POLISHING_BAND = 0.03;

  private static final double REPAIR_BAND = 0.008;

  /// An audit looks for drops beyond this share of the radius over the hulls.
  private static final double AUDIT_THRESHOLD = 0.995;

  @Override
  public String name() {
    return "sites by hull annealing";
  }

  @Override
  public boolean improve(Scheduler span) {
    var serves = new AtomicBoolean(true);
    span.runAbortably(loop -> serves.set(anneal(span, loop)));
    return serves.get();
  }

  private boolean anneal(Scheduler span, ParallelLoop loop) {
    var schedule = new HullSchedule(audits, span, problem.k());
    var annealer =
        new HullAnnealer(
            region, problem.fixed(), problem.k(), expectedRadius, schedule.rounds(span), loop);
    AsyncCall<AuditFindings> audit = null;
    Optional<Cover> cover = Optional.empty();
    for (int following = schedule.earlyStages(); following >= 0 && !span.isOver(); following--) {
      Scheduler stage = schedule.stage(following);
      int rounds = schedule.rounds(stage);
      annealer.cool(stage.share(COOLING_SHARE), rounds);
      if (audit != null && audit.isDone()) {
        absorb(audit, annealer, span);
      }
      rounds = Math.max(MIN_POLISHING_ROUNDS, rounds / COOLING_ROUNDS_PER_POLISHING_ROUND);
      cover = annealer.polish(stage.share(1), schedule.overtime(), rounds, POLISHING_BAND);
      if (cover.isEmpty()) {
        return false;
      }
      audit = startAudit(cover.get());
    }
    Scheduler wait = schedule.withGrace();
    while (audit != null && cover.isPresent() && absorb(audit, annealer, wait)) {
      wait = span;
      cover =
          schedule.repair().flatMap(s -> annealer.polish(s, s, MIN_POLISHING_ROUNDS, REPAIR_BAND));
      audit = cover.map(this::startAudit).orElse(null);
    }
    return true;
  }

  private AsyncCall<AuditFindings> startAudit(Cover cover) {
    double threshold = AUDIT_THRESHOLD * problem.space().toChord(cover.radius());
    return incumbent.startAudit(cover.sites(), Math.min(threshold, incumbent.radius()));
  }

  /// Waits for an audit, passes on its violators, and says whether it ended in time.
  private boolean absorb(AsyncCall<AuditFindings> audit, HullAnnealer annealer, Scheduler span) {
    Optional<Points> violators = span.await(audit).map(AuditFindings::violators);
    violators.ifPresent(annealer::require);
    violators.ifPresent(workingSet::add);
    return violators.isPresent();
  }
}
