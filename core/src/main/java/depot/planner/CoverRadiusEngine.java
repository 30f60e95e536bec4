package depot.planner;

import depot.bound.boxes.BoxBoundSearch;
import depot.bound.boxes.BoxWeights;
import depot.cut.Cut;
import depot.geometry.Points;
import depot.plan.Plan;
import depot.plan.Siting;
import depot.query.DropLookupQuery;
import depot.search.Bound;
import depot.search.Solution;
import depot.search.schedule.GrowingRuns;
import depot.search.schedule.Scheduler;
import depot.solver.partial.PartialCoverSearch;
import java.util.ArrayList;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import org.jspecify.annotations.Nullable;

/// Finds the smallest radius at which k sites cover enough, under [PartialCover].
final class CoverRadiusEngine implements Engine {
  private static final int FIRST_SITE_ROUNDS = 20;
  private static final int FIRST_BOUND_ROUNDS = 60;
  private static final int QUICK_BOUND_ROUNDS = 4;
  private static final double BOUND_THREAD_SHARE = 0.67;

  /// With more sites, each search has time for one run only.
  private static final int MAX_SITES_FOR_SEVERAL_RUNS = 100;

  /// The bound starts at this share of the radius of greedy sites, or of good ones.
  private static final double GREEDY_BOUND_SHARE = 0.55;

  private static final double WARM_BOUND_SHARE = 0.8;

  /// Given sites on drops stay there, unless the start that was made of them is this much better.
  private static final double MAX_GAIN_BY_SNAPPING = 1.1;

  /// Late drops that raise the radius by this factor are worth a short search on the final cut.
  private static final double GROWTH_TO_REPAIR = 1.03;

  private static final int MAX_FINENESS = 64;

  /// The search's last audit and the final one together take about this many audits of the radius.
  private static final int AUDITS_RESERVED = 3;

  private static final double PUBLISHING_SHARE = 0.03;

  private final SearchContext context;

  private final int k;
  private final BestSoFar best;
  private final FinalSteps finalSteps;
  private @Nullable CoverCells cells;
  private SearchStart.Reason reason = SearchStart.Reason.SEARCH;

  /// That of the best sites on the final cut, until they change.
  private @Nullable CoverAudit audited;

  /// Repaired sites, if they are worse than the best only until they have been annealed.
  private @Nullable Solution firstRun;

  private boolean warm;
  private double reserveSeconds;

  CoverRadiusEngine(SearchContext context) {
    this.context = context;
    this.k = context.question().k();
    this.best = context.best();
    this.finalSteps = new FinalSteps(context, "cover");
  }

  @Override
  public SearchTerms start(SearchStart start) {
    reason = start.reason();
    CoverCells on = startOn(start.cut(), start.sites().get(), start.radius());
    if (reason == SearchStart.Reason.RESTART) {
      if (!warm) {
        anneal(on, on.siteSearch(), FIRST_SITE_ROUNDS, context.untimedScheduler());
      }
      requireBound(on);
      on = Objects.requireNonNull(cells);
      warm = false;
    }
    if (start.isFinal()) {
      return SearchTerms.NO_SEARCH;
    }
    reserveSeconds =
        finalSteps.expectedSeconds(on.drops(), AUDITS_RESERVED * context.timer().charge("audit"))
            + context.secondsToPublish(start, PUBLISHING_SHARE);
    return SearchTerms.reserving(reserveSeconds)
        .handingOver(on.withRoomForArrivals().allowance().uncovered());
  }

  @Override
  public void improve(Scheduler scheduler) {
    CoverCells on = Objects.requireNonNull(cells);
    if (reason == SearchStart.Reason.LATE_DROPS) {
      shrinkRadius(on, scheduler);
    } else if (!scheduler.isOver()) {
      CoverCells later = on.withRoomForArrivals();
      PlainSearches.runBefore(
          context,
          on.cut(),
          later.allowance(),
          warm ? best.sites() : Points.of(context.space()),
          (found, _) -> offerPlain(found, on),
          scheduler,
          BOUND_THREAD_SHARE,
          sites -> shrinkRadius(on, sites),
          proof -> raiseBound(later, proof));
    }
    requireBound(on);
  }

