package depot.planner;

import depot.bound.boxes.BoxWeights;
import depot.cut.Cut;
import depot.cut.DistanceQuantile;
import depot.geometry.Points;
import depot.plan.PlanProgress;
import depot.plan.Question;
import depot.search.Solution;
import depot.search.schedule.GrowingRuns;
import depot.search.schedule.ParallelLoop;
import depot.search.schedule.Scheduler;
import depot.solver.partial.PartialCoverSearch;
import depot.spatial.Rounding;
import depot.spatial.Slack;
import java.util.ArrayList;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/// Finds the fewest new sites that cover enough within a radius, under [PartialCover], and proves a
/// lower bound on their number.
final class CoverSitesStrategy implements PlanStrategy {
  private static final int FIRST_SITE_ROUNDS = 20;
  private static final int FIRST_BOUND_ROUNDS = 60;
  private static final int QUICK_BOUND_ROUNDS = 4;
  private static final int MAX_COMPLETION_ROUNDS = 40;

  /// The sites that a radius takes fall with about this power of it.
  private static final double SITES_EXPONENT = 1.6;

  /// A run takes at most this share of the time left, so that another can correct its count.
  private static final double RUN_TIME_SHARE = 0.6;

  /// With more sites, a run finds its own count, and leaves time only to complete its cover.
  private static final int MAX_SITES_FOR_FIXED_COUNTS = 60;

  private static final double STEERED_RUN_TIME_SHARE = 0.93;

  /// With more greedy sites, each search has time for one run only.
  private static final int MAX_SITES_FOR_SEVERAL_RUNS = 250;

  /// A greedy cover has about this many times the sites of a good one.
  private static final int GREEDY_EXCESS = 2;

  private static final int AUDITS_RESERVED = 8;
  private static final double PUBLISHING_SHARE = 0.03;

  private final StrategyContext context;
  private final CoverAudit audit;
  private final double radius;
  private @Nullable CoverCells cells;
  private volatile Points best;
  private volatile BoxWeights bound;

  CoverSitesStrategy(StrategyContext context, CoverAudit audit) {
    this.context = context;
    this.audit = audit;
    this.radius = context.question().radius();
    this.best = Points.of(context.space());
    this.bound = BoxWeights.none(context.space());
  }

  @Override
  public void search(Cut cut, double pinSeconds) {
    CoverCells on = startOn(cut);
    context.timer().charge("solve");
    var _ = excess(on, best);
    double reserve =
        AUDITS_RESERVED * context.timer().charge("audit")
            + Math.min(pinSeconds, 0.1)
            + PUBLISHING_SHARE * Math.min(context.question().seconds(), Question.DEFAULT_SECONDS);
    try {
      context
          .scheduler(context.deadline().secondsLeft() - reserve)
          .until(() -> best.size() <= leastSites(bound))
          .runSideBySide(0.5, sites -> reduceSites(on, sites), proof -> raiseBound(on, proof));
      requireBound(on);
    } finally {
      context.timer().charge("search");
    }
  }

  @Override
  public SiteEvaluation evaluate(Cut cut) {
    CoverCells searched = cells;
    if (searched == null || !cut.descendsFrom(searched.cut().coverage())) {
      requireBound(startOn(cut));
    }
    CoverAudit.Result found = audit.exact(cut, best, radius);
    if (found.evaluation().radius() > Rounding.radiusUp(radius)) {
      best = completed(cellsOf(cut), best).orElseThrow(this::unreachable);
      found = audit.exact(cut, best, radius);
    }
    int least = (int) Math.ceil(bound.sitesAllowing(found.allowance().uncovered()));
    return least == 0
        ? found.evaluation()
        : found
            .evaluation()
            .withCertificate(bound.certificate().withBound(0))
            .withLeastSites(least);
  }

  private CoverCells cellsOf(Cut cut) {
    return CoverCells.coarsest(context, audit, cut).forRadius(radius);
  }

  /// Fetches a cut's cells, and carries over to it whatever sites and bound there are.
  private CoverCells startOn(Cut cut) {
    CoverCells coarse = cellsOf(cut);
    Points kept = cells == null ? best : CoverCells.surviving(best, cells.cut().coverage(), cut);
    Points sites = completed(coarse, kept).orElseThrow(this::unreachable);
    CoverCells on =
        coarse.forSites(Math.ceilDiv(sites.size(), GREEDY_EXCESS) + audit.fixed().size(), 1);
    var again = new ArrayList<BoxWeights>();
    if (bound.sites() > 0) {
      context
          .untimedScheduler()
          .runAbortably(loop -> on.boundSearch(1, again::add).proveAgain(bound, loop));
    }
    best = sites;
    bound = BoxWeights.none(context.space());
    again.forEach(this::offer);
    cells = on;
    return on;
  }

