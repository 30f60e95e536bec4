package depot.roads;

import java.util.Arrays;
import java.util.stream.IntStream;

/// Where some places join a road map.
///
/// @param stops that of each place, or [StopIndex#OFF_MAP]
/// @param legMillis the time between each place and its stop
public record SnappedPlaces(int[] stops, int[] legMillis) {
  public int size() {
    return stops.length;
  }

  public SnappedPlaces select(int[] places) {
    return new SnappedPlaces(
        Arrays.stream(places).map(place -> stops[place]).toArray(),
        Arrays.stream(places).map(place -> legMillis[place]).toArray());
  }

  public SnappedPlaces concat(SnappedPlaces others) {
    return new SnappedPlaces(
        IntStream.concat(Arrays.stream(stops), Arrays.stream(others.stops)).toArray(),
        IntStream.concat(Arrays.stream(legMillis), Arrays.stream(others.legMillis)).toArray());
  }
}
