package depot.roadsearch;

import static depot.geometry.RoadGraph.UNREACHABLE;

import depot.geometry.RoadGraph;
import depot.roads.MinHeap;
import depot.roads.SnappedPlaces;
import depot.search.IntList;
import depot.search.schedule.ParallelLoop;
import java.util.Arrays;
import java.util.stream.LongStream;

/// A map's own arcs, leading from the sites' side. Dijkstra's algorithm on them gives a site's time
/// to every stop in its reach, which a hierarchy would give no sooner.
public final class RoadNetwork {
  /// A straight metre counts as so many milliseconds of driving.
  private static final double MILLIS_PER_METRE = 100;

  private static final double METRES_PER_DEGREE = 111_195;

  interface Visitor {
    void reach(int vertex, int millis);
  }

  private final RoadGraph graph;
  private final RoadGraph.Arcs arcs;
  private final double[] positions;

  /// @param towardsSites whether trips run from the drops to the sites
  public RoadNetwork(RoadGraph graph, boolean towardsSites) {
    this.graph = graph;
    arcs = towardsSites ? reversed(graph.arcs()) : graph.arcs();
    positions = new double[graph.vertices()];
    for (int vertex = 1; vertex < positions.length; vertex++) {
      double north = (double) graph.latitudes()[vertex] - graph.latitudes()[vertex - 1];
      double east =
          ((double) graph.longitudes()[vertex] - graph.longitudes()[vertex - 1])
              * StrictMath.cos(
                  Math.toRadians(graph.latitudes()[vertex] / RoadGraph.UNITS_PER_DEGREE));
      double degrees = Math.sqrt(north * north + east * east) / RoadGraph.UNITS_PER_DEGREE;
      positions[vertex] =
          positions[vertex - 1] + 1 + MILLIS_PER_METRE * METRES_PER_DEGREE * degrees;
    }
  }

  /// How far along the Hilbert curve of the vertices one lies, as a time. Two vertices are seldom
  /// farther apart than their positions are.
  public double position(int vertex) {
    return positions[vertex];
  }

  /// For each of some sites, the vertices within a time and their times, as ascending
  /// [entries][MinHeap#entry]. One that is off the map has none.
  public long[][] within(SnappedPlaces sites, int maxMillis, ParallelLoop loop) {
    var reached = new long[sites.size()][];
    loop.forEach(
        sites.size(),
        Search::new,
        (search, site) -> {
          LongStream.Builder found = LongStream.builder();
          var _ =
              search.run(
                  sites.select(sites.stops()[site] < 0 ? new int[0] : new int[] {site}),
                  maxMillis,
                  (vertex, millis) -> found.add(MinHeap.entry(vertex, millis)));
          reached[site] = found.build().sorted().toArray();
        });
    return reached;
  }

  RoadGraph graph() {
    return graph;
  }

  private static RoadGraph.Arcs reversed(RoadGraph.Arcs arcs) {
    var first = new int[arcs.first().length];
    Arrays.stream(arcs.heads()).forEach(head -> first[head]++);
    Arrays.parallelPrefix(first, Integer::sum);
    var tails = new int[arcs.heads().length];
    var millis = new int[tails.length];
    for (int tail = 0; tail < arcs.vertices(); tail++) {
      for (int arc = arcs.first()[tail]; arc < arcs.first()[tail + 1]; arc++) {
        int turned = --first[arcs.heads()[arc]];
        tails[turned] = tail;
        millis[turned] = arcs.millis()[arc];
      }
    }
    return new RoadGraph.Arcs(first, tails, millis);
  }

  /// For one thread.
  final class Search {
    private final int[] times = new int[graph.vertices()];
    private final MinHeap heap = new MinHeap();
    private final IntList settled = new IntList();

    Search() {
      Arrays.fill(times, UNREACHABLE);
    }

    /// Visits each vertex within a time of the nearest source, and returns how many those are.
    int run(SnappedPlaces sources, int maxMillis, Visitor visitor) {
      for (int source = 0; source < sources.size(); source++) {
        offer(sources.stops()[source], sources.legMillis()[source], maxMillis);
      }
      int[] first = arcs.first();
      while (!heap.isEmpty()) {
        long least = heap.poll();
        int vertex = MinHeap.item(least);
        if (MinHeap.key(least) == times[vertex]) {
          settled.add(vertex);
          visitor.reach(vertex, times[vertex]);
          for (int arc = first[vertex]; arc < first[vertex + 1]; arc++) {
            offer(arcs.heads()[arc], times[vertex] + arcs.millis()[arc], maxMillis);
          }
        }
      }
      int count = settled.size();
      for (int at = 0; at < count; at++) {
        times[settled.get(at)] = UNREACHABLE;
      }
      settled.clear();
      return count;
    }

    private void offer(int vertex, int millis, int maxMillis) {
      if (millis <= maxMillis && millis < times[vertex]) {
        times[vertex] = millis;
        heap.add(millis, vertex);
      }
    }
  }
}
