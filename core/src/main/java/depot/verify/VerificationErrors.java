package depot.verify;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/// Collects what is wrong with a plan, keeping only the first few errors of each kind.
final class VerificationErrors {
  private static final int MAX_ERRORS_PER_KIND = 3;

  /// Figures may be rounded up by one part in a million.
  private static final double MAX_ROUND_UP_FACTOR = 1 + 1e-6;

  private final List<String> lines = new ArrayList<>();
  private final Map<String, Integer> countByKind = new LinkedHashMap<>();

  /// @param format the error message, with a `%s` for each value
  @SuppressWarnings("AnnotateFormatMethod") // The annotation would be the core's only dependency.
  void require(boolean condition, String format, Object... values) {
    if (!condition && countByKind.merge(format, 1, Integer::sum) <= MAX_ERRORS_PER_KIND) {
      lines.add(String.format(format, values));
    }
  }

  List<String> lines() {
    int omitted =
        countByKind.values().stream()
            .mapToInt(count -> Math.max(0, count - MAX_ERRORS_PER_KIND))
            .sum();
    var all = new ArrayList<>(lines);
    if (omitted > 0) {
      all.add("and %s more of these kinds".formatted(omitted));
    }
    return all;
  }

  /// Whether a stated distance is at least the measured one, up to floating-point error.
  static boolean isAtLeast(double stated, double measured) {
    return stated >= measured * (1 - ReferenceGeometry.RELATIVE_ERROR);
  }

  /// Whether a stated distance exceeds the measured one by no more than the allowed rounding up.
  static boolean isAtMostRoundedUp(double stated, double measured) {
    return stated <= measured * (MAX_ROUND_UP_FACTOR + ReferenceGeometry.RELATIVE_ERROR);
  }
}
