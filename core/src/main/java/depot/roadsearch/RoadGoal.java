package depot.roadsearch;

/// What a search by road is to find.
public sealed interface RoadGoal {
  /// The least radius that k new sites reach.
  ///
  /// @param guaranteedFactor the search goes on past its time until this is proved, if it can be
  /// @param wantedFactor it ends early once this is proved too
  record LeastRadius(int k, double guaranteedFactor, double wantedFactor) implements RoadGoal {}

  /// The fewest new sites that reach a radius.
  ///
  /// @param maxSites it gives up if its first plan needs more
  /// @param wantedFactor it ends early once the sites are within this factor of the fewest
  record FewestSites(int radius, int maxSites, double wantedFactor) implements RoadGoal {}
}
