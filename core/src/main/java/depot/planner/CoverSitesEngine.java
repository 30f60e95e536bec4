package depot.planner;

import depot.bound.boxes.BoxWeights;
import depot.cut.Cut;
import depot.cut.DistanceQuantile;
import depot.geometry.Points;
import depot.plan.Question;
import depot.search.Solution;
import depot.search.schedule.GrowingRuns;
import depot.search.schedule.ParallelLoop;
import depot.search.schedule.Scheduler;
import depot.solver.partial.PartialCoverSearch;
import depot.spatial.Rounding;
import depot.spatial.Slack;
import java.util.ArrayList;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/// Finds the fewest new sites that cover enough within a radius, under [PartialCover], and proves a
/// lower bound on their number.
final class CoverSitesEngine implements Engine {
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

  private final SearchContext context;
  private final BestSoFar best;
  private final double radius;
  private @Nullable CoverCells cells;
  private @Nullable CoverAudit audited;

  CoverSitesEngine(SearchContext context) {
    this.context = context;
    this.best = context.best();
    this.radius = context.question().radius();
  }

  /// Fetches a cut's cells, and carries over to it whatever sites and bound there are.
  @Override
  public SearchTerms start(SearchStart start) {
    CoverCells coarse = cellsOf(start.cut());
    Points sites = completed(coarse, start.sites().get()).orElseThrow(this::unreachable);
    CoverCells on =
        coarse.forSites(Math.ceilDiv(sites.size(), GREEDY_EXCESS) + context.fixed().size(), 1);
    var again = new ArrayList<BoxWeights>();
    if (best.bound() instanceof BoxWeights before) {
      context
          .untimedScheduler()
          .runAbortably(loop -> on.boundSearch(1, again::add).proveAgain(before, loop));
    }
    best.replace(new Solution(sites, radius), start.cut().coverage());
    best.forgetBound();
    again.forEach(this::offer);
    cells = on;
    if (start.isFinal()) {
      return SearchTerms.NO_SEARCH;
    }
    context.timer().charge("solve");
    var _ = excess(on, sites);
    return SearchTerms.reserving(
        AUDITS_RESERVED * context.timer().charge("audit")
            + context.secondsToPublish(start, PUBLISHING_SHARE));
  }

  @Override
  public void improve(Scheduler scheduler) {
    CoverCells on = Objects.requireNonNull(cells);
    if (!scheduler.isOver()) {
      scheduler.runSideBySide(0.5, sites -> reduceSites(on, sites), proof -> raiseBound(on, proof));
    }
    requireBound(on);
  }

  @Override
  public Fit absorb(Cut cut, boolean inHaste) {
    audited = CoverAudit.of(context.model(), cut, best.sites(), radius);
    if (audited.evaluation().radius() > Rounding.radiusUp(radius)) {
      Points sites = completed(cellsOf(cut), best.sites()).orElseThrow(this::unreachable);
      best.replace(new Solution(sites, radius), cut.coverage());
      audited = CoverAudit.of(context.model(), cut, sites, radius);
    }
    return Fit.GOOD;
  }

  @Override
  public SiteEvaluation audit(Cut cut, boolean inHaste) {
    CoverAudit found = Objects.requireNonNull(audited);
    return best.proving(found.evaluation(), found.allowance().uncovered());
  }

  private CoverCells cellsOf(Cut cut) {
    return CoverCells.coarsest(context, cut, CountedDrops.byQueries(cut)).forRadius(radius);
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
            on = round == 0 ? on : on.finerBeyond(context.fixed().concat(sites), radius, loop);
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
    Points all = context.fixed().concat(sites);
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
    if (best.sites().size() <= MAX_SITES_FOR_SEVERAL_RUNS) {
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
        new Solution(best.sites(), radius / StrictMath.pow(GREEDY_EXCESS, 1 / SITES_EXPONENT));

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
                  best.sites().size() - 1,
                  Math.max(
                      (int) suggested,
                      Math.max(best.leastSites(), best.sites().size() / GREEDY_EXCESS))));
      Solution start = scheduler.compute(loop -> search.resized(last.sites(), count, loop));
      Solution guess =
          best.sites().size() > MAX_SITES_FOR_FIXED_COUNTS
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
        completed(on, last.sites()).ifPresent(CoverSitesEngine.this::offer);
      }
    }
  }

  private void raiseBound(CoverCells on, Scheduler scheduler) {
    scheduler.runAbortably(loop ->
        GrowingRuns.run(
            best.sites().size() > MAX_SITES_FOR_SEVERAL_RUNS
                ? GrowingRuns.UNLIMITED
                : FIRST_BOUND_ROUNDS,
            scheduler,
            rounds -> raiseBound(on, rounds, scheduler.share(1), loop)));
  }

  private void raiseBound(CoverCells on, int rounds, Scheduler scheduler, ParallelLoop loop) {
    on.boundSearch(Math.max(1, best.sites().size() / GREEDY_EXCESS), this::offer)
        .raiseSites(radius * (1 + Slack.CHECKABLE), rounds, scheduler, loop);
  }

  private void requireBound(CoverCells on) {
    if (best.leastSites() == 0 && !best.sites().isEmpty()) {
      Scheduler untimed = context.untimedScheduler();
      untimed.runAbortably(loop -> raiseBound(on, QUICK_BOUND_ROUNDS, untimed, loop));
    }
  }

  private void offer(Points sites) {
    best.offer(new Solution(sites, radius));
  }

  private void offer(BoxWeights weights) {
    best.offer(weights, weights.sites());
  }
}
