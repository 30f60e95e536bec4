package depot.roadsearch;

import depot.geometry.RoadGraph;
import depot.roads.Hierarchy;
import depot.roads.MinHeap;
import depot.search.IntList;
import depot.search.schedule.ParallelLoop;
import java.util.Arrays;

/// Finds the least [label][DriveTimes] of every node of the core. Each thread runs Dijkstra's
/// algorithm on a range of the nodes; the arcs between ranges are relaxed afterwards, and that
/// repeats until no label falls.
final class CoreDijkstra {
  private static final int MIN_NODES_PER_RANGE = 2_048;

  private final RoadGraph.Arcs arcs;
  private final long[] labels;
  private final int nodesPerRange;
  private final MinHeap[] heaps;
  private final ParallelLoop loop;

  CoreDijkstra(Hierarchy hierarchy, ParallelLoop loop) {
    this.loop = loop;
    arcs = hierarchy.forward();
    labels = new long[hierarchy.core()];
    Arrays.fill(labels, DriveTimes.label(RoadGraph.UNREACHABLE, 0));
    nodesPerRange = Math.max(MIN_NODES_PER_RANGE, Math.ceilDiv(labels.length, loop.threads()));
    heaps = new MinHeap[Math.ceilDiv(labels.length, nodesPerRange)];
    Arrays.setAll(heaps, _ -> new MinHeap());
  }

  void offer(int node, long label) {
    if (label < labels[node]) {
      labels[node] = label;
      heaps[node / nodesPerRange].add(DriveTimes.millis(label), node);
    }
  }

  long[] finish() {
    while (!Arrays.stream(heaps).allMatch(MinHeap::isEmpty)) {
      for (IntList leaving : loop.map(heaps.length, this::settle)) {
        for (int at = 0; at < leaving.size(); at += 2) {
          int arc = leaving.get(at + 1);
          offer(
              arcs.heads()[arc], labels[leaving.get(at)] + DriveTimes.label(arcs.millis()[arc], 0));
        }
      }
    }
    return labels;
  }

  /// Returns pairs of a node and an arc that leaves the range from it.
  private IntList settle(int range) {
    // The heaps are close together in memory, and would share cache lines.
    var heap = new MinHeap();
    while (!heaps[range].isEmpty()) {
      long entry = heaps[range].poll();
      heap.add(MinHeap.key(entry), MinHeap.item(entry));
    }
    var leaving = new IntList();
    int first = range * nodesPerRange;
    while (!heap.isEmpty()) {
      long least = heap.poll();
      int node = MinHeap.item(least);
      if (MinHeap.key(least) != DriveTimes.millis(labels[node])) {
        continue;
      }
      for (int arc = arcs.first()[node]; arc < arcs.first()[node + 1]; arc++) {
        int head = arcs.heads()[arc];
        long label = labels[node] + DriveTimes.label(arcs.millis()[arc], 0);
        if (head < first || head >= first + nodesPerRange) {
          leaving.add(node);
          leaving.add(arc);
        } else if (label < labels[head]) {
          labels[head] = label;
          heap.add(DriveTimes.millis(label), head);
        }
      }
    }
    return leaving;
  }
}
