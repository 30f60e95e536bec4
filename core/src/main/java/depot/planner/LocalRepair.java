package depot.planner;

import depot.cut.Cut;
import depot.geometry.Points;
import depot.plan.Siting;
import depot.query.DropLookupQuery;
import depot.search.Auditor;
import depot.search.Auditor.AuditFindings;
import depot.search.NetSource.Coreset;
import depot.search.Problem;
import depot.search.Solution;
import depot.solver.HullRepair;
import depot.solver.Neighbourhood;
import java.util.BitSet;
import java.util.Optional;

/// Brings a plan's sites back to its radius after a small change: of k, of the fixed depots, or of
/// the drops. Only the [Neighbourhood] of the drops beyond that radius is searched, and an audit
/// follows each search. The constants are from journal/decisions/what-ifs.md.
final class LocalRepair {
  /// Sites are left alone if their radius is within this multiple of the plan's.
  private static final double TOLERATED_GROWTH = 1.004;

  /// Beyond this multiple, another search is worth a late plan.
  private static final double MIN_GROWTH_TO_BE_LATE = 1.05;

  /// A drop this far from every site is in a new place. A removed site leaves a smaller gap.
  private static final double NEW_PLACE_RADII = 2;

  private static final int MAX_SEARCHES = 3;
  private static final int MAX_SEARCHES_WHEN_LATE = 2;

  /// The length of a search that makes no query.
  private static final double BRIEF_SECONDS = 0.15;

  /// One with audits gets this share of the time that is left, up to a limit.
  private static final double AUDITED_SHARE = 0.5;

  private static final double MAX_AUDITED_SECONDS = 1;

  /// After this share of the question's time it is *late*: the rest is for the final cut.
  private static final double TIME_SHARE = 0.55;

  private final SearchContext context;
  private final WhatIf whatIf;
  private final ClosedSites closed;
  private final BaseSummaries summaries;
  private final Cut cut;
  private final Problem problem;
  private final SiteExchange exchange;

  /// The drops that audits have found.
  private Points found;

  LocalRepair(SearchContext context, WhatIf whatIf, BaseSummaries summaries, Cut cut) {
    this.context = context;
    this.whatIf = whatIf;
    this.closed = whatIf.closed();
    this.summaries = summaries;
    this.cut = cut;
    this.problem = context.model().problem(context.question().k());
    this.exchange = new SiteExchange(problem, context.deadline().cancelled());
    this.found = none();
  }

  /// At most k sites, and their audited radius. Empty if the change is not local.
  ///
  /// @param staying those of a plan's sites that may
  /// @param radius that plan's
  Optional<Solution> repaired(Points staying, double radius) {
    if (staying.isEmpty() || radius == 0 || closed.places().size() > whatIf.maxLocalSites()) {
      return Optional.empty();
    }
    Points sites = admitted(staying);
    if (!closed.places().isEmpty()) {
      // Often the best is a site just beside the closed one, and one fewer elsewhere.
      Points near =
          Neighbourhood.within(summaries.coarseNet(), closed.places(), NEW_PLACE_RADII * radius);
      sites = closed.cleared(sites.concat(closed.places()), problem, near);
    }
    if (sites.isEmpty()) {
      return Optional.empty();
    } else if (sites.size() <= problem.k() && closed.places().isEmpty()) {
      return improved(sites, none(), radius);
    }
    sites = reduced(sites);
    return improved(sites, beyond(sites, summaries.coarseNet(), radius), radius);
  }

  /// Sites that keep away from the closed ones, from some that do not.
  ///
  /// @param radius that of those sites
  Solution cleared(Points sites, double radius) {
    var cleared = new Solution(closed.cleared(sites, problem, summaries.coarseNet()), radius);
    return cleared.sites().isEmpty() || radius == 0
        ? cleared
        : improved(cleared.sites(), none(), radius).orElse(cleared);
  }

