package depot.verify;

import depot.geometry.RoadGraph;
import java.util.Arrays;
import java.util.List;
import java.util.PriorityQueue;
import java.util.stream.IntStream;

/// Dijkstra's algorithm as in a textbook, on a map's own arcs. For one thread.
final class ReferenceDijkstra {
  interface Visitor {
    /// @param source the first of the nearest ones
    void reach(int vertex, int millis, int source);
  }

  private record Arrival(long millis, int source, int vertex) implements Comparable<Arrival> {
    @Override
    public int compareTo(Arrival other) {
      return millis != other.millis
          ? Long.compare(millis, other.millis)
          : Integer.compare(source, other.source);
    }
  }

  private final RoadGraph.Arcs arcs;
  private final boolean[] settled;

  ReferenceDijkstra(RoadGraph.Arcs arcs) {
    this.arcs = arcs;
    settled = new boolean[arcs.vertices()];
  }

  static RoadGraph.Arcs reversed(RoadGraph.Arcs arcs) {
    var first = new int[arcs.first().length];
    for (int head : arcs.heads()) {
      first[head + 1]++;
    }
    Arrays.parallelPrefix(first, Integer::sum);
    int[] next = first.clone();
    var tails = new int[arcs.heads().length];
    var millis = new int[tails.length];
    for (int tail = 0; tail < arcs.vertices(); tail++) {
      for (int arc = arcs.first()[tail]; arc < arcs.first()[tail + 1]; arc++) {
        int turned = next[arcs.heads()[arc]]++;
        tails[turned] = tail;
        millis[turned] = arcs.millis()[arc];
      }
    }
    return new RoadGraph.Arcs(first, tails, millis);
  }

  /// Visits each vertex that is under a time from some source, with that one's leg, once.
  void run(List<ReferenceStops.Snap> sources, long limitMillis, Visitor visitor) {
    var queue = new PriorityQueue<Arrival>();
    for (int source = 0; source < sources.size(); source++) {
      queue.add(new Arrival(sources.get(source).legMillis(), source, sources.get(source).stop()));
    }
    IntStream.Builder visited = IntStream.builder();
    for (Arrival next = queue.poll();
        next != null && next.millis < limitMillis;
        next = queue.poll()) {
      if (!settled[next.vertex]) {
        settled[next.vertex] = true;
        visited.add(next.vertex);
        visitor.reach(next.vertex, (int) next.millis, next.source);
        for (int arc = arcs.first()[next.vertex]; arc < arcs.first()[next.vertex + 1]; arc++) {
          if (!settled[arcs.heads()[arc]]) {
            queue.add(
                new Arrival(next.millis + arcs.millis()[arc], next.source, arcs.heads()[arc]));
          }
        }
      }
    }
    visited.build().forEach(vertex -> settled[vertex] = false);
  }
}