  /// A search that has proved its sites optimal leaves time, and often sites and slack too.
  @Override
  public void polish() {
    CoverCells on = Objects.requireNonNull(cells);
    double seconds =
        Math.min(
            TripShortening.MAX_LEFT_OVER_SECONDS,
            context.deadline().secondsLeft() - reserveSeconds);
    if (seconds > 0
        && !warm
        && best.radius() > 0
        && best.isGoodEnough()
        && context.question().factor() == 1
        && on.drops().fine().isEmpty()) {
      CoverTrips.shorten(on, best.solution(), k, context.deadline().fromNow(seconds))
          .ifPresent(shorter -> best.replace(shorter, on.cut().coverage()));
    }
  }

  /// The sites stay as they are, and leave out other drops.
  @Override
  public Fit absorb(Cut cut, boolean inHaste) {
    finalSteps.begin();
    audited = measure(cut);
    finalSteps.end();
    return audited.evaluation().radius() > GROWTH_TO_REPAIR * best.radius() ? Fit.POOR : Fit.GOOD;
  }

  @Override
  public SiteEvaluation audit(Cut cut, boolean inHaste) {
    CoverAudit found = audited == null ? measure(cut) : audited;
    if (found.evaluation().radius() > 0
        && best.bound().sitesAllowing(found.allowance().uncovered()) <= k) {
      Points measured = best.sites();
      requireBound(startOn(cut, measured, best.radius()));
      found = best.sites().equals(measured) ? found : measure(cut);
    }
    return best.proving(found.evaluation(), found.allowance().uncovered());
  }

  private CoverAudit measure(Cut cut) {
    double guess = Objects.requireNonNull(cells).likelyRadius(best.solution());
    return CoverAudit.of(context.model(), cut, best.sites(), guess);
  }

  /// Fetches a cut's cells, and carries over to it some sites and whatever bound there is.
  ///
  /// @param known the radius that the sites had on their own drops, or 0
  private CoverCells startOn(Cut cut, Points given, double known) {
    return startOn(cut, CountedDrops.forSearch(context, cut), given, known);
  }

  private CoverCells startOn(Cut cut, CountedDrops drops, Points given, double known) {
    CoverCells on =
        CoverCells.coarsest(context, cut, drops).forSites(k + context.fixed().size(), 1);
    Plan earlier = context.origin().earlier();
    Bound bound = best.bound();
    BoxWeights before =
        BoxWeights.of(
            bound.radius() == 0 && earlier != null ? earlier.certificate() : bound.certificate());
    context.timer().charge("summarise");
    PartialCoverSearch search = on.siteSearch();
    var again = new ArrayList<BoxWeights>();

    PartialCoverSearch.Start start =
        context
            .untimedScheduler()
            .compute(loop -> {
              if (before.radius() > 0) {
                on.withRoomForArrivals()
                    .withQueries()
                    .boundSearch(k, again::add)
                    .proveAgainForK(before, loop);
              }
              return search.startFrom(given, k, known, loop);
            });
    context.timer().charge("solve");
    if (!drops.resolve(start.best().radius(), on.allowance())) {
      return startOn(cut, CountedDrops.byQueries(cut), given, known);
    }
    // Nothing changes until the last query has been answered, since an attempt may fail at any.
    Solution found = on.audited(start.best().sites(), start.best().radius());
    Solution asGiven = standOnDrops(given, cut) ? on.audited(given, found.radius()) : found;
    best.replace(
        asGiven.radius() <= MAX_GAIN_BY_SNAPPING * found.radius() ? asGiven : found,
        cut.coverage());
    firstRun = start.toAnneal().equals(start.best()) ? null : start.toAnneal();
    best.forgetBound();
    again.forEach(this::offer);
    best.setSeen(cells == null && best.sites().equals(given));
    warm = start.keepsGiven() && given.size() > 0.9 * k && given.size() < 1.1 * k;
    cells = on;
    audited = null;
    return on;
  }

  /// A search among drops knows only one drop of each cell, and would move such sites to those.
  private boolean standOnDrops(Points sites, Cut cut) {
    return context.question().siting() instanceof Siting.AtDrops
        && sites.size() == k
        && cut.ask(new DropLookupQuery(sites)).cardinality() == k;
  }

