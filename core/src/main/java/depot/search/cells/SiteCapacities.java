package depot.search.cells;

import java.util.Arrays;

/// The weight that each depot may serve, in thousandths.
///
/// @param usual that of a new site, unless there are candidates
/// @param fixed of each fixed depot
/// @param candidates of a depot at each candidate; empty if there are none
/// @param greatest of any new site
@SuppressWarnings("ArrayRecordComponent")
public record SiteCapacities(long usual, long[] fixed, long[] candidates, long greatest) {
  public SiteCapacities(long usual, long[] fixed, long[] candidates) {
    this(usual, fixed, candidates, Arrays.stream(candidates).max().orElse(usual));
  }

  /// That of a new site at the vector of an allowed place.
  public long at(double[] site, AllowedPlaces places) {
    return candidates.length == 0 ? usual : candidates[places.indexOf(site)];
  }

  /// The least of any new site.
  public long least() {
    return Arrays.stream(candidates).min().orElse(usual);
  }

  /// What is left of a weight when the fixed depots are full.
  public long beyondFixed(long weight) {
    return Arrays.stream(fixed).reduce(weight, (left, own) -> Math.max(0, left - own));
  }
}
