package depot.roads;

import depot.geometry.RoadGraph;
import java.util.Arrays;

/// A contraction hierarchy (Geisberger et al., 2008) that stops at a *core*. Between any two
/// vertices, some shortest path goes up, then through the core, and then down.
///
/// Its *nodes* are the graph's vertices, numbered with the core first.
///
/// @param core how many nodes the core has
/// @param nodes the node of each vertex
/// @param forward the arcs from each node to higher ones; in the core, all that leave it
/// @param backward the arcs into each node from higher ones; in the core, all that enter it
public record Hierarchy(int core, int[] nodes, RoadGraph.Arcs forward, RoadGraph.Arcs backward) {
  public Hierarchy {
    int count = nodes.length;
    if (core < 1
        || core > count
        || forward.vertices() != count
        || backward.vertices() != count
        || Arrays.stream(nodes).anyMatch(node -> node < 0 || node >= count)) {
      throw new IllegalArgumentException("this is no hierarchy of %s vertices".formatted(count));
    }
  }

  /// That of the graph with every arc turned round.
  public Hierarchy reversed() {
    return new Hierarchy(core, nodes, backward, forward);
  }
}
