package depot.files;

import depot.formats.JsonValue;
import depot.formats.RowText;
import java.util.AbstractList;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/// A row's values, as texts that are made only when they are wanted. So the one thread that reads a
/// file need not make them.
final class RowValues extends AbstractList<String> implements RowText.Typed {
  private final @Nullable Object[] values;

  /// The array is shared.
  RowValues(@Nullable Object[] values) {
    this.values = values;
  }

  private static String textOf(@Nullable Object value) {
    return switch (value) {
      case null -> "";
      case JsonNode json -> JsonValue.asField(json);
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
  public boolean isText(int column) {
    return values[column] instanceof String
        || (values[column] instanceof JsonNode json && json.isString());
  }

  @Override
  public int size() {
    return values.length;
  }
}
