package depot.osm;

import com.graphhopper.reader.ReaderWay;
import com.graphhopper.reader.osm.OSMReaderUtility;
import com.graphhopper.routing.util.FerrySpeedCalculator;
import java.util.HashMap;
import java.util.Map;

/// The stated durations of ferries. GraphHopper keeps only a speed, and none under 2 km/h.
final class FerryTimes {
  /// A longer one is a mistake, and no arc could hold it.
  private static final long MAX_SECONDS = 7 * 24 * 3600;

  private final Map<Integer, Long> millisByEdge = new HashMap<>();

  /// Gives an edge its share of its way's duration.
  void add(int edge, ReaderWay way) {
    if (FerrySpeedCalculator.isFerry(way) && way.getTag("way_distance", 0.0) > 0) {
      double share =
          Math.min(1, way.getTag("edge_distance", 0.0) / way.getTag("way_distance", 0.0));
      try {
        long seconds = OSMReaderUtility.parseDuration(way.getTag("duration"));
        millisByEdge.put(
            edge, seconds > MAX_SECONDS ? 0 : (long) Math.ceil(1000 * share * seconds));
      } catch (IllegalArgumentException _) {
        // A duration that cannot be read leaves GraphHopper's estimate.
      }
    }
  }

  /// 0 unless the edge is of a ferry that states its duration.
  long leastMillis(int edge) {
    return millisByEdge.getOrDefault(edge, 0L);
  }
}
