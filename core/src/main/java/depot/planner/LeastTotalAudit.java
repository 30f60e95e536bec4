package depot.planner;

import depot.bound.boxes.BoxBoundSearch;
import depot.cut.Cut;
import depot.geometry.Points;
import depot.geometry.Weights;
import depot.plan.Certificate;
import depot.plan.Goal;
import depot.plan.Objective;
import depot.plan.Siting;
import depot.query.DistanceSumsQuery;
import depot.search.Bound;
import depot.search.Problem;
import depot.search.schedule.Scheduler;
import depot.solver.median.ProvedPrices;
import depot.spatial.Rounding;
import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongFunction;
import java.util.stream.IntStream;

/// The published figures of one set of sites for a mean or a cost, on cuts that only grow. After
/// the first, it asks the nodes only what they remember or can answer quickly.
final class LeastTotalAudit {
  /// Late drops move a cover's radius, and with it the drops that count. Those within this share of
  /// the first radius are summed apart, by a query that stays the same.
  private static final double SURELY_COVERED_RADII = 0.97;

  /// The quick bound on a cover's radius begins at this share of it.
  private static final double FIRST_BOUND_SHARE = 0.3;

  private static final int BOUND_ROUNDS = 4;

  private final SearchContext context;
  private final Goal.LeastTotal goal;

  private Bound radiusBound;
  private double lastRadius = Double.POSITIVE_INFINITY;
  private double surelyCovered = Double.POSITIVE_INFINITY;

  LeastTotalAudit(SearchContext context, Goal.LeastTotal goal) {
    this.context = context;
    this.goal = goal;
    this.radiusBound = PlainBound.none(context.space());
  }

  /// Leaves out the new sites that serve no drop.
  ///
  /// @param claims gives the proof, for the thousandths that may be left out
  SiteEvaluation of(Points newSites, Cut cut, LongFunction<ProvedPrices.Claim> claims) {
    Points fixed = context.fixed();
    SiteEvaluation found;
    long leftOut = 0;
    if (context.model().cover().isPresent()) {
      CoverAudit audit = CoverAudit.of(context.model(), cut, newSites, lastRadius);
      found = audit.evaluation();
      leftOut = audit.allowance().uncovered();
    } else {
      Points all = fixed.concat(newSites);
      found =
          SiteEvaluation.exact(cut, all, Certificate.none(fixed.space()), cut.tally(all))
              .withoutUselessSites(fixed.size(), Points.of(fixed.space()));
    }
    lastRadius = found.radius();
    ProvedPrices.Claim claim = claims.apply(leftOut);
    return found
        .withCertificate(radiusCertificate(found, leftOut, cut))
        .withDetails(claim.certificate())
        .withDetails(objective(found, leftOut, claim.bound(), cut));
  }

  /// For as many new sites as there are.
  private Certificate radiusCertificate(SiteEvaluation found, long leftOut, Cut cut) {
    int added = found.sites().size() - context.fixed().size();
    if (found.radius() == 0) {
      return found.certificate();
    }
    if (radiusBound.radius() == 0 || radiusBound.sitesAllowing(leftOut) <= added) {
      radiusBound =
          context.model().cover().isPresent()
              ? boundUnderCover(added, found.radius(), leftOut, cut)
              : new PlainBound(greedyCertificate(added, found, cut), added + 1);
    }
    return radiusBound.certificate();
  }

  private Certificate greedyCertificate(int added, SiteEvaluation found, Cut cut) {
    if (added == 0) {
      Points farthest = Points.of(context.space(), found.statistics().farthestDrop());
      return new Certificate(
          farthest, new long[] {1}, Rounding.boundDown(Rounding.boundDown(found.radius())));
    }
    Problem radius = context.model().problem(added);
    Points net = DraftPlan.coarseNet(radius, context.nets(cut));
    return GreedySolution.on(net, radius, cut::isCancelled).certificate();
  }

  private Bound boundUnderCover(int added, double radius, long leftOut, Cut cut) {
    var best = new AtomicReference<Bound>(PlainBound.none(context.space()));
    if (added > 0) {
      BoxBoundSearch search =
          CoverCells.coarsest(context, cut, CountedDrops.byQueries(cut))
              .forSites((added + context.fixed().size()) / 4 + 1, 1)
              .withRoomForArrivals()
              .boundSearch(
                  added,
                  weights ->
                      best.updateAndGet(old ->
                          weights.radius() > old.radius() && weights.sitesAllowing(leftOut) > added
                              ? weights
                              : old));
      Scheduler untimed = context.untimedScheduler();
      untimed.runAbortably(loop ->
          search.raiseRadius(
              FIRST_BOUND_SHARE * radius, () -> radius, BOUND_ROUNDS, untimed, loop));
    }
    return Objects.requireNonNull(best.get());
  }

  /// See [depot.audit.DistanceSums], for the drops within the radius.
  private double[] sumsWithin(SiteEvaluation found, Cut cut) {
    if (context.model().cover().isEmpty()) {
      return cut.ask(new DistanceSumsQuery(found.sites(), -1, Double.POSITIVE_INFINITY));
    }
    if (surelyCovered > found.radius()) {
      surelyCovered = SURELY_COVERED_RADII * found.radius();
    }
    var inner = new DistanceSumsQuery(found.sites(), -1, surelyCovered);
    return inner.combine(
        cut.ask(inner),
        cut.ask(new DistanceSumsQuery(found.sites(), surelyCovered, found.radius())));
  }

  private Objective objective(SiteEvaluation found, long leftOut, double bound, Cut cut) {
    double[] all = sumsWithin(found, cut);
    double[] sums = Arrays.stream(all, 0, all.length - 1).map(Rounding::radiusUp).toArray();
    long counted = Arrays.stream(found.statistics().weightsInThousandths()).sum() - leftOut;
    // Of the weight at the very radius, as much as there is room for is left out too.
    double surplus = leftOut == 0 ? 0 : all[sums.length] - (double) counted;
    double atRadius =
        surplus > 0 ? Rounding.boundDown(Rounding.boundDown(found.radius())) : found.radius();
    double trips = Math.max(0, Arrays.stream(sums).sum() - surplus * atRadius);
    long[] weights = Objective.weightsThatCount(found.details());
    var means = new double[sums.length];
    Arrays.setAll(means, site -> weights[site] == 0 ? 0 : sums[site] / weights[site]);
    return switch (goal) {
      case Goal.MinMean _ ->
          new Objective(trips / counted, bound * Weights.UNIT / counted, means, new double[0]);
      case Goal.MinCost cost -> {
        double perUnit = cost.perUnitOfLength(context.space());
        double[] own = ownCosts(cost, found.sites());
        var costs = new double[sums.length];
        Arrays.setAll(
            costs, site -> own[site] + perUnit * means[site] * weights[site] / Weights.UNIT);
        yield new Objective(
            Arrays.stream(own).sum() + perUnit * trips / Weights.UNIT,
            perUnit * bound,
            means,
            costs);
      }
    };
  }

  private double[] ownCosts(Goal.MinCost cost, Points sites) {
    int fixed = context.fixed().size();
    Points added = sites.select(IntStream.range(fixed, sites.size()).toArray());
    int[] candidates =
        cost.depotCost() == 0 && context.model().siting() instanceof Siting.Among among
            ? cost.cheapestAt(added, among.candidates())
            : new int[added.size()];
    return IntStream.range(0, sites.size())
        .mapToDouble(site -> site < fixed ? 0 : cost.ofCandidate(candidates[site - fixed]))
        .toArray();
  }
}
