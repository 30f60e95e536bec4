package depot.cluster.catalog;

/// The condition of a request that a later one may undo: what it changes must still have the
/// revision that its client was told. A copy that waited in a paused node then does nothing. See
/// journal/decisions/late-requests.md.
public record ExpectedRevision(long revision) {
  /// That of a request that names none. It is no subject's revision, so such a request does only
  /// what nothing could undo. In logs of release 0.3.0, -1 stands for any revision.
  public static final ExpectedRevision NONE = new ExpectedRevision(-2);

  /// The condition does not hold.
  public static final class StaleException extends RuntimeException {
    private final long current;
    private final boolean mayBeUndone;

    /// For a change that the cluster would recognize if it had been made, or that undoes nothing.
    public StaleException(long current) {
      this(current, false);
    }

    /// @param mayBeUndone whether an earlier copy of the request may have made the change, and
    ///   another's undone it
    public StaleException(long current, boolean mayBeUndone) {
      super("the revision is now " + current, null, false, false);
      this.current = current;
      this.mayBeUndone = mayBeUndone;
    }

    public boolean mayBeUndone() {
      return mayBeUndone;
    }

    public long current() {
      return current;
    }
  }

  /// @throws StaleException unless it is this revision
  public void require(long current) {
    require(current, true);
  }

  /// The same for a change that a later one may undo.
  ///
  /// @param inEffect whether its subject is now as the change would leave it
  public void require(long current, boolean inEffect) {
    if (revision != current) {
      throw new StaleException(current, !inEffect && revision > 0);
    }
  }
}
