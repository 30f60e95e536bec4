package depot.planner;

import depot.geometry.Points;
import depot.plan.ByRoad;
import depot.plan.Capacity;
import depot.plan.Certificate;
import depot.plan.Goal;
import depot.plan.NearestSite;
import depot.plan.PartialCover;
import depot.plan.Question;
import depot.plan.ServiceRule;
import depot.plan.ShorterTrips;

/// Chooses the [PlanStrategy] for a question's goal and rules.
final class Strategies {
  private Strategies() {}

  /// Begins with the goal's strategy under [NearestSite], and hands it to each rule in turn. A rule
  /// wraps the strategy that it is given, or returns another. The rules that define the radius come
  /// first.
  static PlanStrategy of(StrategyContext context) {
    Question question = context.question();
    if (!question.smallerKs().isEmpty()) {
      return new CurveStrategy(
          question,
          context.deadline(),
          k -> context.handover().forK(k).inherited().isPresent(),
          (one, share) -> of(context.forOneK(one, share)));
    }
    PlanStrategy strategy = forGoal(context);
    for (ServiceRule rule : question.rules().all()) {
      strategy =
          switch (rule) {
            case ByRoad roads -> new RoadStrategy(context, roads);
            case Capacity _ -> capacitated(context);
            case NearestSite _ -> strategy;
            // The strategies for a capacity read the cover themselves.
            case PartialCover _ when question.rules().find(Capacity.class).isPresent() -> strategy;
            case PartialCover cover -> covering(context, new CoverAudit(cover, context.fixed()));
            // Every search for k sites ends by shortening trips, and reads its share there.
            case ShorterTrips _ -> strategy;
          };
    }
    return strategy;
  }

  private static PlanStrategy capacitated(StrategyContext context) {
    return switch (context.question().goal()) {
      case Goal.MinRadius _ -> new CapacityRadiusStrategy(context);
      case Goal.MinSites _ -> new CapacitySitesStrategy(context);
      case Goal.Score _ -> new CapacityScoreStrategy(context);
    };
  }

  private static PlanStrategy covering(StrategyContext context, CoverAudit audit) {
    return switch (context.question().goal()) {
      case Goal.MinRadius _ -> new CoverRadiusStrategy(context, audit);
      case Goal.MinSites _ -> new CoverSitesStrategy(context, audit);
      case Goal.Score _ ->
          cut ->
              audit.exact(cut, Points.of(context.space()), Double.POSITIVE_INFINITY).evaluation();
    };
  }

  private static PlanStrategy forGoal(StrategyContext context) {
    Question question = context.question();
    Points fixed = context.fixed();
    return switch (question.goal()) {
      case Goal.MinRadius _ when question.oneRound() ->
          new OneRoundStrategy(question, context.planner().heapBytes());
      case Goal.MinRadius _ -> new MinRadiusStrategy(context);
      case Goal.MinSites _ -> new MinSitesStrategy(context);
      case Goal.Score _ ->
          cut ->
              SiteEvaluation.exact(cut, fixed, Certificate.none(fixed.space()), cut.tally(fixed));
    };
  }
}
