package depot.verify;

import depot.geometry.Points;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.BitSet;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/// Points that a plan says are drops. Each is marked as seen when a drop with exactly its
/// coordinates is read. Safe to share between threads.
final class ClaimedDrops {
  private record Place(double x, double y, double z, double w) {
    /// Adding zero makes one value of 0.0 and -0.0.
    static Place of(Points points, int point) {
      int axes = points.space().axes();
      return new Place(
          points.coordinate(point, 0) + 0.0,
          points.coordinate(point, 1) + 0.0,
          axes > 2 ? points.coordinate(point, 2) + 0.0 : 0,
          axes > 3 ? points.coordinate(point, 3) + 0.0 : 0);
    }

    /// The usual hash would crowd points with small whole coordinates into a few buckets.
    @Override
    public int hashCode() {
      return Long.hashCode(mix(mix(mix(mix(0, x), y), z), w));
    }

    private static long mix(long hash, double value) {
      long bits = hash + Double.doubleToLongBits(value);
      return (bits ^ (bits >>> 32)) * 0x9E3779B97F4A7C15L;
    }
  }

  private static final int FILTER_BITS_PER_POINT = 64;

  private final Points points;
  private final Set<Place> unseen;

  /// A Bloom filter of the points, with one hash. It spares most drops the look-up in the set.
  private final BitSet filter = new BitSet();

  private final int filterMask;

  ClaimedDrops(Points points) {
    this.points = points;
    unseen = ConcurrentHashMap.newKeySet(points.size());
    IntStream.range(0, points.size()).forEach(point -> unseen.add(Place.of(points, point)));
    filterMask =
        Integer.highestOneBit(Math.clamp((long) FILTER_BITS_PER_POINT * points.size(), 1, 1 << 30))
            - 1;
    IntStream.range(0, points.size()).forEach(point -> filter.set(filterBit(points, point)));
  }

  void markSeen(Points drops) {
    if (unseen.isEmpty()) {
      return;
    }
    for (int drop = 0; drop < drops.size(); drop++) {
      if (!filter.get(filterBit(drops, drop))) {
        continue;
      }
      Place place = Place.of(drops, drop);
      // `contains` takes no lock, whereas `remove` does.
      if (unseen.contains(place)) {
        unseen.remove(place);
      }
    }
  }

  /// Writes the indices of the points that some drop has matched.
  void writeShare(DataOutput out) throws IOException {
    for (int point = 0; point < points.size(); point++) {
      if (!unseen.contains(Place.of(points, point))) {
        out.writeInt(point);
      }
    }
    out.writeInt(-1);
  }

  void readShare(DataInput in) throws IOException {
    for (int point = in.readInt(); point >= 0; point = in.readInt()) {
      unseen.remove(Place.of(points, point));
    }
  }

  /// The indices of the points that no drop has matched.
  IntStream unmatched() {
    return IntStream.range(0, points.size())
        .filter(point -> unseen.contains(Place.of(points, point)));
  }

  private int filterBit(Points some, int point) {
    return Place.of(some, point).hashCode() & filterMask;
  }
}
