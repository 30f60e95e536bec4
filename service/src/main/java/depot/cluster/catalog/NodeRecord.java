package depot.cluster.catalog;

/// The catalog's record of a node.
///
/// @param standing the state that the operator has set
/// @param away a group reported it silent, and it has not joined since
/// @param disk as the node last reported it
/// @param epoch when this record last changed
public record NodeRecord(
    Member member, NodeState standing, boolean away, DiskLevel disk, long epoch) {
  /// Whether it should hold replicas and be given work.
  public boolean usable() {
    return standing == NodeState.ACTIVE && !away;
  }
}
