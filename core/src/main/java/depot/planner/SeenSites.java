package depot.planner;

import depot.cut.Cut;
import depot.geometry.Points;
import depot.plan.Goal;
import depot.plan.Siting;
import depot.planner.Swappable.Trial;
import depot.search.CandidateIndex;
import depot.solver.table.Homes;
import depot.spatial.NearestNeighbourIndex;
import java.util.HashMap;
import java.util.stream.IntStream;

/// The sites that users have seen, and the question's limit on departing from them. At most so many
/// sites may end over a tenth of the radius from all of them, and at most so many of them may
/// close, unless k leaves no room for them.
///
/// @param homes those that can stay, where they would then stand
record SeenSites(SearchContext context, Points homes, int maxMoved) {
  private static final double MOVE_THRESHOLD_RADII = 0.1;

  /// A plan's radius may end a little below the one that was asked for.
  private static final double SAFE_SHIFT_SHARE = 0.9;

  /// For a search that is free of them.
  static SeenSites none(SearchContext context) {
    return new SeenSites(context, Points.of(context.space()), Integer.MAX_VALUE);
  }

  /// @param radius no more than the plan is likely to have
  static SeenSites of(SearchContext context, Swappable engine, Cut cut, double radius) {
    Points seen = withoutFixed(context.origin().seenOn(cut), context);
    double threshold = threshold(context, radius);
    Points allowed =
        seen.isEmpty()
            ? seen
            : switch (context.model().siting()) {
              case Siting.Anywhere _ -> seen;
              case Siting.Among among -> new CandidateIndex(among).nearestTo(seen);
              case Siting.AtDrops _ ->
                  nearestOf(cut.nearest(seen, Math.max(1e-100, threshold)), seen);
            };
    return new SeenSites(
        context,
        near(engine.standing(allowed), seen, threshold),
        context.question().limitsMoves() ? context.question().maxMoved() : Integer.MAX_VALUE);
  }

  /// The sites of a plan that is given to start from begin with its fixed depots.
  private static Points withoutFixed(Points seen, SearchContext context) {
    var fixed = new HashMap<Points, Integer>();
    IntStream.range(0, context.origin().earlier() == null ? context.fixed().size() : 0)
        .forEach(depot -> fixed.merge(context.fixed().select(depot), 1, Integer::sum));
    return seen.select(
        IntStream.range(0, seen.size())
            .filter(site -> fixed.merge(seen.select(site), -1, Integer::sum) < 0)
            .toArray());
  }

  private static Points nearestOf(Points places, Points sites) {
    var index = new NearestNeighbourIndex(places);
    return places.select(
        IntStream.range(0, places.isEmpty() ? 0 : sites.size())
            .map(site -> index.to(sites, site))
            .toArray());
  }

  private static Points near(Points places, Points others, double threshold) {
    var index = new NearestNeighbourIndex(others);
    return places.select(
        IntStream.range(0, places.size())
            .filter(place -> index.distance(places, place) <= threshold)
            .toArray());
  }

  private static double threshold(SearchContext context, double radius) {
    return MOVE_THRESHOLD_RADII * context.question().rules().straightLength(radius);
  }

  /// How far a home may shift, in a plan that has about this radius.
  double maxShift(double radius) {
    return SAFE_SHIFT_SHARE * threshold(context, radius);
  }

  SeenSites shiftedTo(Points places) {
    return new SeenSites(context, places, maxMoved);
  }

  boolean areLimited() {
    return maxMoved < Integer.MAX_VALUE;
  }

  /// @param columns those of the homes in a table
  Homes asHomes(int[] columns) {
    return new Homes(columns, maxMoved, Math.max(0, room(columns.length) - maxMoved));
  }

  private int room(int sites) {
    return context.model().goal() instanceof Goal.MinRadius goal
        ? Math.min(sites, goal.k())
        : sites;
  }

  /// As a plan states it.
  int moved(Points sites, double radius) {
    Points start = context.fixed().concat(context.origin().seen());
    return sites.size() - near(sites, start, threshold(context, radius)).size();
  }

  /// Beyond those for which k has no room.
  int closed(Points sites, double radius) {
    return room(homes.size())
        - near(homes, context.fixed().concat(sites), threshold(context, radius)).size();
  }

  /// Whether it moves few enough. A search's own table sees to the sites that close, and an audit
  /// may close more that serve nothing.
  boolean allows(Trial trial) {
    return !areLimited() || moved(trial.sites(), trial.radius()) <= maxMoved;
  }

  /// By the goal. Where that is the fewest sites, each move counts as a part of one.
  boolean isBetter(Trial one, Trial other) {
    return !allows(other) || score(one) < score(other);
  }

  private double score(Trial trial) {
    if (context.model().goal() instanceof Goal.MinRadius) {
      return trial.radius();
    }
    int moved = homes.isEmpty() ? 0 : moved(trial.sites(), trial.radius());
    return trial.sites().size() + (double) moved / Homes.MOVES_PER_SITE;
  }
}