  /// @param gaps drops that are known to lie beyond the radius, which spare the first audit
  private Optional<Solution> improved(Points start, Points gaps, double radius) {
    var best = new Solution(start, Double.POSITIVE_INFINITY);
    Points sites = start;
    Points far = gaps;
    for (int searches = 0; !sites.isEmpty(); searches++) {
      if (far.isEmpty()) {
        AuditFindings audit = cut.audit(problem.withFixed(sites), radius);
        context.timer().note("local", audit.radius());
        found = found.concat(audit.violators());
        far = beyond(sites, audit.violators(), radius);
        best = audit.radius() < best.radius() ? new Solution(sites, audit.radius()) : best;
        if (far.isEmpty() || isFinished(best.radius() / radius, searches)) {
          return Optional.of(best);
        }
      }
      Points filled = exchange.extended(sites, far, problem.k() - sites.size(), radius);
      Points remote = exchange.beyond(filled, far, NEW_PLACE_RADII * radius);
      Points all = exchange.extended(filled, remote, whatIf.maxLocalSites() + 1, radius);
      if (all.size() > problem.k() + whatIf.maxLocalSites()) {
        break;
      } else if (all.size() > sites.size()) {
        sites = closed.cleared(reduced(all), problem, found);
        far = beyond(sites, found.concat(summaries.coarseNet()), radius);
      }
      sites = far.isEmpty() ? sites : searched(sites, far, radius);
      far = none();
    }
    return Optional.empty();
  }

  private boolean isFinished(double growth, int searches) {
    boolean late = context.deadline().passed() || context.deadline().fraction() > TIME_SHARE;
    return searches >= (late ? MAX_SEARCHES_WHEN_LATE : MAX_SEARCHES)
        || (late && searches > 0 && growth <= MIN_GROWTH_TO_BE_LATE)
        || cut.isCancelled();
  }

  private Points beyond(Points sites, Points drops, double radius) {
    return exchange.beyond(sites, drops, TOLERATED_GROWTH * radius);
  }

  /// Without those that are missed least, wherever they are.
  private Points reduced(Points sites) {
    return sites.size() <= problem.k()
        ? sites
        : exchange.reduced(
            sites, summaries.coarseNet().concat(found), problem.k(), Double.POSITIVE_INFINITY);
  }

  /// Each where the question lets a site stand.
  private Points admitted(Points sites) {
    if (problem.siting() instanceof Siting.Anywhere) {
      return sites;
    }
    BitSet areDrops =
        problem.siting() instanceof Siting.AtDrops
            ? cut.ask(new DropLookupQuery(sites))
            : new BitSet();
    Points net = summaries.coarseNet();
    return net.isEmpty()
        ? none()
        : closed.cleared(exchange.admitted(sites, areDrops, net), problem, net);
  }

  private Points searched(Points sites, Points far, double radius) {
    var near = Neighbourhood.of(problem, sites, far, radius, site -> closed.isAtEdge(sites, site));
    if (near.free().isEmpty()) {
      return sites;
    }
    Points required = near.select(found).concat(far);
    Points moved =
        HullRepair.fit(
                near,
                required,
                summaries.area(),
                summaries.hulls(),
                context.scheduler(BRIEF_SECONDS))
            .orElseGet(() -> searchedOnNet(near, required));
    return closed.cleared(moved.concat(near.held()), problem, summaries.coarseNet().concat(found));
  }

  /// Audits within the search gain about 1% of the radius. Where they are too slow to close a gap,
  /// a search on the net alone follows.
  private Points searchedOnNet(Neighbourhood near, Points required) {
    Coreset net = summaries.netOf(near);
    double seconds =
        Math.min(AUDITED_SHARE * context.deadline().secondsLeft(), MAX_AUDITED_SECONDS);
    Auditor ofCut = near.auditorOf(cut.withFixed(problem.withFixed(near.held())));
    if (seconds >= BRIEF_SECONDS) {
      Solution audited = near.search(net, required, ofCut, context.scheduler(seconds));
      if (audited.radius() <= MIN_GROWTH_TO_BE_LATE * near.radius()) {
        return audited.sites();
      }
    }
    Auditor ofNet = near.auditorOf(net.points().concat(required));
    return near.search(net, required, ofNet, context.scheduler(BRIEF_SECONDS)).sites();
  }

  private Points none() {
    return Points.of(problem.space());
  }
}