  /// Adds sites until an audit finds that they cover enough.
  private Optional<Points> completed(CoverCells start, Points given) {
    return context
        .untimedScheduler()
        .compute(loop -> {
          CoverCells on = start;
          Points sites = given;
          for (int round = 0;
              round < MAX_COMPLETION_ROUNDS && sites.size() <= Question.MAX_SITES;
              round++) {
            long excess = excess(on, sites);
            if (excess <= 0) {
              return Optional.of(sites);
            }
            int before = on.cells().size();
            on = round == 0 ? on : on.finerBeyond(audit.fixed().concat(sites), radius, loop);
            Points more = on.siteSearch().additions(sites, excess, radius, loop);
            if (round > 0 && more.isEmpty() && on.cells().size() == before) {
              // A drop may be within the chord, and beyond the radius once that is rounded.
              more = on.siteSearch().additions(sites, excess, radius * (1 - Slack.CHECKABLE), loop);
              if (more.isEmpty()) {
                break;
              }
            }
            sites = sites.concat(more);
          }
          return Optional.empty();
        });
  }

  /// How much more weight lies beyond the radius than may.
  private long excess(CoverCells on, Points sites) {
    Points all = audit.fixed().concat(sites);
    return all.isEmpty()
        ? on.allowance().needed()
        : DistanceQuantile.beyond(on.cut(), all, radius).weightBeyond()
            - on.allowance().uncovered();
  }

  private UnanswerableException unreachable() {
    return new UnanswerableException(
        "no choice of up to %s allowed sites was found that covers enough within the radius; raise the radius, or cover less"
            .formatted(Question.MAX_SITES));
  }

  private void reduceSites(CoverCells on, Scheduler scheduler) {
    var runs = new Runs(on, scheduler);
    if (best.size() <= MAX_SITES_FOR_SEVERAL_RUNS) {
      GrowingRuns.run(FIRST_SITE_ROUNDS, scheduler, runs::next);
    } else if (!scheduler.isOver()) {
      runs.next(GrowingRuns.UNLIMITED);
    }
  }

  /// Each run anneals as many sites as the last one's radius suggests.
  private final class Runs {
    private final CoverCells on;
    private final PartialCoverSearch search;
    private final Scheduler scheduler;

    /// Annealing would bring greedy sites to about this radius.
    private Solution last =
        new Solution(best, radius / StrictMath.pow(GREEDY_EXCESS, 1 / SITES_EXPONENT));

    private boolean warm;

    Runs(CoverCells on, Scheduler scheduler) {
      this.on = on;
      this.search = on.siteSearch();
      this.scheduler = scheduler;
    }

    void next(int rounds) {
      double suggested =
          Math.ceil(last.sites().size() * StrictMath.pow(last.radius() / radius, SITES_EXPONENT));
      int count =
          Math.max(
              1,
              Math.min(
                  best.size() - 1,
                  Math.max(
                      (int) suggested, Math.max(leastSites(bound), best.size() / GREEDY_EXCESS))));
      Solution start = scheduler.compute(loop -> search.resized(last.sites(), count, loop));
      Solution guess =
          best.size() > MAX_SITES_FOR_FIXED_COUNTS
              ? search.annealForRadius(
                  new Solution(start.sites(), radius),
                  rounds,
                  scheduler.share(STEERED_RUN_TIME_SHARE))
              : search.anneal(
                  new Solution(start.sites(), radius),
                  count,
                  warm,
                  rounds,
                  scheduler.share(RUN_TIME_SHARE));
      last = on.audited(guess.sites(), guess.radius());
      warm = rounds == GrowingRuns.UNLIMITED;
      if (last.radius() <= radius) {
        offer(last.sites());
      } else {
        completed(on, last.sites()).ifPresent(CoverSitesStrategy.this::offer);
      }
    }
  }

  private void raiseBound(CoverCells on, Scheduler scheduler) {
    scheduler.runAbortably(loop ->
        GrowingRuns.run(
            best.size() > MAX_SITES_FOR_SEVERAL_RUNS ? GrowingRuns.UNLIMITED : FIRST_BOUND_ROUNDS,
            scheduler,
            rounds -> raiseBound(on, rounds, scheduler.share(1), loop)));
  }

  private void raiseBound(CoverCells on, int rounds, Scheduler scheduler, ParallelLoop loop) {
    on.boundSearch(Math.max(1, best.size() / GREEDY_EXCESS), this::offer)
        .raiseSites(radius * (1 + Slack.CHECKABLE), rounds, scheduler, loop);
  }

  private void requireBound(CoverCells on) {
    if (bound.sites() == 0 && !best.isEmpty()) {
      Scheduler untimed = context.untimedScheduler();
      untimed.runAbortably(loop -> raiseBound(on, QUICK_BOUND_ROUNDS, untimed, loop));
    }
  }

  private static int leastSites(BoxWeights weights) {
    return (int) Math.ceil(weights.sites());
  }

  private synchronized void offer(Points sites) {
    if (sites.size() < best.size()) {
      best = sites;
      report();
    }
  }

  private synchronized void offer(BoxWeights weights) {
    if (weights.sites() > bound.sites()) {
      bound = weights;
      report();
    }
  }

  private void report() {
    context
        .progress()
        .accept(
            new PlanProgress(
                context.deadline().secondsElapsed(), radius, 0, best.size(), leastSites(bound)));
  }
}
