package depot.roadsearch;

import depot.geometry.RoadGraph;
import depot.roads.MinHeap;
import depot.search.IntList;
import java.util.Arrays;

/// Continues an [UpwardSearch] through the core, for one thread. A ball in a city has tens of
/// thousands of the core's nodes, so their times are in an array, and not in a hash table.
final class BallSearch {
  private final RoadGraph.Arcs arcs;
  private final UpwardSearch below;

  /// [RoadGraph#UNREACHABLE] between searches.
  private final int[] times;

  private final MinHeap heap = new MinHeap();
  private final IntList space = new IntList();

  BallSearch(RoadGraph.Arcs arcs, int core) {
    this.arcs = arcs;
    below = new UpwardSearch(arcs);
    times = new int[core];
    Arrays.fill(times, RoadGraph.UNREACHABLE);
  }

  /// The search space up to a time.
  int[] run(int source, int startMillis, int maxMillis) {
    int[] first = arcs.first();
    int[] heads = arcs.heads();
    int[] millis = arcs.millis();
    int[] access = below.toCore(source, startMillis, times.length);
    for (int at = 0; at < access.length && access[at + 1] <= maxMillis; at += 2) {
      heap.add(access[at + 1], access[at]);
      if (access[at] < times.length) {
        times[access[at]] = access[at + 1];
      }
    }
    space.clear();
    while (!heap.isEmpty()) {
      long least = heap.poll();
      int time = MinHeap.key(least);
      int node = MinHeap.item(least);
      boolean inCore = node < times.length;
      if (inCore && time > times[node]) {
        continue;
      }
      space.add(node);
      space.add(time);
      for (int arc = inCore ? first[node] : 0, end = inCore ? first[node + 1] : 0;
          arc < end;
          arc++) {
        int arrival = time + millis[arc];
        if (arrival < Math.min(maxMillis + 1, times[heads[arc]])) {
          times[heads[arc]] = arrival;
          heap.add(arrival, heads[arc]);
        }
      }
    }
    for (int at = 0; at < space.size(); at += 2) {
      if (space.get(at) < times.length) {
        times[space.get(at)] = RoadGraph.UNREACHABLE;
      }
    }
    return space.toArray();
  }
}
