package depot.cli.plans;

import java.math.BigInteger;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/// One of some equal parts of a verification.
///
/// @param number from 1 to `count`
public record Share(int number, int count) {
  public static final Share ALL = new Share(1, 1);

  private static final int MAX_COUNT = 100_000;
  private static final Pattern TEXT = Pattern.compile("(\\d{1,9})/(\\d{1,9})");

  public Share {
    if (number < 1 || number > count || count > MAX_COUNT) {
      throw refusal(number + "/" + count);
    }
  }

  public static Share parse(String text) {
    Matcher parts = TEXT.matcher(text);
    if (!parts.matches()) {
      throw refusal(text);
    }
    return new Share(Integer.parseInt(parts.group(1)), Integer.parseInt(parts.group(2)));
  }

  /// The first of so many items that is this share's, counting from 0.
  public long start(long items) {
    return boundary(number - 1, items);
  }

  /// The first that is a later share's.
  public long end(long items) {
    return boundary(number, items);
  }

  @Override
  public String toString() {
    return number + "/" + count;
  }

  private long boundary(int sharesBefore, long items) {
    return BigInteger.valueOf(items)
        .multiply(BigInteger.valueOf(sharesBefore))
        .divide(BigInteger.valueOf(count))
        .longValueExact();
  }

  private static IllegalArgumentException refusal(String text) {
    return new IllegalArgumentException(
        "--share is I/N, with I from 1 to N and N at most %,d, such as 3/16; not '%s'"
            .formatted(MAX_COUNT, text));
  }
}
