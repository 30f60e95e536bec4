package depot.solver;

import depot.geometry.Points;
import depot.search.Auditor.AuditFindings;
import depot.search.Problem;
import depot.search.Solution;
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
/// A warm plan anneals from the earlier sites, with a price on moves, unless they are poor.
///
/// @param lacking brings drops of the places that are newer than the region
/// @param expectedRadius a guess at the radius that will be reached
/// @param maxMoved the most sites that may move from the problem's origin
record HullMethod(
    Problem problem,
    HullRegion region,
    AsyncCall<Optional<Points>> lacking,
    double expectedRadius,
    int maxMoved,
    WorkingSet workingSet,
    Incumbent incumbent,
    SiteSchedule audits)
    implements SiteMethod {
  /// The share of a stage that goes to cooling. The rest is for polishing.
  private static final double COOLING_SHARE = 0.88;

  /// The same in a short search, whose polishing would otherwise have only a round or two.
  private static final double SHORT_COOLING_SHARE = 0.78;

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

  /// The same in a search of one stage, whose coarse hulls may overstate the radius.
  private static final double COARSE_AUDIT_THRESHOLD = 0.98;

  /// An audit seldom finds a radius above this multiple of that over the hulls.
  private static final double UNAUDITED_RADIUS_RATIO = 1.01;

  /// The same in a search that is not short, whose hulls are finer and newer. Other planners' sites
  /// compete with that estimate.
  private static final double LONG_UNAUDITED_RADIUS_RATIO = 1.002;

  @Override
  public String name() {
    return "sites by hull annealing";
  }

  @Override
  public boolean improve(Scheduler span) {
    var serves = new AtomicBoolean(true);
    var schedule = new HullSchedule(audits, span, problem.k(), !problem.origin().isEmpty());
    schedule.withOvertime().runAbortably(loop -> serves.set(anneal(span, schedule, loop)));
    return serves.get();
  }

  private boolean anneal(Scheduler span, HullSchedule schedule, ParallelLoop loop) {
    boolean limited = maxMoved < problem.k();
    boolean warm = !problem.origin().isEmpty();
    if (incumbent.takesUnaudited() && schedule.isTooShortForAudits()) {
      HullAnnealer annealer = fromLattice(schedule.rounds(span), loop);
      Scheduler stage = schedule.unauditedStage();
      int rounds = schedule.rounds(stage);
      annealer.cool(stage.share(SHORT_COOLING_SHARE), schedule.coolingLimit(stage), rounds);
      Optional<Cover> cover = polish(annealer, stage, rounds, POLISHING_BAND, schedule);
      cover.ifPresent(it -> offerUnaudited(it, schedule));
      return cover.isPresent();
    }
    int earlyStages = schedule.earlyStages();
    double rival = Double.POSITIVE_INFINITY;
    if (warm && earlyStages > 0) {
      rival = quickRadiusFromLattice(schedule, loop);
      warm = fromOrigin(loop).targetRadius() <= (1 + MovePenalty.PENALTY_FOR_MOVING_ALL) * rival;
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
      boolean endsUnaudited =
          following == 0 && audit != null && incumbent.takesUnaudited() && schedule.hasSlowAudits();
      Scheduler stage = endsUnaudited ? schedule.unauditedStage() : schedule.stage(following);
      int rounds = schedule.rounds(stage);
      annealer.cool(stage.share(COOLING_SHARE), schedule.coolingLimit(stage), rounds);
      if (audit != null && audit.isDone()) {
        absorb(audit, annealer, span);
      }
      cover =
          polish(annealer, stage, rounds, warm ? WARM_POLISHING_BAND : POLISHING_BAND, schedule);
      if (cover.isEmpty()) {
        return false;
      }
      schedule.endOvertime();
      if (endsUnaudited) {
        offerUnaudited(cover.get(), schedule);
        return true;
      }
      // A later stage with fewer moves could not replace sites with a slightly shorter radius.
      boolean rejected =
          limited
              ? annealer.countMoved() > maxMoved
              : warm && following > 0 && annealer.hasMovedTooMany();
      audit = rejected ? null : startAudit(cover.get(), schedule);
    }
    Scheduler wait = schedule.withGrace();
    while (audit != null && cover.isPresent() && absorb(audit, annealer, wait)) {
      wait = span;
      cover = repaired(annealer, schedule);
      audit = cover.map(it -> startAudit(it, schedule)).orElse(null);
    }
    if (audit != null && !audit.isDone()) {
      cover.ifPresent(it -> offerUnaudited(it, schedule));
    }
    return true;
  }

  private static Optional<Cover> polish(
      HullAnnealer annealer,
      Scheduler stage,
      int coolingRounds,
      double band,
      HullSchedule schedule) {
    int rounds = Math.max(MIN_POLISHING_ROUNDS, coolingRounds / COOLING_ROUNDS_PER_POLISHING_ROUND);
    return annealer.polish(stage.share(1), schedule.polishingLimit(), rounds, band);
  }

  private void offerUnaudited(Cover cover, HullSchedule schedule) {
    double ratio = schedule.wasShort() ? UNAUDITED_RADIUS_RATIO : LONG_UNAUDITED_RADIUS_RATIO;
    incumbent.offerUnaudited(new Solution(cover.sites(), ratio * cover.radius()));
  }

  private static Optional<Cover> repaired(HullAnnealer annealer, HullSchedule schedule) {
    return schedule.repair().flatMap(s -> annealer.polish(s, s, MIN_POLISHING_ROUNDS, REPAIR_BAND));
  }

  private HullAnnealer fromLattice(int rounds, ParallelLoop loop) {
    var annealer =
        new HullAnnealer(region, problem.fixed(), problem.k(), expectedRadius, rounds, loop);
    annealer.requireOnArrival(lacking);
    return annealer;
  }

  private HullAnnealer fromOrigin(ParallelLoop loop) {
    HullAnnealer annealer =
        HullAnnealer.from(problem.origin(), maxMoved, region, problem.fixed(), problem.k(), loop);
    annealer.require(workingSet.added());
    return annealer;
  }

  /// What the shortest stage reaches if all sites may move. Earlier sites are not worth keeping if
  /// they are worse by more than the [MovePenalty].
  private double quickRadiusFromLattice(HullSchedule schedule, ParallelLoop loop) {
    Scheduler stage = schedule.stage(schedule.earlyStages());
    int rounds = schedule.rounds(stage);
    HullAnnealer annealer = fromLattice(rounds, loop);
    annealer.cool(stage.share(COOLING_SHARE), schedule.coolingLimit(stage), rounds);
    return annealer
        .polish(stage.share(1), stage.share(1), MIN_POLISHING_ROUNDS, POLISHING_BAND)
        .map(Cover::radius)
        .orElse(Double.POSITIVE_INFINITY);
  }

  private AsyncCall<AuditFindings> startAudit(Cover cover, HullSchedule schedule) {
    double share = schedule.earlyStages() == 0 ? COARSE_AUDIT_THRESHOLD : AUDIT_THRESHOLD;
    double threshold = share * problem.space().toChord(cover.radius());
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
