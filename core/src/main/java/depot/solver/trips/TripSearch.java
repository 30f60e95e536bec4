package depot.solver.trips;

import depot.geometry.Points;
import depot.plan.Siting;
import depot.search.Auditor;
import depot.search.Auditor.AuditFindings;
import depot.search.NetSource;
import depot.search.Problem;
import depot.search.Solution;
import depot.search.schedule.Scheduler;
import depot.spatial.NearestNeighbourIndex;
import java.util.BitSet;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/// Lowers the [TripCosts] of some sites without letting their radius exceed a limit.
///
/// Each round runs [TripSweep]s against the drops that are known, and audits the result. A drop
/// that is then beyond the limit becomes known, and the site that served it goes back. Only sites
/// that have passed an audit are reported, so the search may be abandoned at any time.
public final class TripSearch {
  private static final int MAX_ROUNDS = 24;
  private static final int MAX_AUDITS_PER_ROUND = 5;

  /// Audits report the drops beyond this share of the limit, which the next moves might uncover.
  private static final double WATCHED_RADII = 0.9;

  /// Unless all drops are known, moves keep this share of the limit in hand for the others.
  private static final double MARGIN_RADII = 0.01;

  /// A site that may stand anywhere would otherwise end on the limit, and be rounded over it.
  private static final double ROUNDING_RADII = 1e-7;

  /// Chords that are equal but for rounding count as a tie. The audit decides.
  private static final double TIE = 1 + 1e-12;

  private final Problem problem;
  private final TripCosts costs;
  private final Auditor auditor;
  private final double limit;
  private final double reach;
  private final double aim;
  private final double minGainShare;
  private final SitePlaces places;
  private Points known;

  /// @param problem its k is how many sites there may be, and its limit on moves how many may
  ///   differ from the start
  /// @param auditor adds the fixed depots itself
  /// @param minGainShare a move must save this share of the mean cost of a depot
  public TripSearch(
      Problem problem,
      TripCosts costs,
      NetSource.Coreset net,
      Auditor auditor,
      double limit,
      double minGainShare) {
    this.problem = problem;
    this.costs = costs;
    this.auditor = auditor;
    this.limit = limit;
    this.reach = TIE * problem.space().toChord(limit);
    double exactMargin = problem.siting() instanceof Siting.Anywhere ? ROUNDING_RADII : 0;
    this.aim = (1 - (net.error() == 0 ? exactMargin : MARGIN_RADII)) * reach;
    this.minGainShare = minGainShare;
    this.known = net.points();
    this.places = new SitePlaces(problem.siting(), net.points(), costs, reach);
  }

  /// Audits some sites, and learns their far drops. The radius is exact if it is near the limit,
  /// and otherwise an upper bound.
  private AuditFindings audit(Points sites) {
    AuditFindings found = auditor.audit(sites, WATCHED_RADII * limit);
    known = known.concat(found.violators());
    return found;
  }

  /// @param start sites within the limit
  /// @param farDrops what an audit has found of them
  /// @param better gets sites within the limit, each cheaper than the last
  public void improve(
      Points start, Points farDrops, Scheduler scheduler, Consumer<Solution> better) {
    known = known.concat(farDrops);
    Points safe = start;
    var assignment = costs.new Assignment(problem.withFixed(safe));
    var moved = new BitSet();
    for (int round = 0; round < MAX_ROUNDS && !scheduler.isOver(); round++) {
      // A sweep that is cut short still leaves time for its audits.
      Points trial = sweep(safe, assignment, moved, scheduler.share(0.5));
      if (trial.equals(safe)) {
        return;
      }
      for (int audits = 0; audits < MAX_AUDITS_PER_ROUND && !scheduler.isOver(); audits++) {
        AuditFindings found = audit(trial);
        if (found.radius() > limit) {
          trial = withSitesTakenBack(trial, safe, found.violators());
          continue;
        }
        var tried = costs.new Assignment(problem.withFixed(trial));
        if (tried.total < assignment.total) {
          safe = trial;
          assignment = tried;
          better.accept(new Solution(safe, found.radius()));
        } else if (audits == 0) {
          return;
        }
        break;
      }
    }
  }

  private Points sweep(
      Points from, TripCosts.Assignment assignment, BitSet moved, Scheduler until) {
    var drops = new KnownDrops(known, assignment.depots, aim, reach);
    double minGain = minGainShare * assignment.total / assignment.depots.size();
    Points relocated =
        new TripSweep(problem, from, moved, costs, assignment, places, drops, reach, minGain, until)
            .relocate();
    if (until.isOver()) {
      return relocated;
    }
    var next =
        relocated.equals(from) ? assignment : costs.new Assignment(problem.withFixed(relocated));
    return new TripSweep(
            problem, relocated, moved, costs, next, places, drops, reach, minGain, until)
        .shift();
  }

  /// Takes back the sites that served the drops which are now too far, and then those whose known
  /// drops had come to rely on them.
  private Points withSitesTakenBack(Points trial, Points safe, Points farDrops) {
    var before = new NearestNeighbourIndex(problem.withFixed(safe));
    int axes = problem.space().axes();
    Points last = trial;
    for (Points drops = farDrops; ; drops = known) {
      Points suspects = drops;
      var now = new NearestNeighbourIndex(problem.withFixed(last));
      double[] coordinates = last.coordinates().clone();
      int[] needed =
          IntStream.range(0, suspects.size())
              .parallel()
              .filter(drop -> now.distance(suspects, drop) > limit)
              .map(drop -> before.to(suspects, drop) - problem.fixed().size())
              .filter(site -> site >= 0)
              .toArray();
      for (int site : needed) {
        Points.copy(safe.coordinates(), site * axes, coordinates, site * axes, axes);
      }
      var next = new Points(problem.space(), coordinates);
      // Each pass takes a site back for good, so this ends.
      if (next.equals(last)) {
        return last;
      }
      last = next;
    }
  }
}
