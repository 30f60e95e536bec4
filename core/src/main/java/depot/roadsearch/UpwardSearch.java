package depot.roadsearch;

import static depot.geometry.RoadGraph.UNREACHABLE;

import depot.geometry.RoadGraph;
import depot.roads.IntMap;
import depot.roads.MinHeap;
import depot.search.IntList;

/// Dijkstra's algorithm up one side of a hierarchy, for one thread. It gives a *search space*:
/// pairs of a node and its time, by ascending time. The time between two vertices is the least sum
/// at a node of both their spaces, if one of those goes on through the core.
final class UpwardSearch {
  private static final int[] NO_BOUNDS = {};

  private final RoadGraph.Arcs arcs;
  private final IntMap times = new IntMap();
  private final MinHeap heap = new MinHeap();
  private final IntList space = new IntList();

  UpwardSearch(RoadGraph.Arcs arcs) {
    this.arcs = arcs;
  }

  /// The space that ends where it enters the core.
  int[] toCore(int node, int startMillis, int core) {
    return run(node, startMillis, UNREACHABLE - 1, core, NO_BOUNDS);
  }

  /// The space without the nodes of the core that it reaches no sooner than these times.
  int[] soonerThan(int node, int startMillis, int maxMillis, int[] coreMillis) {
    return run(node, startMillis, maxMillis, 0, coreMillis);
  }

  private int[] run(int source, int startMillis, int maxMillis, int firstOpenNode, int[] bounds) {
    int[] first = arcs.first();
    int[] heads = arcs.heads();
    int[] millis = arcs.millis();
    times.clear();
    space.clear();
    heap.add(startMillis, times.entry(source, startMillis));
    while (!heap.isEmpty()) {
      long least = heap.poll();
      int time = MinHeap.key(least);
      if (time > times.value(MinHeap.item(least))) {
        continue;
      }
      int node = times.key(MinHeap.item(least));
      space.add(node);
      space.add(time);
      for (int arc = first[node], end = node < firstOpenNode ? 0 : first[node + 1];
          arc < end;
          arc++) {
        int head = heads[arc];
        int arrival = time + millis[arc];
        if (arrival <= maxMillis && (head >= bounds.length || arrival < bounds[head])) {
          int entry = times.entry(head, UNREACHABLE);
          if (arrival < times.value(entry)) {
            times.setValue(entry, arrival);
            heap.add(arrival, entry);
          }
        }
      }
    }
    return space.toArray();
  }
}
