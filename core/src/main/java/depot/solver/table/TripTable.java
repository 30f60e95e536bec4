package depot.solver.table;

import java.util.Arrays;

/// The lengths of the trips between columns and the clients in their reach.
///
/// @param weights of the clients, in thousandths
/// @param uncovered how much of that may go unserved
/// @param trips for each column, its [trips][#trip], ascending
/// @param fixed how many columns, from the first, are depots that stand already
/// @param capacities of a site at each column; empty if there are none
/// @param openings the most sites that each column takes
@SuppressWarnings("ArrayRecordComponent")
public record TripTable(
    long[] weights, long uncovered, long[][] trips, int fixed, long[] capacities, int[] openings) {
  /// Trips sort by their lengths.
  public static long trip(int length, int client) {
    return ((long) length << Integer.SIZE) | client;
  }

  public static int length(long trip) {
    return (int) (trip >> Integer.SIZE);
  }

  public static int client(long trip) {
    return (int) trip;
  }

  public int clients() {
    return weights.length;
  }

  public int columns() {
    return trips.length;
  }

  public boolean hasCapacities() {
    return capacities.length > 0;
  }

  /// How many of a column's trips are no longer than a radius.
  public int within(int column, int radius) {
    return -Arrays.binarySearch(trips[column], trip(radius, Integer.MAX_VALUE)) - 1;
  }

  public long totalWeight() {
    return Arrays.stream(weights).sum();
  }
}
