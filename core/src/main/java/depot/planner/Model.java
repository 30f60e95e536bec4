package depot.planner;

import depot.cut.Cut;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.geometry.Weights;
import depot.plan.ByRoad;
import depot.plan.Capacity;
import depot.plan.Goal;
import depot.plan.NearestSite;
import depot.plan.PartialCover;
import depot.plan.Plan;
import depot.plan.Question;
import depot.plan.ServiceRule;
import depot.plan.ShorterTrips;
import depot.plan.Siting;
import depot.search.Problem;
import depot.search.cells.Allowance;
import depot.spatial.Rounding;
import depot.spatial.Slack;
import java.math.BigDecimal;
import java.util.Optional;

/// A question for one value of k, compiled: what is to be found, and under which limits. Each rule
/// fills a part here, and no engine looks at a question's rules.
///
/// @param roads how trips are measured; in a straight line if empty
/// @param cover how much may go unserved; nothing if empty
/// @param capacity how much one depot serves; any weight if empty
/// @param trips how much radius goes to a lower mean distance
/// @param factor the search ends once it has proved this
/// @param guaranteedFactor what a plan must keep, if it [has a guarantee][#isGuaranteed]
record Model(
    Goal goal,
    Siting siting,
    Points fixed,
    Optional<ByRoad> roads,
    Optional<PartialCover> cover,
    Optional<Capacity> capacity,
    Optional<ShorterTrips> trips,
    double factor,
    double guaranteedFactor) {
  /// A factor that only rounding keeps from 1, as when one drop is far from every candidate.
  static final double OPTIMAL_FACTOR = 1 + Slack.CHECKABLE;

  /// No search on counted cells is more exact than this.
  static final double OPTIMAL_FACTOR_ON_CELLS = 1.002;

  /// Drops that arrive during the search raise what a share leaves out. A bound allows for this
  /// much more, at about a tenth of that in the bound.
  private static final double ARRIVALS_SHARE = 0.005;

  static Model of(Question question, Space space) {
    Optional<ByRoad> roads = Optional.empty();
    Optional<PartialCover> cover = Optional.empty();
    Optional<Capacity> capacity = Optional.empty();
    Optional<ShorterTrips> trips = Optional.empty();
    for (ServiceRule rule : question.rules().all()) {
      switch (rule) {
        case ByRoad given -> roads = Optional.of(given);
        case Capacity given -> capacity = Optional.of(given);
        case NearestSite _ -> {}
        case PartialCover given -> cover = Optional.of(given);
        case ShorterTrips given -> trips = Optional.of(given);
      }
    }
    return new Model(
        question.goal(),
        question.siting(),
        question.fixedIn(space),
        roads,
        cover,
        capacity,
        trips,
        question.factor(),
        question.guaranteedFactor());
  }

  Space space() {
    return fixed.space();
  }

  /// Placing k new sites, with no rule.
  Problem problem(int k) {
    return new Problem(space(), k, siting, fixed);
  }

  /// @param total the weight of the drops in scope, in thousandths
  Allowance allowance(long total) {
    PartialCover rule = cover.orElse(PartialCover.ofShare(1));
    long uncovered =
        rule.leaveOut()
            + BigDecimal.ONE
                .subtract(BigDecimal.valueOf(rule.share()))
                .multiply(BigDecimal.valueOf(total))
                .longValue();
    if (uncovered >= total) {
      throw new UnanswerableException(
          "leaveOut is %s, but all the drops weigh only %s; leave out less"
              .formatted(Weights.decimal(uncovered), Weights.decimal(total)));
    }
    return new Allowance(uncovered, total);
  }

  /// What a later cut is unlikely to exceed, given a cut's own allowance.
  Allowance withRoomForArrivals(Allowance own, Cut cut) {
    boolean grows = cover.filter(it -> it.share() < 1).isPresent() && cut.drops().acceptsWrites();
    return new Allowance(
        own.uncovered() + (grows ? (long) (ARRIVALS_SHARE * own.stake()) : 0), own.total());
  }

  /// The factor beyond which no search goes on.
  double targetFactor() {
    if (!(goal instanceof Goal.MinRadius)) {
      return factor;
    }
    // By road, only the search itself can bring the guarantee about.
    double wanted = roads.isPresent() ? Math.min(factor, guaranteedFactor) : factor;
    return Math.max(wanted, isGuaranteed() ? OPTIMAL_FACTOR : OPTIMAL_FACTOR_ON_CELLS);
  }

  /// A measured radius as a plan states it. Drive times are exact.
  double published(double radius) {
    return roads.isPresent() ? radius : Rounding.radiusUp(radius);
  }

  /// Whether a plan keeps what was promised beforehand. One that does not is a bug, and is never
  /// published.
  boolean isKeptBy(Plan plan) {
    int added = plan.sites().size() - plan.fixedSites();
    return switch (goal) {
      case Goal.MinRadius given ->
          (isGuaranteed() ? plan.factor() <= guaranteedFactor : Double.isFinite(plan.factor()))
              && plan.lowerBound() <= plan.radius()
              && added <= given.k();
      case Goal.MinSites given ->
          plan.radius() <= given.radius() * (1 + 1e-6) && plan.leastSites() <= added;
      case Goal.Score _ -> added == 0;
    };
  }

  /// A factor can be promised only where each drop goes to its nearest site.
  private boolean isGuaranteed() {
    return cover.isEmpty() && capacity.isEmpty();
  }
}
