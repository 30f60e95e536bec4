package depot.cluster.catalog;

/// The condition of a request that a later one may undo: what it changes must still have the
/// revision that its client was told. A copy that waited in a paused node then does nothing. See
/// journal/decisions/late-requests.md.
public record ExpectedRevision(long revision) {
  /// That of a request without a condition.
  public static final ExpectedRevision ANY = new ExpectedRevision(-1);

  /// The condition does not hold.
  public static final class StaleException extends RuntimeException {
    private final long current;

    public StaleException(long current) {
      super("the revision is now " + current, null, false, false);
      this.current = current;
    }

    public long current() {
      return current;
    }
  }

  public boolean isGiven() {
    return !equals(ANY);
  }

  public boolean allows(long current) {
    return !isGiven() || revision == current;
  }

  /// @throws StaleException unless it [#allows] this revision
  public void require(long current) {
    if (!allows(current)) {
      throw new StaleException(current);
    }
  }
}