  private double offerPlain(Solution found, CoverCells on) {
    Solution measured = on.audited(found.sites(), found.radius());
    best.offer(measured);
    return measured.radius();
  }

  private void shrinkRadius(CoverCells on, Scheduler scheduler) {
    PartialCoverSearch search = on.siteSearch();
    search.reportEstimatesTo(best::preview);
    Scheduler untilZero = scheduler.until(() -> best.radius() == 0);
    GrowingRuns.run(
        k > MAX_SITES_FOR_SEVERAL_RUNS && context.question().factor() == 1
            ? GrowingRuns.UNLIMITED
            : FIRST_SITE_ROUNDS,
        untilZero,
        rounds -> anneal(on, search, rounds, untilZero.share(1)));
  }

  private void anneal(CoverCells on, PartialCoverSearch search, int rounds, Scheduler scheduler) {
    if (best.radius() == 0) {
      return;
    }
    Solution guess =
        search.anneal(firstRun == null ? best.solution() : firstRun, k, warm, rounds, scheduler);
    firstRun = null;
    best.offer(on.audited(guess.sites(), guess.radius()));
  }

  private void raiseBound(CoverCells on, Scheduler scheduler) {
    BoxBoundSearch search = on.boundSearch(k, this::offer);
    double first = (warm ? WARM_BOUND_SHARE : GREEDY_BOUND_SHARE) * best.radius();
    scheduler.runAbortably(loop -> {
      search.proveOutOfReach(loop);
      GrowingRuns.run(
          k > MAX_SITES_FOR_SEVERAL_RUNS ? GrowingRuns.UNLIMITED : FIRST_BOUND_ROUNDS,
          scheduler,
          rounds ->
              search.raiseRadius(
                  best.bound().radius() > 0
                      ? Math.max(best.bound().radius(), best.radius() / 2)
                      : Math.min(first, best.radius()),
                  best::radius,
                  rounds,
                  scheduler.share(1),
                  loop));
    });
  }

  /// Goes on until some bound is proved or the radius is 0. One of the two can be had once the
  /// cells are fine enough.
  private void requireBound(CoverCells start) {
    CoverCells on = start;
    for (int fineness = 1; lacksBound(); fineness *= 4) {
      if (fineness > MAX_FINENESS && on.drops().fine().isPresent()) {
        // Kept cells give only an upper bound on a radius, and so never show that it is 0.
        requireBound(
            startOn(on.cut(), CountedDrops.byQueries(on.cut()), best.sites(), best.radius()));
        return;
      } else if (fineness > MAX_FINENESS) {
        throw new UnanswerableException(
            "no lower bound could be proved, since %s places hold almost exactly the weight to cover; change k or the cover a little"
                .formatted(k));
      }
      on = fineness == 1 ? on : on.forSites(k + context.fixed().size(), fineness);
      proveQuickly(on);
      if (lacksBound() && fineness == MAX_FINENESS) {
        PlainSearches.anyBound(context, on.cut(), on.allowance()).ifPresent(best::offer);
      }
      if (on.cut().isCancelled()) {
        throw new CancellationException();
      }
    }
  }

  private void proveQuickly(CoverCells on) {
    BoxBoundSearch search = on.boundSearch(k, this::offer);
    Scheduler untimed = context.untimedScheduler();
    untimed.runAbortably(loop -> {
      search.proveOutOfReach(loop);
      search.raiseRadius(
          GREEDY_BOUND_SHARE * best.radius(), best::radius, QUICK_BOUND_ROUNDS, untimed, loop);
      if (lacksBound()) {
        Solution greedy = on.siteSearch().resized(Points.of(context.space()), k, loop);
        best.offer(on.audited(greedy.sites(), greedy.radius()));
      }
      if (lacksBound()) {
        search.proveAnyRadius(best.radius(), loop);
      }
    });
    PlainSearches.quickBound(context, on.cut(), on.allowance()).ifPresent(best::offer);
  }

  private boolean lacksBound() {
    return best.radius() > 0 && best.bound().radius() == 0;
  }

  private void offer(BoxWeights weights) {
    if (weights.sites() > k) {
      best.offer(weights);
    }
  }
}
