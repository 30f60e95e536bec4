package depot.assign;

import depot.geometry.Points;
import java.util.function.IntConsumer;

/// Finds the nearest site by some measure. Safe for any number of threads.
interface SiteFinder {
  /// For one thread. It enters the trip of each place that it is given, if a site is in reach.
  IntConsumer filling(Trips trips, Points places);
}
