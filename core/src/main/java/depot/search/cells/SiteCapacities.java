package depot.search.cells;

import java.util.Arrays;
import java.util.Comparator;
import java.util.SortedMap;
import java.util.TreeMap;

/// The weight that each depot may serve, in thousandths, and how many depots a candidate takes.
///
/// @param usual that of a new site, unless there are candidates
/// @param fixed of each fixed depot
/// @param candidates of a depot at each candidate; empty if there are none
/// @param openings for each candidate, the most new sites that it takes
/// @param greatest of any new site
@SuppressWarnings("ArrayRecordComponent")
public record SiteCapacities(
    long usual, long[] fixed, long[] candidates, int[] openings, long greatest) {
  /// With no limit on the sites at a candidate.
  public SiteCapacities(long usual, long[] fixed, long[] candidates) {
    this(
        usual,
        fixed,
        candidates,
        new int[candidates.length],
        Arrays.stream(candidates).max().orElse(usual));
    Arrays.fill(openings, Integer.MAX_VALUE);
  }

  public SiteCapacities withOpenings(int[] ofCandidates) {
    return new SiteCapacities(usual, fixed, candidates, ofCandidates, greatest);
  }

  /// The least of any new site.
  public long least() {
    return Arrays.stream(candidates).min().orElse(usual);
  }

  /// What is left of a weight when the fixed depots are full.
  public long beyondFixed(long weight) {
    return Arrays.stream(fixed).reduce(weight, (left, own) -> Math.max(0, left - own));
  }

  /// How many new sites can be had of each capacity, the greatest first.
  public SortedMap<Long, Long> supply() {
    var counts = new TreeMap<Long, Long>(Comparator.reverseOrder());
    if (candidates.length == 0) {
      counts.put(usual, Long.MAX_VALUE);
    }
    for (int candidate = 0; candidate < candidates.length; candidate++) {
      counts.merge(candidates[candidate], (long) openings[candidate], Long::sum);
    }
    return counts;
  }
}
