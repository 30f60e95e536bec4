package depot.formats;

/// One drop of a batch in JSON or in binary is not a drop of the space.
public final class BadRowException extends IllegalArgumentException {
  private final long row;

  BadRowException(long row, String reason) {
    super("row %s: %s".formatted(row, reason));
    this.row = row;
  }

  /// Counted from 1.
  public long row() {
    return row;
  }
}
