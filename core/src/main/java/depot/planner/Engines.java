package depot.planner;

import depot.geometry.Points;
import depot.plan.Certificate;
import depot.plan.Goal;

/// Chooses the [Engine] for a [Model].
final class Engines {
  private Engines() {}

  static Engine of(SearchContext context) {
    Model model = context.model();
    if (model.roads().isPresent()) {
      return new RoadEngine(context, model.roads().get());
    }
    if (model.capacity().isPresent()) {
      return switch (model.goal()) {
        case Goal.MinRadius _ -> new CapacityRadiusEngine(context);
        case Goal.MinSites _ -> new CapacitySitesEngine(context);
        case Goal.Score _ -> new CapacityScoreEngine(context);
      };
    }
    Points none = Points.of(model.space());
    if (model.cover().isPresent()) {
      return switch (model.goal()) {
        case Goal.MinRadius _ -> new CoverRadiusEngine(context);
        case Goal.MinSites _ -> new CoverSitesEngine(context);
        case Goal.Score _ ->
            (cut, _) -> CoverAudit.of(model, cut, none, Double.POSITIVE_INFINITY).evaluation();
      };
    }
    return switch (model.goal()) {
      case Goal.MinRadius _ when context.question().oneRound() ->
          new OneRoundEngine(context.question(), context.planner().heapBytes());
      case Goal.MinRadius _ -> new NearestRadiusEngine(context);
      case Goal.MinSites _ -> new NearestSitesEngine(context);
      case Goal.Score _ ->
          (cut, _) ->
              SiteEvaluation.exact(
                  cut, model.fixed(), Certificate.none(model.space()), cut.tally(model.fixed()));
    };
  }
}
