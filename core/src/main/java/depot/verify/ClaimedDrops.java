package depot.verify;

import depot.geometry.Points;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.stream.IntStream;

/// Points that a plan says are drops. Each is marked as seen when a drop with exactly its
/// coordinates is read. Safe to share between threads.
final class ClaimedDrops {
  private static final long MIXER = 0x9E3779B97F4A7C15L;

  /// Coordinates that agree but for these bits are neighbours: on the Earth, within kilometres.
  private static final int FINE_BITS = 42;

  /// Eight words of the filter are a cache line.
  private static final int LINE_WORDS = 8;

  private final Points points;

  /// A hash table with linear probing. A slot has one more than the index of the first of some
  /// equal points, or 0.
  private final int[] slots;

  /// For those first points. It is only ever set, so races are harmless.
  private final boolean[] seen;

  /// A blocked Bloom filter of the points. It spares most drops the look-up in the table.
  private final long[] filter;

  ClaimedDrops(Points points) {
    this.points = points;
    slots = new int[Integer.highestOneBit(points.size() | 1) * 4];
    seen = new boolean[points.size()];
    filter = new long[Integer.highestOneBit(points.size() | LINE_WORDS) * 2];
    for (int point = 0; point < points.size(); point++) {
      long hash = hash(points, point);
      filter[wordOf(hash)] |= bitsOf(hash);
      int slot = slotOf(points, point, hash);
      slots[slot] = slots[slot] == 0 ? point + 1 : slots[slot];
    }
  }

  /// Its upper half chooses a word of the filter, in the same cache line for neighbours.
  static long hash(Points some, int point) {
    long fine = 0;
    long coarse = 0;
    for (int axis = 0; axis < some.space().axes(); axis++) {
      // Adding zero makes one value of 0.0 and -0.0.
      long bits = Double.doubleToRawLongBits(some.coordinate(point, axis) + 0.0);
      fine = mix(fine + bits);
      coarse = mix(coarse + (bits >>> FINE_BITS));
    }
    long fineMask = ((long) LINE_WORDS << Integer.SIZE) - 1;
    return (coarse & ~fineMask) | (Long.reverseBytes(fine) & fineMask);
  }

  void markSeen(OrderedDrops drops) {
    if (points.isEmpty() || drops.places.space() != points.space()) {
      return;
    }
    long[] hashes = drops.hashes;
    for (int drop = 0; drop < hashes.length; drop++) {
      if ((bitsOf(hashes[drop]) & ~filter[wordOf(hashes[drop])]) == 0) {
        int point = slots[slotOf(drops.places, drop, hashes[drop])] - 1;
        if (point >= 0 && !seen[point]) {
          seen[point] = true;
        }
      }
    }
  }

  /// Writes the indices of the points that some drop has matched, but not of their repeats.
  void writeShare(DataOutput out) throws IOException {
    for (int point = 0; point < seen.length; point++) {
      if (seen[point]) {
        out.writeInt(point);
      }
    }
    out.writeInt(-1);
  }

  void readShare(DataInput in) throws IOException {
    for (int point = in.readInt(); point >= 0; point = in.readInt()) {
      seen[point] = true;
    }
  }

  /// The indices of the points that no drop has matched.
  IntStream unmatched() {
    return IntStream.range(0, points.size())
        .filter(point -> {
          int first = slots[slotOf(points, point, hash(points, point))] - 1;
          return first < 0 || !seen[first];
        });
  }

  /// The slot that has a place, or else the empty one where it belongs.
  private int slotOf(Points places, int place, long hash) {
    int slot = (int) hash & (slots.length - 1);
    while (slots[slot] != 0 && !isAt(slots[slot] - 1, places, place)) {
      slot = (slot + 1) & (slots.length - 1);
    }
    return slot;
  }

  private boolean isAt(int point, Points places, int place) {
    for (int axis = 0; axis < points.space().axes(); axis++) {
      if (points.coordinate(point, axis) != places.coordinate(place, axis)) {
        return false;
      }
    }
    return true;
  }

  private int wordOf(long hash) {
    return (int) (hash >>> Integer.SIZE) & (filter.length - 1);
  }

  /// A shift takes its distance modulo 64.
  private static long bitsOf(long hash) {
    return (1L << hash) | (1L << (hash >>> 6));
  }

  private static long mix(long bits) {
    return (bits ^ (bits >>> Integer.SIZE)) * MIXER;
  }
}
