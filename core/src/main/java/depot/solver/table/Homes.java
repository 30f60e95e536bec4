package depot.solver.table;

import java.util.Arrays;

/// Where the sites that users have seen stand, and how far a search may depart from them.
///
/// @param columns one for each such site
/// @param maxMoved the most sites that may stand elsewhere
/// @param minKept the fewest that must stay
@SuppressWarnings("ArrayRecordComponent")
public record Homes(int[] columns, int maxMoved, int minKept) {
  /// A site is worth this many moves.
  public static final int MOVES_PER_SITE = 10;

  public static final Homes NONE = new Homes(new int[0], Integer.MAX_VALUE, 0);

  int[] countsIn(TripTable table) {
    var counts = new int[table.columns()];
    Arrays.stream(columns).forEach(column -> counts[column]++);
    return counts;
  }
}
