package depot.planner;

import depot.bound.boxes.BoxBoundSearch;
import depot.bound.boxes.BoxWeights;
import depot.cut.Cut;
import depot.geometry.Points;
import depot.plan.Plan;
import depot.plan.Siting;
import depot.query.DropLookupQuery;
import depot.search.Solution;
import depot.search.schedule.GrowingRuns;
import depot.search.schedule.Scheduler;
import depot.solver.partial.PartialCoverSearch;
import java.util.ArrayList;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.function.DoubleSupplier;

/// Finds the smallest radius at which k sites cover enough, under [PartialCover].
final class CoverRadiusStrategy implements PlanStrategy {
  private static final int FIRST_SITE_ROUNDS = 20;

  private static final int QUICK_BOUND_ROUNDS = 4;
  private static final double BOUND_THREAD_SHARE = 0.67;

  /// The bound starts at this share of the radius of greedy sites, or of good ones.
  private static final double GREEDY_BOUND_SHARE = 0.55;

  private static final double WARM_BOUND_SHARE = 0.8;

  /// Late drops that raise the radius by this factor are worth a short search on the final cut.
  private static final double GROWTH_TO_REPAIR = 1.03;

  /// So is a removal that raises the factor by this much: the sites may suit drops that are gone.
  private static final double FACTOR_GROWTH_TO_REPAIR = 1.1;

  private static final int MAX_FINENESS = 64;

  /// The search's last audit and the final one together take about this many audits of the radius.
  private static final int AUDITS_RESERVED = 3;

  private final StrategyContext context;
  private final CoverAudit audit;
  private final int k;
  private final RadiusDraft<CoverCells.Sites, BoxWeights> draft;

  CoverRadiusStrategy(StrategyContext context, CoverAudit audit) {
    this.context = context;
    this.audit = audit;
    this.k = context.question().k();
    this.draft = new RadiusDraft<>(context, BoxWeights.none(context.space()));
  }

  @Override
  public void search(Cut cut, double pinSeconds) {
    CoverCells on = startOn(cut);
    double reserve =
        AUDITS_RESERVED * context.timer().charge("audit")
            + context.secondsToPublishBoxes(pinSeconds);
    try {
      improve(on, draft.isWarm(), context.deadline().secondsLeft() - reserve);
      requireBound(on);
    } finally {
      context.timer().charge("search");
    }
  }

  @Override
  public SiteEvaluation evaluate(Cut cut) {
    return evaluate(cut, draft.mayRepair());
  }

  @Override
  public SiteEvaluation evaluateInHaste(Cut cut) {
    return evaluate(cut, false);
  }

  @Override
  public boolean meetsGuarantees(Plan plan) {
    return draft.meetsGuarantees(plan);
  }

  private SiteEvaluation evaluate(Cut cut, boolean mayRepair) {
    if (!draft.holdsOn(cut)) {
      double factorBefore = factor();
      CoverCells on = startOn(cut);
      if (!draft.isWarm()) {
        anneal(on, on.siteSearch(), false, FIRST_SITE_ROUNDS, context.untimedScheduler());
      }
      requireBound(on);
      if (mayRepair && factor() > FACTOR_GROWTH_TO_REPAIR * factorBefore) {
        improve(on, false, draft.beginRepair());
      }
    }
    CoverAudit.Result found = audit.exact(cut, best().sites(), draft.radius());
    if (mayRepair && found.evaluation().radius() > GROWTH_TO_REPAIR * draft.radius()) {
      double seconds = draft.beginRepair();
      CoverCells on = startOn(cut);
      shrinkRadius(on, draft.isWarm(), context.scheduler(seconds));
      found = audit.exact(cut, best().sites(), draft.radius());
    }
    if (found.evaluation().radius() > 0
        && draft.bound().sitesAllowing(found.allowance().uncovered()) <= k) {
      Points audited = best().sites();
      requireBound(startOn(cut));
      found =
          best().sites().equals(audited) ? found : audit.exact(cut, best().sites(), draft.radius());
    }
    return draft.withBound(found.evaluation());
  }

