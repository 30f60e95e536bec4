package depot.search;

import depot.plan.Certificate;

/// Drops that prove how many sites it takes to beat a radius.
public interface Bound {
  /// A distance.
  double radius();

  /// It takes at least so many new sites, where a weight may stay uncovered.
  double sitesAllowing(long uncovered);

  Certificate certificate();
}
