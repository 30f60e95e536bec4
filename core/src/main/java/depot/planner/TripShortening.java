package depot.planner;

import depot.coreset.CountedCells;
import depot.cut.Cut;
import depot.geometry.Points;
import depot.plan.Plan;
import depot.plan.Question;
import depot.plan.ShorterTrips;
import depot.query.CountedCellsQuery;
import depot.search.Auditor;
import depot.search.Auditor.AuditFindings;
import depot.search.Deadline;
import depot.search.NetSource;
import depot.search.Problem;
import depot.search.Solution;
import depot.search.workingset.NetSizes;
import depot.solver.trips.TripCosts;
import depot.solver.trips.TripSearch;
import depot.spatial.NestedGrid;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/// Ends a search for the radius by lowering the mean distance, on the same early cut. The final cut
/// audits and repairs the result like any other draft. See journal/decisions/shorter-trips.md.
///
/// By default the radius may not grow at all. Under [ShorterTrips] it may, and the search for the
/// radius then runs again with fewer sites, which frees the others for the busiest places.
final class TripShortening {
  /// The shares of a question's seconds that this takes, by default and under [ShorterTrips].
  private static final double DEFAULT_TIME_SHARE = 0.04;

  private static final double ASKED_TIME_SHARE = 0.5;

  /// A search that has proved its sites optimal leaves time, of which this much may be used
  /// unasked.
  static final double MAX_LEFT_OVER_SECONDS = 1;

  /// With less time than for so many audits and a pass over the net, no round would end.
  private static final int MIN_AUDITS = 4;

  private static final double SECONDS_PER_NET_CELL = 1.5e-6;

  private static final int CELLS_PER_DEPOT = 32;
  private static final int MIN_CELLS = 1 << 14;
  private static final int MAX_CELLS = 1 << 17;

  /// A move must save this share of a depot's mean cost. A site that users have seen needs more.
  private static final double MIN_GAIN_SHARE = 0.002;

  private static final double MIN_WARM_GAIN_SHARE = 0.1;

  /// Sites that users have seen stay unless the mean falls by this share.
  private static final double MIN_WARM_TOTAL_GAIN = 0.02;

  /// The first audit reports the drops beyond this share of the radius.
  private static final double WATCHED_RADII = 0.85;

  /// One site in n costs about this many n-ths of the radius.
  private static final double RADIUS_PER_SITE = 0.7;

  private static final int MAX_SEARCHES_WITH_FEWER = 4;

  /// The searches with fewer sites take this share of the time that is left, and each of them the
  /// second share of what is left of that.
  private static final double FEWER_TIME_SHARE = 0.8;

  private static final double SEARCH_TIME_SHARE = 0.55;

  /// The sites that the search found get this share, before any search with fewer.
  private static final double FIRST_TIME_SHARE = 0.12;

  /// Leaves room for rounding the radius up.
  private static final double ROUNDING = 1 - 1e-6;

  /// The engine's search for the radius alone, with as many sites as the start has.
  interface RadiusSearcher {
    Solution shrink(
        DraftPlan start,
        double radius,
        double targetRadius,
        Cut cut,
        NetSource nets,
        double seconds);
  }

  private final SearchContext context;
  private final Question question;
  private final SiteExchange exchange;
  private final MoveLimit moves;
  private final RadiusSearcher searcher;
  private final Optional<ShorterTrips> rule;

  TripShortening(SearchContext context, DraftSource drafts, RadiusSearcher searcher) {
    this.context = context;
    this.question = context.question();
    this.exchange = drafts.exchange();
    this.moves = drafts.limit();
    this.searcher = searcher;
    this.rule = context.model().trips();
  }

  boolean wasAskedFor() {
    return rule.isPresent();
  }

  /// How much of its time the search for the radius should leave. None, if that would be too
  /// little. By default a warm plan, whose sites are to stay, uses only time that is left over.
  double reservedSeconds(double searchSeconds, double auditSeconds, NetSource nets) {
    if (!wasAskedFor() && !moves.origin().isEmpty()) {
      return 0;
    }
    double seconds = timeShare() * searchSeconds;
    return isWorth(seconds, auditSeconds, nets) ? seconds : 0;
  }

