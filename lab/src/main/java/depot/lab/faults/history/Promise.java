package depot.lab.faults.history;

/// The promises that a history is checked against.
public enum Promise {
  /// An acknowledged batch stays saved, once, at one version, and so does a published plan.
  SAVED_ONCE,
  /// Every plan issued after an acknowledgment includes the batch or the removal, and is published
  /// within 5 s.
  INCLUDED,
  /// Radius, counts, bound and factor are true of exactly the versions that the plan names.
  EXACT,
  /// Each partition is covered once or listed as missing, and only if the client allowed that.
  NOTHING_OMITTED,
  /// No client sees older data after any has seen newer.
  NEVER_BACK,
  /// A valid request is served, delayed or refused for now, and an invalid one never served. None
  /// meets an internal error, which is how a node reports a broken invariant of its own.
  NEVER_WRONG,
  /// A node answers or refuses a question by `seconds` plus 10, and a read of plans within 2 s.
  ON_TIME,
  /// While the status says `healthy`, every group and every plan is on three disks.
  REAL_COPIES,
  /// Within 60 s of the last fault, every group takes writes and every replica has caught up.
  RECOVERS;

  @SuppressWarnings("AnnotateFormatMethod")
  public Violation broken(String format, Object... values) {
    return new Violation(this, String.format(format, values));
  }
}
