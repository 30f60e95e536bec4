package depot.cluster.catalog;

import com.fasterxml.jackson.annotation.JsonProperty;

/// What a node offers to do. Every node serves the API, whatever its roles.
public enum NodeRole {
  /// Holds replicas of partitions.
  @JsonProperty("data")
  DATA,
  /// Computes plans, so it needs enough cores and heap for that.
  @JsonProperty("planner")
  PLANNER,
  /// Is chosen before others when the catalog needs a new member.
  @JsonProperty("catalog")
  CATALOG
}
