package depot.cluster.catalog;

import java.util.Locale;

/// What the operator wants of a node. Only an active one is given replicas or keeps them.
public enum Standing {
  ACTIVE,
  /// Hands its replicas to others, and stays a member.
  DRAINING,
  /// No longer a member. It is remembered, so that it does not join again by itself.
  REMOVED,
  /// Removed, and starting replicas do not wait to hear from it.
  LOST;

  public boolean member() {
    return this == ACTIVE || this == DRAINING;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
