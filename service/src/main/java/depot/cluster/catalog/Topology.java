package depot.cluster.catalog;

/// This node, and its cached map of the cluster. Needs neither the catalog nor the network.
public interface Topology {
  Member self();

  /// The newest map that this node has seen. Cheap: call it for each request.
  ClusterMap map();

  /// Reports that the map looks out of date, as when no replica that it names holds the partition.
  /// Returns at once; a newer map is fetched in the background, at a bounded rate.
  void doubt();

  /// Whether this node is the first choice for every question while it is idle.
  default boolean isFirstPlanner() {
    return map().membersWith(NodeRole.PLANNER).stream()
        .limit(1)
        .anyMatch(first -> first.id().equals(self().id()));
  }
}
