package depot.store;

/// A partition's state does not allow a change, and nothing was changed. Every replica refuses the
/// same log entries.
public sealed class RefusedException extends RuntimeException {
  /// The end of the reason why a batch with an expired date is refused.
  public static final String EXPIRED =
      "have expired, and this batch has such dates, so it was not saved. Leave those rows out";

  /// Why a shard of a partition that has split does not yet take a batch of a load back.
  public static final String NOT_FENCED = "the retraction of its load has not reached every shard";

  /// Why shard 0 does not yet take a new erasure.
  public static final String ERASING = "an earlier erasure has not reached every shard";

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
