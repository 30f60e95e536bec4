package depot.cli.drops;

import depot.geometry.Points;
import depot.load.LoadSample;
import java.util.TreeMap;
import java.util.stream.IntStream;

/// Half of a [LoadSample]: the places with the most decimals, up to some number. Among equals a
/// hash chooses, so they come from all over a sorted file.
final class LongestPlaces {
  /// For a coordinate that has so many or more.
  static final int MAX_DECIMALS = 14;

  private static final int SIZE = LoadSample.MAX_PLACES / 2;
  private static final double[] POWERS_OF_TEN =
      IntStream.range(0, MAX_DECIMALS).mapToDouble(it -> Math.pow(10, it)).toArray();
  private static final int HASH_BITS = 56;
  private static final long ODD_MULTIPLIER = 0x9E3779B97F4A7C15L;

  /// A rank has the decimals in its high bits, and the hash in the others.
  private final TreeMap<Long, Points> byRank = new TreeMap<>();

  /// The least rank of a full sample.
  private long rankToBeat = -1;

  private final int maxDecimals;

  /// @param maxDecimals more count as so many; with 0, the hash alone chooses
  LongestPlaces(int maxDecimals) {
    this.maxDecimals = maxDecimals;
  }

  void add(Points places) {
    for (int place = 0; place < places.size(); place++) {
      long hash = hash(places, place);
      long decimals = Math.max(0, rankToBeat >> HASH_BITS);
      boolean winsTies = (decimals << HASH_BITS | hash) > rankToBeat;
      if (hasDecimals(places, place, (int) (winsTies ? decimals : decimals + 1))) {
        while (hasDecimals(places, place, (int) decimals + 1)) {
          decimals++;
        }
        keep(decimals << HASH_BITS | hash, places.select(place));
      }
    }
  }

  /// It must have been given a place.
  Points places() {
    return byRank.values().stream().reduce(Points::concat).orElseThrow();
  }

  private void keep(long rank, Points place) {
    byRank.put(rank, place);
    if (byRank.size() > SIZE) {
      byRank.pollFirstEntry();
    }
    rankToBeat = byRank.size() == SIZE ? byRank.firstKey() : -1;
  }

  /// Whether some coordinate has at least so many.
  private boolean hasDecimals(Points places, int place, int decimals) {
    if (decimals == 0 || decimals > maxDecimals) {
      return decimals == 0;
    }
    double scale = POWERS_OF_TEN[decimals - 1];
    for (int axis = 0; axis < places.space().axes(); axis++) {
      double value = places.coordinate(place, axis);
      if (Math.rint(value * scale) / scale != value) {
        return true;
      }
    }
    return false;
  }

  private long hash(Points places, int place) {
    long hash = maxDecimals;
    for (int axis = 0; axis < places.space().axes(); axis++) {
      hash = (hash + Double.doubleToLongBits(places.coordinate(place, axis))) * ODD_MULTIPLIER;
      hash ^= hash >>> Integer.SIZE;
    }
    return (hash * ODD_MULTIPLIER) >>> (Long.SIZE - HASH_BITS);
  }
}
