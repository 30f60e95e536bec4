package depot.store;

/// A partition's state does not allow a change, and nothing was changed. Every replica refuses the
/// same log entries.
public sealed class RefusedException extends RuntimeException {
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

  /// The id was used, and a purge has forgotten for which rows.
  public static final class Forgotten extends RefusedException {
    Forgotten(String message) {
      super(message);
    }
  }
}
