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
import depot.solver.hull.RemotePatches;
import depot.solver.state.Incumbent;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;

/// Anneals sites against the hulls of grid cells, in the stages of a [HullSchedule].
///
/// The hulls give the radius to within a few thousandths, so one audit after each stage is enough.
/// The drops that it finds must be covered from then on, and after the last stage the sites near
/// them are moved to do so.
///
/// A warm plan anneals from the earlier sites, with a price on moves, unless they are poor.
///
/// @param expectedRadius a guess at the radius that will be reached
/// @param maxMoved the most sites that may move from the problem's origin
record HullMethod(
    Problem problem,
    HullRegion region,
    double expectedRadius,
    int maxMoved,
    WorkingSet workingSet,
    Incumbent incumbent,
    SiteSchedule audits)
    implements SiteMethod {
  /// The share of a stage that goes to cooling. The rest is for polishing.
  private static final double COOLING_SHARE = 0.88;

  private static final int COOLING_ROUNDS_PER_POLISHING_ROUND = 4;
  private static final int MIN_POLISHING_ROUNDS = 8;

  /// The bands at which polishing starts, as shares of the radius: after cooling, and in a repair.
  private static final double POLISHING_BAND = 0.03;

  private static final double WARM_POLISHING_BAND = 0.015;
  private static final double REPAIR_BAND = 0.008;

  /// The last stage starts from a lattice if the warm stage before it ended this many times above a
  /// quick one from a lattice. A regular layout has no site that is cheap to free.
  private static final double MAX_WARM_RATIO = 1.04;

  /// An audit looks for drops beyond this share of the radius over the hulls.
  private static final double AUDIT_THRESHOLD = 0.995;

  @Override
  public String name() {
    return "sites by hull annealing";
  }

  @Override
  public boolean improve(Scheduler span) {
    var serves = new AtomicBoolean(true);
    var schedule = new HullSchedule(audits, span, problem.k(), !problem.origin().isEmpty());
    try (var remote = new RemotePatches(region, span)) {
      if (problem.origin().isEmpty()) {
        // The workers build their regions while the first sites are laid.
        var _ = remote.idle();
      }
      schedule
          .withOvertime()
          .runAbortably(loop -> serves.set(anneal(span, schedule, remote, loop)));
    }
    return serves.get();
  }

  private boolean anneal(
      Scheduler span, HullSchedule schedule, RemotePatches remote, ParallelLoop loop) {
    boolean limited = maxMoved < problem.k();
    boolean warm = !problem.origin().isEmpty();
    int earlyStages = schedule.earlyStages();
    double rival = Double.POSITIVE_INFINITY;
    if (warm && earlyStages > 0) {
      rival = quickRadiusFromLattice(schedule, remote, loop);
      warm = fromOrigin(loop).targetRadius() <= rival;
      earlyStages = Math.max(1, earlyStages - 1);
    }
    if (limited && (!warm || earlyStages == 0)) {
      // Only the cover search keeps within a limit at every step.
      return false;
    }
    HullAnnealer annealer = warm ? fromOrigin(loop) : fromLattice(schedule.rounds(span), loop);
    AsyncCall<AuditFindings> audit = null;
    Optional<Cover> cover = Optional.empty();
    for (int following = earlyStages; following >= 0 && !span.isOver(); following--) {
      if (warm && cover.isPresent()) {
        warm = limited || following > 0 || cover.get().radius() < MAX_WARM_RATIO * rival;
        // A shorter stage has spent the moves less well, and they are seldom taken back.
        annealer = warm ? fromOrigin(loop) : fromLattice(schedule.rounds(span), loop);
      }
      Scheduler stage = schedule.stage(following);
      int rounds = schedule.rounds(stage);
      annealer.cool(stage.share(COOLING_SHARE), rounds, remote);
      if (audit != null && audit.isDone()) {
        absorb(audit, annealer, remote, span);
      }
      rounds = Math.max(MIN_POLISHING_ROUNDS, rounds / COOLING_ROUNDS_PER_POLISHING_ROUND);
      cover =
          annealer.polish(
              stage.share(1),
              schedule.polishingLimit(),
              rounds,
              warm ? WARM_POLISHING_BAND : POLISHING_BAND);
      if (cover.isEmpty()) {
        return false;
      }
      schedule.endOvertime();
      audit = limited && annealer.countMoved() > maxMoved ? null : startAudit(cover.get());
    }
    Scheduler wait = schedule.withGrace();
    while (audit != null && cover.isPresent() && absorb(audit, annealer, remote, wait)) {
      wait = span;
      cover = repaired(annealer, schedule);
      audit = cover.map(this::startAudit).orElse(null);
    }
    return true;
  }

  private static Optional<Cover> repaired(HullAnnealer annealer, HullSchedule schedule) {
    return schedule.repair().flatMap(s -> annealer.polish(s, s, MIN_POLISHING_ROUNDS, REPAIR_BAND));
  }

  private HullAnnealer fromLattice(int rounds, ParallelLoop loop) {
    return new HullAnnealer(region, problem.fixed(), problem.k(), expectedRadius, rounds, loop);
  }

  private HullAnnealer fromOrigin(ParallelLoop loop) {
    HullAnnealer annealer =
        HullAnnealer.from(problem.origin(), maxMoved, region, problem.fixed(), problem.k(), loop);
    annealer.require(workingSet.added());
    return annealer;
  }

  /// What the shortest stage reaches if all sites may move. A long one would gain a few per cent
  /// more, which pays the [MovePenalty]. So earlier sites with a longer radius are not worth
  /// keeping.
  private double quickRadiusFromLattice(
      HullSchedule schedule, RemotePatches remote, ParallelLoop loop) {
    Scheduler stage = schedule.stage(schedule.earlyStages());
    int rounds = schedule.rounds(stage);
    HullAnnealer annealer = fromLattice(rounds, loop);
    annealer.cool(stage.share(COOLING_SHARE), rounds, remote);
    return annealer
        .polish(stage.share(1), stage.share(1), MIN_POLISHING_ROUNDS, POLISHING_BAND)
        .map(Cover::radius)
        .orElse(Double.POSITIVE_INFINITY);
  }

  private AsyncCall<AuditFindings> startAudit(Cover cover) {
    double threshold = AUDIT_THRESHOLD * problem.space().toChord(cover.radius());
    return incumbent.startAudit(cover.sites(), Math.min(threshold, incumbent.radius()));
  }

  /// Waits for an audit, passes on its violators, and says whether it ended in time.
  private boolean absorb(
      AsyncCall<AuditFindings> audit, HullAnnealer annealer, RemotePatches remote, Scheduler span) {
    Optional<Points> violators = span.await(audit).map(AuditFindings::violators);
    violators.ifPresent(annealer::require);
    violators.ifPresent(remote::require);
    violators.ifPresent(workingSet::add);
    return violators.isPresent();
  }
}
