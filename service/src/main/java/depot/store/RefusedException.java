package depot.store;

/// A partition's state does not allow a change, and nothing was changed. Every replica refuses the
/// same log entries.
public final class RefusedException extends RuntimeException {
  private final boolean temporary;

  RefusedException(String reason, boolean temporary) {
    super(reason);
    this.temporary = temporary;
  }

  RefusedException(String reason) {
    this(reason, false);
  }

  /// Whether the same change is worth sending again later.
  public boolean isTemporary() {
    return temporary;
  }
}
