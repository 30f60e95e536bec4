package depot.cli.common;

import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/// The values of an option such as `--only`: `3` and `10-19`.
public final class PartitionRanges {
  private static final Pattern RANGE = Pattern.compile("([0-9]{1,9})(?:-([0-9]{1,9}))?");

  private PartitionRanges() {}

  /// @param partitions an exclusive upper limit on the partitions' numbers
  public static List<Integer> parse(String option, List<String> ranges, int partitions) {
    return ranges.stream()
        .flatMapToInt(text -> range(option, text, partitions))
        .distinct()
        .boxed()
        .toList();
  }

  private static IntStream range(String option, String text, int partitions) {
    Matcher range = RANGE.matcher(text);
    if (range.matches()) {
      int first = Integer.parseInt(range.group(1));
      int last = range.group(2) == null ? first : Integer.parseInt(range.group(2));
      if (first <= last && last < partitions) {
        return IntStream.rangeClosed(first, last);
      }
    }
    throw new IllegalArgumentException(
        "%s needs partitions or ranges within 0-%s, not '%s'"
            .formatted(option, partitions - 1, text));
  }
}
