package depot.solver;

import depot.geometry.Points;
import depot.geometry.Space;
import depot.search.HullSource;
import depot.search.HullSource.HullSummary;
import depot.search.Problem;
import depot.search.Solution;
import depot.search.schedule.AsyncCall;
import depot.search.schedule.HullSchedule;
import depot.search.schedule.Scheduler;
import depot.solver.hull.HullAnnealer;
import depot.solver.hull.HullRegion;
import depot.spatial.Area;
import depot.spatial.CellHulls;
import java.util.HashSet;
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

  /// The same for the free sites of a neighbourhood, against the hulls near them.
  ///
  /// @param area the hulls may reach beyond it
  public static Optional<Points> fit(
      Neighbourhood near, Points required, Area area, HullSource hulls, Scheduler span) {
    Problem problem = near.problem();
    Points all = near.free().concat(near.held());
    HullSummary summary =
        RadiusSearch.mayUseHulls(problem.withOrigin(all), new Solution(all, near.radius()))
            ? hulls.remembered(near.radius(), RadiusSearch.MIN_FULL_SHARE).orElse(null)
            : null;
    CellHulls cells = summary == null ? CellHulls.EMPTY : cellsNear(near, area, summary);
    if (summary == null || cells.size() == 0) {
      return Optional.empty();
    }
    return span.compute(loop -> {
      var region = new HullRegion(problem.space(), new HullSummary(summary.exponent(), cells));
      HullAnnealer annealer =
          HullAnnealer.from(near.free(), problem.k(), region, problem.fixed(), problem.k(), loop);
      annealer.require(required);
      return annealer
          .polish(span.share(1), HullSchedule.withAllOvertime(span), ROUNDS, BAND)
          .map(HullAnnealer.Cover::sites);
    });
  }

  private static CellHulls cellsNear(Neighbourhood near, Area area, HullSummary summary) {
    CellHulls all = summary.hulls();
    var middles = new Points.Builder(near.problem().space(), all.size());
    double limit = near.problem().space() == Space.GEO ? 90 : Double.MAX_VALUE;
    for (int cell = 0; cell < all.size(); cell++) {
      middles.add(
          new double[] {
            Math.clamp(Math.scalb(all.row(cell) + 0.5, summary.exponent()), -limit, limit),
            Math.clamp(
                Math.scalb(all.column(cell) + 0.5, summary.exponent()), -2 * limit, 2 * limit)
          },
          0);
    }
    Points places = middles.build();
    var kept = new HashSet<Long>();
    for (int cell : Neighbourhood.indicesWithin(places, near.free(), near.reach())) {
      if (area.contains(places.coordinates(), places.offset(cell))) {
        kept.add(all.key(cell));
      }
    }
    return all.retaining(kept::contains);
  }

  private static Optional<HullSummary> hullsFor(Problem problem, Solution sites, HullSource hulls) {
    return RadiusSearch.mayUseHulls(problem.withOrigin(sites.sites()), sites)
        ? hulls.remembered(sites.radius(), RadiusSearch.MIN_FULL_SHARE)
        : Optional.empty();
  }
}
