package depot.plan;

/// One clause of what it means to serve a question's drops. A question has a set of them, its
/// [ServiceRules].
///
/// A rule is a record of its settings. It computes nothing: the planner and the verifier each have
/// code of their own for it, and share none.
public sealed interface ServiceRule
    permits ByRoad, Capacity, NearestSite, PartialCover, ShorterTrips {
  /// What the final pass over the drops found for one rule. A [Plan] has at most one of each type.
  sealed interface Details
      permits Assignment,
          ByRoad.MapUse,
          Capacity.Outcome,
          Plan.SiteStatistics,
          PartialCover.Outcome {}

  /// Its name in messages, in camel case. A plan's document has its details under this name.
  String name();

  /// The least [FormatLevel] at which a cluster can answer it.
  int formatLevel();

  /// Whether it says which site serves a drop, how far that is, or which drops count for the
  /// radius. Such a rule takes the place of [NearestSite]. Any other adds to the rules beside it.
  boolean definesRadius();

  /// Whether the planner and the verifier have been built for the two together. It is enough that
  /// one of them says so.
  default boolean combinesWith(ServiceRule other) {
    return false;
  }

  /// Refuses the goals and options for which this rule has not been built.
  ///
  /// @throws IllegalArgumentException naming the rule and the option
  void requireBuiltFor(Question question);
}
