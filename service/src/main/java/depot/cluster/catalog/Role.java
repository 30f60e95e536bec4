package depot.cluster.catalog;

/// What a node offers to do. Every node serves the API, whatever its roles.
public enum Role {
  /// Holds replicas of partitions.
  DATA,
  /// Solves plans, and so has the cores and the heap for it.
  PLANNER,
  /// Is chosen before others when the catalog needs a new member.
  CATALOG
}
