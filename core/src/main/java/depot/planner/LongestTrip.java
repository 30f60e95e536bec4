package depot.planner;

import depot.cut.Cut;
import depot.geometry.Points;
import depot.plan.Goal;
import depot.search.NetSource;
import depot.search.Problem;
import depot.search.Solution;
import depot.search.workingset.WorkingSet;
import depot.solver.RadiusSearch;
import depot.spatial.Slack;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ConcurrentLinkedDeque;

/// Holds the sites of a least mean or cost to its longest trip, by audits. The search knows only
/// cells, and no late drops.
record LongestTrip(SearchContext context, Goal.LeastTotal goal) {
  /// The most of a search's time that goes to finding k sites within the limit, and the seconds
  /// that this gets in any case.
  private static final double MAX_SHARE = 0.6;

  private static final double MIN_SECONDS = 1;

  /// Greedy new sites, or if those are too many, the first that a search for the least radius
  /// finds.
  ///
  /// @param known sites to add to, or none
  /// @throws UnanswerableException if none are found
  Points sitesWithin(Points known, Cut cut, boolean isFinal) {
    GreedyRadiusCover cover = cover(cut);
    NetSource nets = context.nets(cut);
    Points greedy = cover.completed(known.isEmpty() ? cover.covering(cover.net(nets)) : known);
    if (allows(greedy)) {
      return greedy;
    }
    Problem problem = context.model().problem(goal.k());
    DraftPlan draft = DraftPlan.solve(problem, DraftPlan.coarseNet(problem, nets), cut);
    var least = new Solution(draft.sites(), cut.audit(draft.allSites(), 0).radius());
    if (!isKeptBy(least.radius()) && isKeptBy(draft.certificate().lowerBound())) {
      double seconds = isFinal ? 0 : MAX_SHARE * context.deadline().secondsLeft();
      var found = new ConcurrentLinkedDeque<>(List.of(least));
      try (var workingSet = new WorkingSet(context.space(), nets)) {
        var _ =
            RadiusSearch.improve(
                problem,
                least,
                false,
                workingSet,
                cut.withFixed(context.fixed()),
                context
                    .scheduler(Math.max(seconds, MIN_SECONDS))
                    .until(() -> isKeptBy(found.getLast().radius())),
                found::add);
      }
      least = found.getLast();
    }
    if (!isKeptBy(least.radius())) {
      throw new UnanswerableException(
          "no %s sites were found that keep every trip within %s; the best reach %s. Allow more sites, a longer radius or more seconds"
              .formatted(goal.k(), cover.format(goal.longestTrip()), cover.format(least.radius())));
    }
    return least.sites();
  }

  /// Some new sites, with more for any drops beyond the limit. Empty if they are then too many.
  Optional<Points> completed(Points sites, Cut cut) {
    if (Double.isInfinite(goal.longestTrip())
        || isKeptBy(cut.audit(context.fixed().concat(sites), goal.longestTrip()).radius())) {
      return Optional.of(sites);
    }
    return Optional.of(cover(cut).completed(sites)).filter(this::allows);
  }

  private GreedyRadiusCover cover(Cut cut) {
    return new GreedyRadiusCover(context.question(), goal.longestTrip(), cut);
  }

  private boolean allows(Points sites) {
    return goal.k() == 0 || sites.size() <= goal.k();
  }

  private boolean isKeptBy(double radius) {
    return radius <= goal.longestTrip() * Slack.CONSTRUCTION;
  }
}
