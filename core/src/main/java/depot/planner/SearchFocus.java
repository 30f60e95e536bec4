package depot.planner;

/// How a planner divides its threads between the two searches.
public enum SearchFocus {
  /// As suits a planner that has no helper.
  BOTH,
  /// Nearly all go to the bound. It still needs some sites, whose audits find the outermost drops.
  BOUND,
  /// All go to the sites.
  SITES
}
