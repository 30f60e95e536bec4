package depot.formats;

/// The count of a dry run, with which a caller confirms an erasure or an expiry.
public record ExpectedDrops(long drops) {
  /// Drops keep arriving between the dry run and the removal.
  private static final int TOLERANCE_PERCENT = 1;

  public ExpectedDrops {
    if (drops < 0) {
      throw new IllegalArgumentException("a count of drops cannot be " + drops);
    }
  }

  /// Takes commas between thousands too, as a dry run prints them.
  public static ExpectedDrops parse(String text) {
    if (!text.matches("\\d{1,18}|\\d{1,3}(,\\d{3}){1,5}")) {
      throw new IllegalArgumentException("'%s' is not a whole number of drops".formatted(text));
    }
    return new ExpectedDrops(Long.parseLong(text.replace(",", "")));
  }

  public long greatestMatch() {
    return drops + drops * TOLERANCE_PERCENT / (100 - TOLERANCE_PERCENT);
  }

  public boolean matches(long counted) {
    return Math.abs(counted - drops) <= counted * TOLERANCE_PERCENT / 100;
  }
}