  /// Other sites, if some with shorter trips are found in time. Their radius is audited on the cut.
  ///
  /// @param found the search's draft, with no site that is kept for late drops
  /// @param siteCount the most sites that it may have
  /// @param unchanged a warm plan's sites before the search
  Optional<Solution> shorten(
      DraftPlan found,
      double radius,
      int siteCount,
      Points unchanged,
      Cut cut,
      NetSource nets,
      double auditSeconds,
      double secondsLeft) {
    double unasked = question.factor() > 1 ? 0 : MAX_LEFT_OVER_SECONDS;
    double leftOver = wasAskedFor() ? secondsLeft : unasked;
    double share = timeShare() / (1 - timeShare()) * context.deadline().secondsElapsed();
    double seconds = Math.min(secondsLeft, Math.max(leftOver, share));
    if (radius == 0 || found.sites().isEmpty() || !isWorth(2 * seconds, auditSeconds, nets)) {
      return Optional.empty();
    }
    var attempt = new Attempt(found, siteCount, nets, context.deadline().fromNow(seconds));
    // What has been audited is kept if a partition falls silent or time runs out.
    var _ =
        cut.tryFetch(attempt.deadline::passed, from -> attempt.run(radius, unchanged, from, cut));
    return Optional.ofNullable(attempt.best);
  }

  private double timeShare() {
    return wasAskedFor() ? ASKED_TIME_SHARE : DEFAULT_TIME_SHARE;
  }

  private boolean isWorth(double seconds, double auditSeconds, NetSource nets) {
    return context.space().axes() == 2
        && seconds > MIN_AUDITS * auditSeconds
        && seconds
            > MIN_AUDITS * auditSeconds + SECONDS_PER_NET_CELL * coarseNet(nets).points().size();
  }

  private NetSource.Coreset coarseNet(NetSource nets) {
    return nets.fetch(0, NetSizes.coarse(question.k()));
  }

  private final class Attempt {
    private final DraftPlan found;
    private final Problem problem;
    private final NetSource nets;
    private final NetSource.Coreset net;
    private final Deadline deadline;
    private final boolean warm = !moves.origin().isEmpty();
    private double costToBeat;
    private @Nullable Solution best;

    Attempt(DraftPlan found, int siteCount, NetSource nets, Deadline deadline) {
      this.found = found;
      this.problem = found.problem().withK(siteCount);
      this.nets = nets;
      this.net = coarseNet(nets);
      this.deadline = deadline;
    }

    /// @param cut its queries stop when the time is over
    /// @param searchedCut the same drops for a search, which takes a stopped query for a failure
    /// @return whether it found anything
    boolean run(double searchedRadius, Points unchanged, Cut cut, Cut searchedCut) {
      Auditor auditor = cut.withFixed(problem.fixed());
      AuditFindings far = auditor.audit(found.sites(), WATCHED_RADII * searchedRadius);
      if (far.violators().isEmpty()) {
        far = auditor.audit(found.sites(), 0);
      }
      double limit = limit(far.radius());
      Points start = found.sites();
      double radius = far.radius();
      if (wasAskedFor() && !unchanged.isEmpty()) {
        AuditFindings theirs = auditor.audit(unchanged, WATCHED_RADII * far.radius());
        if (theirs.radius() <= limit && isAllowed(new Solution(unchanged, theirs.radius()))) {
          start = unchanged;
          far = theirs;
          best = new Solution(start, far.radius());
        }
      }
      Plan earlier = context.origin().earlier();
      if (earlier != null) {
        // The search began from sites that have had their share. A second one would compound it.
        double asBefore =
            Math.max(earlier.radius(), earlier.factor() * found.certificate().lowerBound());
        limit = Math.max(far.radius(), best != null ? radius : Math.min(limit, asBefore));
      }
      if (limit == 0 || deadline.passed()) {
        return best != null;
      }
      int cells =
          Math.clamp((long) CELLS_PER_DEPOT * found.allSites().size(), MIN_CELLS, MAX_CELLS);
      int level = NestedGrid.levelFor(problem.space(), net.error());
      CountedCells counted = cut.ask(new CountedCellsQuery(problem.space(), level, cells));
      var costs = new TripCosts(counted.middles(), counted.weights());
      costToBeat = costs.total(problem.withFixed(start)) * (warm ? 1 - MIN_WARM_TOTAL_GAIN : 1);
      boolean freesSites = limit > radius && !moves.binds() && (best == null || earlier == null);
      Deadline first =
          freesSites ? deadline.fromNow(FIRST_TIME_SHARE * deadline.secondsLeft()) : deadline;
      improve(start, far, limit, costs, auditor, first);
      if (freesSites) {
        Optional<Points> fewer = fewerSites(radius, limit, searchedCut);
        if (fewer.isPresent() && !deadline.passed()) {
          AuditFindings theirs = auditor.audit(fewer.get(), WATCHED_RADII * limit);
          improve(fewer.get(), theirs, limit, costs, auditor, deadline);
        }
      }
      return best != null;
    }

