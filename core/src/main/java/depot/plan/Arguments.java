package depot.plan;

import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;

/// Refuses the parts of a question that are out of range, with messages of one form.
final class Arguments {
  private Arguments() {}

  static void require(boolean holds, String field, @Nullable Object value, String rule) {
    if (!holds) {
      throw new IllegalArgumentException("%s must be %s, not %s".formatted(field, rule, value));
    }
  }

  /// The share that a percentage such as `5%` or a decimal such as `0.05` stands for; otherwise
  /// NaN.
  static double share(String text) {
    String number = text.strip();
    return number.matches("\\d{1,3}(\\.\\d{1,20})?( ?%)?")
        ? new BigDecimal(number.replace("%", "").strip())
            .movePointLeft(number.endsWith("%") ? 2 : 0)
            .doubleValue()
        : Double.NaN;
  }

  /// A user's text for a message: quoted, short, and on one line.
  static String shown(String text) {
    return "'%.40s'".formatted(text).replaceAll("\\p{Cc}", "?");
  }

  static void refuse(boolean impossible, String reason) {
    if (impossible) {
      throw new IllegalArgumentException(reason);
    }
  }
}
