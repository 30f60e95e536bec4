package depot.files;

import depot.formats.JsonValue;
import java.util.AbstractList;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/// A row's values, as texts that are made only when they are wanted. So the one thread that reads a
/// file need not make them.
final class RowValues extends AbstractList<String> {
  private final @Nullable Object[] values;

  /// The array is shared.
  RowValues(@Nullable Object[] values) {
    this.values = values;
  }

  private static String textOf(@Nullable Object value) {
    return switch (value) {
      case null -> "";
      case byte[] bytes -> HexFormat.of().formatHex(bytes);
      case Number number -> JsonValue.withoutExponent(number);
      case Object other -> other.toString();
    };
  }

  @Override
  public String get(int column) {
    return textOf(values[column]);
  }

  @Override
  public int size() {
    return values.length;
  }
}
