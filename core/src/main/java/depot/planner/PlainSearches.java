package depot.planner;

import depot.audit.AuditResult;
import depot.bound.BoundSearch;
import depot.bound.boxes.ProvedBoxes;
import depot.cut.BoxFetcher;
import depot.cut.Cut;
import depot.geometry.Points;
import depot.plan.Certificate;
import depot.search.Bound;
import depot.search.NetSource;
import depot.search.Problem;
import depot.search.Solution;
import depot.search.cells.Allowance;
import depot.search.schedule.Scheduler;
import depot.search.workingset.WorkingSet;
import depot.solver.RadiusSearch;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.function.Consumer;
import java.util.function.ToDoubleBiFunction;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;

/// The searches of a question without its cover or capacity, which are the stronger ones wherever
/// that rule changes little. Each has a short trial, and goes on unless the rule then matters. See
/// journal/decisions/plain-searches-under-a-rule.md.
final class PlainSearches {
  /// The heap must hold this many, to have room for nets beside the cells of the rule.
  private static final int MIN_CELLS_PER_SITE = 400;

  private static final int MAX_FURTHER_SITES = 16;
  private static final double MAX_START_SHARE = 0.5;
  private static final double TRIAL_SHARE = 0.15;

  /// Of the time after the trial. The rest is for measuring the sites under the rule.
  private static final double SITES_SHARE = 0.85;

  /// A rule matters once it changes the radius by this share, or is worth twice that of the sites.
  private static final double NEGLIGIBLE_CHANGE = 0.02;

  private final SearchContext context;
  private final Problem problem;
  private final Cut cut;
  private final Allowance allowance;
  private final NetSource nets;
  private final WorkingSet workingSet;
  private volatile Solution best;
  private volatile Certificate certificate;
  private volatile boolean ruleMatters;
  private volatile boolean boundHolds = true;
  private boolean startWasTried;

  private PlainSearches(SearchContext context, Problem problem, Cut cut, Allowance allowance) {
    this.context = context;
    this.problem = problem;
    this.cut = cut;
    this.allowance = allowance;
    this.nets = context.nets(cut);
    this.workingSet = new WorkingSet(problem.space(), nets);
    this.best = new Solution(Points.of(problem.space()), Double.POSITIVE_INFINITY);
    this.certificate = Certificate.none(problem.space());
  }

  /// Runs a rule's own searches side by side, each after a trial of the plain one.
  ///
  /// @param seen sites that users have seen, and that should not move without need; or none
  /// @param underRule takes some sites, and returns their radius under the rule
  static void runBefore(
      SearchContext context,
      Cut cut,
      Allowance allowance,
      Points seen,
      ToDoubleBiFunction<Solution, Scheduler> underRule,
      Scheduler scheduler,
      double boundShare,
      Consumer<Scheduler> ownSites,
      Consumer<Scheduler> ownBound) {
    Optional<PlainSearches> plain = start(context, cut, allowance, scheduler);
    scheduler.runSideBySide(
        boundShare,
        sites -> {
          plain.ifPresent(
              it -> it.shrinkRadius(seen, sites, found -> underRule.applyAsDouble(found, sites)));
          ownSites.accept(sites.share(1));
        },
        proof -> {
          plain.ifPresent(it -> it.raiseBound(proof, context.best()::offer));
          ownBound.accept(proof.share(1));
        });
    plain.ifPresent(it -> it.workingSet.close());
  }

  /// Empty if more than a few drops may be left out, or the heap is small.
  private static Optional<PlainSearches> start(
      SearchContext context, Cut cut, Allowance allowance, Scheduler scheduler) {
    Problem problem = context.model().problem(context.question().k());
    if (scheduler.isOver()
        || (long) MIN_CELLS_PER_SITE * problem.k() > context.planner().maxCells()
        || allowance.uncovered() > allowance.total() / problem.k()
        || dropsLeftOut(cut, allowance)
            > Math.max(MAX_FURTHER_SITES, negligibleSites(problem.k()))) {
      return Optional.empty();
    }
    return Optional.of(new PlainSearches(context, problem, cut, allowance));
  }

  /// Finds greedy sites for the first search that wants them, in its own time, so that the other
  /// need not wait. False if they took too long.
  private synchronized boolean hasStart(Scheduler scheduler) {
    if (!startWasTried) {
      startWasTried = true;
      try {
        cut.tryFetch(scheduler.share(MAX_START_SHARE)::isOver, this::greedy)
            .ifPresent(found -> best = found);
      } catch (CancellationException _) {
        return false;
      }
    }
    return Double.isFinite(best.radius());
  }

  private Solution greedy(Cut timed) {
    Points net = DraftPlan.coarseNet(problem, context.nets(timed));
    DraftPlan greedy = DraftPlan.solve(problem, net, timed);
    return new Solution(greedy.sites(), timed.audit(greedy.allSites(), 0).radius());
  }

