package depot.assign;

import java.util.Arrays;

/// The site that serves each of some places, in their order.
///
/// @param sites indexes among the plan's sites, or [#NO_SITE]
/// @param distances in the unit of the plan's radius; NaN where there is no site
@SuppressWarnings("ArrayRecordComponent")
public record Trips(int[] sites, double[] distances) {
  /// For a place that no site serves.
  public static final int NO_SITE = -1;

  static Trips unserved(int places) {
    var trips = new Trips(new int[places], new double[places]);
    Arrays.fill(trips.sites, NO_SITE);
    Arrays.fill(trips.distances, Double.NaN);
    return trips;
  }

  void set(int place, int site, double distance) {
    sites[place] = site;
    distances[place] = distance;
  }
}