    /// The greatest radius that the question's share allows, and that keeps the guaranteed factor
    /// and any target factor.
    private double limit(double radius) {
      double factor = question.guaranteedFactor();
      factor = question.factor() > 1 ? Math.min(factor, question.factor()) : factor;
      double asked = radius * (1 + rule.map(ShorterTrips::share).orElse(0.0));
      return Math.max(
          radius, Math.min(asked, ROUNDING * factor * found.certificate().lowerBound()));
    }

    private void improve(
        Points start,
        AuditFindings far,
        double limit,
        TripCosts costs,
        Auditor auditor,
        Deadline until) {
      if (until.passed()) {
        return;
      }
      Problem limited = problem.withMaxMoved(Math.max(0, moves.movesLeft(start, far.radius())));
      new TripSearch(
              limited, costs, net, auditor, limit, warm ? MIN_WARM_GAIN_SHARE : MIN_GAIN_SHARE)
          .improve(
              start,
              far.violators(),
              context.scheduler(until.secondsLeft()),
              solution -> {
                double cost = costs.total(problem.withFixed(solution.sites()));
                if (cost < costToBeat && isAllowed(solution)) {
                  costToBeat = cost;
                  best = solution;
                }
              });
    }

    private boolean isAllowed(Solution solution) {
      return moves.allows(solution.sites(), solution.radius())
          && !moves.closesTooMany(solution.sites(), solution.radius());
    }

    /// The fewest sites that a few searches bring within the limit, if any does.
    private Optional<Points> fewerSites(double radius, double limit, Cut cut) {
      Points enough = found.sites();
      Deadline until = deadline.fromNow(FEWER_TIME_SHARE * deadline.secondsLeft());
      int tooFew = 0;
      int count = sitesToReach(limit, enough.size(), radius);
      for (int i = 0; i < MAX_SEARCHES_WITH_FEWER && !until.passed(); i++) {
        if (enough.size() - tooFew < 2) {
          break;
        }
        count = Math.clamp(count, tooFew + 1, enough.size() - 1);
        Points start = exchange.reduced(enough, net.points(), count, Double.POSITIVE_INFINITY);
        DraftPlan draft = warm ? found.withSites(start) : found.withSites(start).unsearched();
        double startRadius = cut.audit(draft.allSites(), limit).radius();
        Solution reached =
            startRadius <= limit
                ? new Solution(start, limit)
                : searcher.shrink(
                    draft, startRadius, limit, cut, nets, SEARCH_TIME_SHARE * until.secondsLeft());
        if (reached.radius() <= limit) {
          enough = reached.sites();
          count -= Math.max(1, (found.sites().size() - count) / 4);
        } else {
          tooFew = count;
          count =
              Math.min(
                  sitesToReach(limit, count, reached.radius()) + 1, (count + enough.size()) / 2);
        }
      }
      return enough.size() < found.sites().size() ? Optional.of(enough) : Optional.empty();
    }

    private static int sitesToReach(double wanted, int sites, double radius) {
      return (int) Math.ceil(sites * StrictMath.pow(radius / wanted, 1 / RADIUS_PER_SITE));
    }
  }
}
