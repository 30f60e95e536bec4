package depot.plan;

import org.jspecify.annotations.Nullable;

/// Refuses the parts of a question that are out of range, with messages of one form.
final class Arguments {
  private Arguments() {}

  static void require(boolean holds, String field, @Nullable Object value, String rule) {
    if (!holds) {
      throw new IllegalArgumentException("%s must be %s, not %s".formatted(field, rule, value));
    }
  }

  static void refuse(boolean impossible, String reason) {
    if (impossible) {
      throw new IllegalArgumentException(reason);
    }
  }
}
