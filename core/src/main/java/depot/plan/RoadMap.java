package depot.plan;

import depot.geometry.RoadGraph;
import depot.roads.Hierarchy;
import depot.roads.StopIndex;

/// An immutable road map with its indexes, safe to share between threads. [depot.RoadMaps] builds,
/// reads and writes them.
///
/// @param hash its name: the SHA-256 of the graph and the credit, in hexadecimal
/// @param credit whom to name wherever the roads or a plan made on them are shown; may be empty
/// @param graph the roads, and all that the verifier reads
/// @param hierarchy for the planner; its type is not exported
/// @param stopIndex likewise
@SuppressWarnings("exports")
public record RoadMap(
    String hash, String credit, RoadGraph graph, Hierarchy hierarchy, StopIndex stopIndex) {
  /// Checks that the hierarchy is of a graph of this size.
  public RoadMap {
    Arguments.refuse(
        hierarchy.nodes().length != graph.vertices(), "the hierarchy is of another graph");
  }

  /// The hierarchy whose forward side leads from a site to a drop.
  ///
  /// @hidden
  @SuppressWarnings("InvalidBlockTag")
  public Hierarchy hierarchy(ByRoad.Direction direction) {
    return direction == ByRoad.Direction.FROM ? hierarchy : hierarchy.reversed();
  }

  @Override
  public String toString() {
    return "RoadMap[%s, %s vertices]".formatted(hash, graph.vertices());
  }
}
