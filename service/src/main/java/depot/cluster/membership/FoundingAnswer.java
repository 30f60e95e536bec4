package depot.cluster.membership;

/// What a node answers to `depot init`.
///
/// @param detail the reason, the revision or the identity, as each kind says
public record FoundingAnswer(Kind kind, String detail) {
  public enum Kind {
    /// The seeds are ready, and the order must name this revision.
    STALE,
    /// The seeds have the order, and wait for this reason.
    ORDERED,
    /// There is a cluster, with this identity.
    EXISTS,
    /// It may pass, for this reason.
    NOT_YET,
    /// The operator must change something.
    REFUSED
  }
}
