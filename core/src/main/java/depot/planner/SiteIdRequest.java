package depot.planner;

import java.util.Arrays;

/// The ids that a plan needs for its new sites.
///
/// @param count how many consecutive ids
/// @param taken ascending: those that its question, or the plan that it starts from, already uses
public record SiteIdRequest(int count, long[] taken) {
  /// The greatest taken id below a limit, or -1.
  public long greatestTakenBelow(long limit) {
    int position = Arrays.binarySearch(taken, limit);
    int below = position < 0 ? -position - 1 : position;
    return below == 0 ? -1 : taken[below - 1];
  }

  /// The least id above all that are taken.
  public long firstFree() {
    return greatestTakenBelow(Long.MAX_VALUE) + 1;
  }
}
