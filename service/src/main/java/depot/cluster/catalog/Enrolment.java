package depot.cluster.catalog;

/// The catalog's record of a node.
///
/// @param away a group reported it silent, and it has not joined since
/// @param epoch when this record last changed
public record Enrolment(Member member, Standing standing, boolean away, long epoch) {
  /// Whether it should hold replicas and be given work.
  public boolean usable() {
    return standing == Standing.ACTIVE && !away;
  }
}
