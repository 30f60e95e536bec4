package depot.roads;

import depot.RoadMaps;
import depot.geometry.Points;
import depot.geometry.RoadGraph;
import depot.geometry.Space;
import depot.plan.RoadMap;
import java.util.Arrays;
import java.util.SplittableRandom;

/// Grids of roads with gaps, one-way streets, long ferries, and many ties in time.
public final class RandomRoads {
  private static final double SPACING_DEGREES = 0.002;

  private RandomRoads() {}

  /// @param missing the share of the arcs that are left out
  public static RoadMap grid(int side, double missing, SplittableRandom random) {
    RoadMaps.Builder roads = new RoadMaps.Builder().maxLeg(1_000);
    for (int vertex = 0; vertex < side * side; vertex++) {
      int row = vertex / side;
      roads.addVertex(
          row * SPACING_DEGREES,
          vertex % side * SPACING_DEGREES,
          vertex == 0 || random.nextInt(8) > 0);
    }
    for (int vertex = 0; vertex < side * side; vertex++) {
      int ferry = random.nextInt(40) == 0 ? random.nextInt(side * side) : vertex;
      roads.addArc(vertex, ferry, 360_000);
      for (int next : new int[] {vertex % side == 0 ? -1 : vertex - 1, vertex - side}) {
        if (next >= 0 && random.nextDouble() >= missing) {
          roads.addArc(vertex, next, 18_000L * random.nextInt(6));
        }
        if (next >= 0 && random.nextDouble() >= missing) {
          roads.addArc(next, vertex, 18_000L * random.nextInt(6));
        }
      }
    }
    return roads.build(_ -> {});
  }

  public static Points places(int count, int side, SplittableRandom random) {
    return new Points(
        Space.GEO, random.doubles(2L * count, 0, (side - 1) * SPACING_DEGREES).toArray());
  }

  /// By Floyd and Warshall.
  public static int[][] allTimes(RoadGraph graph) {
    RoadGraph.Arcs arcs = graph.arcs();
    var times = new int[graph.vertices()][graph.vertices()];
    for (int from = 0; from < times.length; from++) {
      Arrays.fill(times[from], RoadGraph.UNREACHABLE);
      times[from][from] = 0;
      for (int arc = arcs.first()[from]; arc < arcs.first()[from + 1]; arc++) {
        times[from][arcs.heads()[arc]] =
            Math.min(times[from][arcs.heads()[arc]], arcs.millis()[arc]);
      }
    }
    for (int via = 0; via < times.length; via++) {
      for (int[] row : times) {
        for (int to = 0; to < times.length; to++) {
          row[to] = Math.min(row[to], row[via] + times[via][to]);
        }
      }
    }
    return times;
  }
}
