package depot.cli.nodes;

import java.math.BigDecimal;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/// The value of `--split-at`, such as `512MB`, `64kB` or `1.5GiB`.
final class SplitSize {
  private static final Pattern SIZE = Pattern.compile("(\\d{1,15}(?:\\.\\d{1,6})?) ?([kmgt])(i?)b");
  private static final long MIN_BYTES = 1_000;
  private static final long MAX_BYTES = 100_000_000_000_000L;

  private SplitSize() {}

  /// @throws IllegalArgumentException also for a bare number, whose unit would be a guess
  static long bytes(String text) {
    Matcher size = SIZE.matcher(text.strip().toLowerCase(Locale.ROOT));
    if (size.matches()) {
      BigDecimal unit =
          BigDecimal.valueOf(size.group(3).isEmpty() ? 1000 : 1024)
              .pow(1 + "kmgt".indexOf(size.group(2)));
      double bytes = new BigDecimal(size.group(1)).multiply(unit).doubleValue();
      if (bytes >= MIN_BYTES && bytes <= MAX_BYTES) {
        return (long) bytes;
      }
    }
    throw new IllegalArgumentException(
        "--split-at needs a size from 1kB to 100TB with its unit, such as 512MB, not '%s'"
            .formatted(text));
  }
}
