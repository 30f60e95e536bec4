package depot.solver;

import depot.geometry.Points;
import depot.search.HullSource;
import depot.search.HullSource.HullSummary;
import depot.search.Problem;
import depot.search.Solution;
import depot.search.schedule.AsyncCall;
import depot.search.schedule.HullSchedule;
import depot.search.schedule.Scheduler;
import depot.solver.hull.HullAnnealer;
import depot.solver.hull.HullRegion;
import java.util.Optional;

/// Fits searched sites to some new places, with no audit. Each place gets a site, those that are
/// missed least are removed, and polishing against remembered hulls spreads their gaps over about
/// ten sites each. See journal/bugs/a-hint-cost-the-result.md.
public final class HullRepair {
  private static final int ROUNDS = 8;
  private static final double BAND = 0.015;

  private HullRepair() {}

  /// Whether [#fit] has the hulls that it needs.
  public static boolean serves(Problem problem, Solution searched, HullSource hulls) {
    return hullsFor(problem, searched, hulls).isPresent();
  }

  /// At most k sites, and their radius over the hulls and the new drops. Empty unless the drops
  /// fill an area whose hulls are remembered.
  ///
  /// @param searched with the radius that they had before
  /// @param scheduler its span limits the wait for the places that the hulls lack. Polishing takes
  ///   a short time of its own
  public static Optional<Solution> fit(
      Problem problem, Solution searched, Points newDrops, HullSource hulls, Scheduler scheduler) {
    HullSummary summary = hullsFor(problem, searched, hulls).orElse(null);
    if (summary == null) {
      return Optional.empty();
    }
    AsyncCall<Optional<Points>> lacking = scheduler.start(() -> hulls.lacking(summary));
    HullRegion region = scheduler.compute(_ -> new HullRegion(problem.space(), summary));
    Points required =
        scheduler.await(lacking).flatMap(it -> it).map(newDrops::concat).orElse(newDrops);
    return scheduler.compute(loop -> {
      HullAnnealer annealer =
          HullAnnealer.from(
              searched.sites(), problem.k(), region, problem.fixed(), problem.k(), loop);
      annealer.require(required);
      Scheduler phase = HullSchedule.repairOfGaps(scheduler, problem.k());
      return annealer
          .polish(phase, HullSchedule.withAllOvertime(phase), ROUNDS, BAND)
          .map(cover -> new Solution(cover.sites(), cover.radius()));
    });
  }

  private static Optional<HullSummary> hullsFor(Problem problem, Solution sites, HullSource hulls) {
    return RadiusSearch.mayUseHulls(problem.withOrigin(sites.sites()), sites)
        ? hulls.remembered(sites.radius(), RadiusSearch.MIN_FULL_SHARE)
        : Optional.empty();
  }
}