  /// Fetches a cut's cells, and carries over to it whatever sites and bound there are.
  private CoverCells startOn(Cut cut) {
    CoverCells on = CoverCells.coarsest(context, audit, cut).forSites(k + audit.fixed().size(), 1);
    Points given = draft.startingSitesOn(cut);
    Plan earlier = context.earlier();
    BoxWeights before =
        draft.bound().radius() == 0 && earlier != null
            ? BoxWeights.of(earlier.certificate())
            : draft.bound();
    context.timer().charge("summarise");
    PartialCoverSearch search = on.siteSearch();
    var again = new ArrayList<BoxWeights>();
    Solution guess =
        context
            .untimedScheduler()
            .compute(loop -> {
              if (before.radius() > 0) {
                on.withRoomForArrivals(audit.rule())
                    .boundSearch(k, again::add)
                    .proveAgainForK(before, loop);
              }
              return search.resized(given, k, loop);
            });
    context.timer().charge("solve");
    CoverCells.Sites first =
        on.audited(standOnDrops(given, cut) ? given : guess.sites(), guess.radius());
    draft.restart(given, Optional.of(first), first.newSites().equals(given));
    draft.forgetBound();
    again.forEach(this::offer);
    return on;
  }

  /// A search among drops knows only one drop of each cell, and would move such sites to those.
  private boolean standOnDrops(Points sites, Cut cut) {
    return context.question().siting() instanceof Siting.AtDrops
        && sites.size() == k
        && cut.ask(new DropLookupQuery(sites)).cardinality() == k;
  }

  private Solution best() {
    return draft.best().orElseThrow().solution();
  }

  /// @param warm whether the best sites are good already
  private void improve(CoverCells on, boolean warm, double seconds) {
    draft
        .untilProved(seconds)
        .runSideBySide(
            BOUND_THREAD_SHARE,
            sites -> shrinkRadius(on, warm, sites),
            proof -> raiseBound(on.withRoomForArrivals(audit.rule()), warm, proof));
  }

  private void shrinkRadius(CoverCells on, boolean warm, Scheduler scheduler) {
    PartialCoverSearch search = on.siteSearch();
    Scheduler untilZero = scheduler.until(() -> draft.radius() == 0);
    GrowingRuns.run(
        draft.firstSiteRounds(FIRST_SITE_ROUNDS),
        untilZero,
        rounds -> anneal(on, search, warm, rounds, untilZero.share(1)));
  }

  private void anneal(
      CoverCells on, PartialCoverSearch search, boolean warm, int rounds, Scheduler scheduler) {
    if (draft.radius() == 0) {
      return;
    }
    Solution guess = search.anneal(best(), k, warm, rounds, scheduler);
    draft.offer(on.audited(guess.sites(), guess.radius()));
  }

  private void raiseBound(CoverCells on, boolean warm, Scheduler scheduler) {
    BoxBoundSearch search = on.boundSearch(k, this::offer);
    double first = (warm ? WARM_BOUND_SHARE : GREEDY_BOUND_SHARE) * draft.radius();
    DoubleSupplier start =
        () ->
            draft.bound().radius() > 0
                ? Math.max(draft.bound().radius(), draft.radius() / 2)
                : Math.min(first, draft.radius());
    scheduler.runAbortably(loop -> draft.raiseBound(search, start, scheduler, loop));
  }

  /// Goes on until some bound is proved or the radius is 0. One of the two can be had once the
  /// cells are fine enough.
  private void requireBound(CoverCells start) {
    CoverCells on = start;
    for (int fineness = 1; lacksBound(); fineness *= 4) {
      if (fineness > MAX_FINENESS) {
        throw new UnanswerableException(
            "no lower bound could be proved, since %s places hold almost exactly the weight to cover; change k or the cover a little"
                .formatted(k));
      }
      on = fineness == 1 ? on : on.forSites(k + audit.fixed().size(), fineness);
      proveQuickly(on);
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
          GREEDY_BOUND_SHARE * draft.radius(), draft::radius, QUICK_BOUND_ROUNDS, untimed, loop);
      if (lacksBound()) {
        Solution greedy = on.siteSearch().resized(Points.of(context.space()), k, loop);
        draft.offer(on.audited(greedy.sites(), greedy.radius()));
      }
      if (lacksBound()) {
        search.proveAnyRadius(draft.radius(), loop);
      }
    });
  }

  /// Infinite before the first search.
  private double factor() {
    return draft.radius() == 0 ? 1 : draft.radius() / draft.bound().radius();
  }

  private boolean lacksBound() {
    return draft.radius() > 0 && draft.bound().radius() == 0;
  }

  private void offer(BoxWeights weights) {
    if (weights.sites() > k) {
      draft.offerBound(weights);
    }
  }
}
