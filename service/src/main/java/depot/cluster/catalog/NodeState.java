package depot.cluster.catalog;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.Locale;

/// What the operator wants of a node. Only an active one is given replicas or keeps them.
public enum NodeState {
  @JsonProperty("active")
  ACTIVE,
  /// Its replicas are moved to other nodes. It stays a member.
  @JsonProperty("draining")
  DRAINING,
  /// No longer a member. It is remembered, so that it does not join again by itself.
  @JsonProperty("removed")
  REMOVED,
  /// Removed, and starting replicas do not wait to hear from it.
  @JsonProperty("lost")
  LOST;

  public boolean member() {
    return this == ACTIVE || this == DRAINING;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
