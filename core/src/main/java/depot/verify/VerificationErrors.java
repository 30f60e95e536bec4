package depot.verify;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/// Collects what is wrong with a plan, keeping only the first few faults of each kind.
final class VerificationErrors {
  private static final int MAX_OF_A_KIND = 3;

  /// Figures may be rounded up by one part in a million.
  private static final double ROUNDED_UP = 1 + 1e-6;

  private final List<String> lines = new ArrayList<>();
  private final Map<String, Integer> countByKind = new LinkedHashMap<>();

  /// @param otherwise the fault, with a `%s` for each value
  @SuppressWarnings("AnnotateFormatMethod") // The annotation would be the core's only dependency.
  void require(boolean holds, String otherwise, Object... values) {
    if (!holds && countByKind.merge(otherwise, 1, Integer::sum) <= MAX_OF_A_KIND) {
      lines.add(String.format(otherwise, values));
    }
  }

  List<String> lines() {
    int untold =
        countByKind.values().stream().mapToInt(count -> Math.max(0, count - MAX_OF_A_KIND)).sum();
    var all = new ArrayList<>(lines);
    if (untold > 0) {
      all.add("and %s more of these kinds".formatted(untold));
    }
    return all;
  }

  static boolean covers(double stated, double measured) {
    return stated >= measured * (1 - ReferenceGeometry.ROUNDING);
  }

  static boolean isTight(double stated, double measured) {
    return stated <= measured * (ROUNDED_UP + ReferenceGeometry.ROUNDING);
  }
}
