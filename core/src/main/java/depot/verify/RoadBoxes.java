package depot.verify;

import depot.geometry.Points;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;

/// Boxes by road, with what their drops add up to. One holds the drops from its first corner to its
/// second, in the order of their stops and then of their legs. Safe for any number of threads.
final class RoadBoxes {
  final List<ReferenceStops.Snap> lows;
  final List<ReferenceStops.Snap> highs;
  private final long[] lowKeys;
  private final AtomicLongArray weights;
  private final AtomicLongArray counts;

  RoadBoxes(ReferenceRoads roads, Points lows, Points highs) {
    this.lows = roads.snap(lows);
    this.highs = roads.snap(highs);
    lowKeys = this.lows.stream().mapToLong(RoadBoxes::key).toArray();
    weights = new AtomicLongArray(lows.size());
    counts = new AtomicLongArray(lows.size());
  }

  private static long key(ReferenceStops.Snap snap) {
    return ((long) snap.stop() << Integer.SIZE) + snap.legMillis();
  }

  int size() {
    return lowKeys.length;
  }

  /// Whether they are on the map and ascend, so that they share no drop.
  boolean areInOrder() {
    return IntStream.range(0, size())
        .allMatch(box ->
            lows.get(box).stop() >= 0
                && lowKeys[box] <= key(highs.get(box))
                && (box == 0 || key(highs.get(box - 1)) < lowKeys[box]));
  }

  /// -1 if none holds it.
  int boxOf(ReferenceStops.Snap drop) {
    int found = Arrays.binarySearch(lowKeys, key(drop));
    int box = found < 0 ? -found - 2 : found;
    return drop.stop() >= 0 && box >= 0 && key(drop) <= key(highs.get(box)) ? box : -1;
  }

  /// Counts some drops, and returns their box.
  int add(ReferenceStops.Snap drop, long count, long weight) {
    int box = boxOf(drop);
    if (box >= 0) {
      counts.addAndGet(box, count);
      weights.addAndGet(box, weight);
    }
    return box;
  }

  long weight(int box) {
    return weights.get(box);
  }

  long count(int box) {
    return counts.get(box);
  }

  void writeShare(DataOutput out) throws IOException {
    for (int box = 0; box < size(); box++) {
      out.writeLong(counts.get(box));
      out.writeLong(weights.get(box));
    }
  }

  void readShare(DataInput in) throws IOException {
    for (int box = 0; box < size(); box++) {
      counts.addAndGet(box, in.readLong());
      weights.addAndGet(box, in.readLong());
    }
  }
}