  /// The bound of a greedy packing, for a plan that has had no time for a search.
  static Optional<ProvedBoxes> quickBound(SearchContext context, Cut cut, Allowance allowance) {
    return problemForBound(context, cut, allowance)
        .flatMap(wider -> packed(wider, context, cut, allowance));
  }

  /// The last resort where drops are too close for boxes. It tries a few numbers of further sites.
  static Optional<ProvedBoxes> anyBound(SearchContext context, Cut cut, Allowance allowance) {
    int k = context.question().k();
    return IntStream.rangeClosed(k, k + MAX_FURTHER_SITES)
        .mapToObj(sites -> context.model().problem(sites))
        .flatMap(wider -> packed(wider, context, cut, allowance).stream())
        .findFirst();
  }

  private static Optional<ProvedBoxes> packed(
      Problem wider, SearchContext context, Cut cut, Allowance allowance) {
    NetSource nets = context.nets(cut);
    DraftPlan greedy = DraftPlan.solveRoughly(wider, DraftPlan.coarseNet(wider, nets), cut);
    return underRule(greedy.withPackingBound(nets).certificate(), wider, context, cut, allowance);
  }

  /// It has one more site for each drop that may be left out. Empty unless those are few.
  private static Optional<Problem> problemForBound(
      SearchContext context, Cut cut, Allowance allowance) {
    int k = context.question().k();
    long drops = dropsLeftOut(cut, allowance);
    return drops > negligibleSites(k)
        ? Optional.empty()
        : Optional.of(context.model().problem(k + (int) drops));
  }

  private static long dropsLeftOut(Cut cut, Allowance allowance) {
    return allowance.uncovered() / (allowance.total() / cut.inArea().drops());
  }

  private static int negligibleSites(int k) {
    return (int) (2 * NEGLIGIBLE_CHANGE * k);
  }

  private static Optional<ProvedBoxes> underRule(
      Certificate plain, Problem wider, SearchContext context, Cut cut, Allowance allowance) {
    int k = context.question().k();
    return ProvedBoxes.ofDrops(plain, k, wider.k() - k, allowance.uncovered(), new BoxFetcher(cut))
        .filter(it -> it.maxUncovered() >= allowance.uncovered());
  }

  private void shrinkRadius(
      Points seen, Scheduler scheduler, ToDoubleFunction<Solution> underRule) {
    if (!hasStart(scheduler)) {
      return;
    }
    if (!seen.isEmpty()) {
      best = new Solution(seen, cut.audit(problem.withFixed(seen), 0).radius());
    }
    improveSites(!seen.isEmpty(), scheduler.share(TRIAL_SHARE));
    Solution tried = best;
    ruleMatters =
        Math.abs(underRule.applyAsDouble(tried) - tried.radius())
                > NEGLIGIBLE_CHANGE * tried.radius()
            || freesSites(tried);
    if (!ruleMatters) {
      improveSites(!seen.isEmpty(), scheduler.share(SITES_SHARE));
      if (best.radius() < tried.radius()) {
        var _ = underRule.applyAsDouble(best);
      }
    }
  }

  private void improveSites(boolean warm, Scheduler scheduler) {
    if (!scheduler.isOver() && !best.sites().isEmpty()) {
      var _ =
          RadiusSearch.improve(
              problem,
              best,
              warm,
              workingSet,
              cut.withFixed(problem.fixed()),
              scheduler,
              better -> best = better);
    }
  }

  /// A remote drop with a site of its own does not show in the radius.
  private boolean freesSites(Solution found) {
    return allowance.uncovered() > 0
        && cut.tally(problem.withFixed(found.sites())).findings().stream()
                .filter(served -> served.site() >= problem.fixed().size())
                .mapToLong(AuditResult.Finding::weight)
                .sorted()
                .limit(negligibleSites(problem.k()) + 1)
                .sum()
            <= allowance.uncovered();
  }

  /// @param better gets only bounds that hold under the rule
  private void raiseBound(Scheduler scheduler, Consumer<Bound> better) {
    Problem wider = problemForBound(context, cut, allowance).orElse(null);
    if (wider == null || scheduler.isOver() || !hasStart(scheduler)) {
      return;
    }
    Consumer<Certificate> convert =
        plain -> {
          certificate = plain;
          Optional<ProvedBoxes> boxes = underRule(plain, wider, context, cut, allowance);
          boxes.ifPresent(better);
          boundHolds = boxes.isPresent();
        };
    convert.accept(
        GreedySolution.on(DraftPlan.coarseNet(problem, nets), wider, cut::isCancelled)
            .certificate());
    Scheduler useful = scheduler.until(() -> !boundHolds);
    improveBound(wider, useful.share(TRIAL_SHARE), convert);
    improveBound(wider, useful.share(1).until(() -> ruleMatters), convert);
  }

  private void improveBound(Problem wider, Scheduler scheduler, Consumer<Certificate> better) {
    if (!scheduler.isOver()) {
      var _ =
          BoundSearch.improve(
              wider, certificate, () -> best.radius(), workingSet, scheduler, better);
    }
  }
}
