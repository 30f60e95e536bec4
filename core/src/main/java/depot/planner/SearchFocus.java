package depot.planner;

/// How a planner divides its threads between the two searches.
public enum SearchFocus {
  /// As suits a planner that has no helper.
  BOTH,
  /// All go to the bound. Its sites are the ones that it started from.
  BOUND,
  /// All go to the sites.
  SITES
}
