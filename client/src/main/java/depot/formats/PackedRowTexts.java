package depot.formats;

import java.util.AbstractList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/// The fields of a table's rows in one array. A block of rows as objects would be ten times the
/// size, and the collector would copy them all while the block waits for its turn.
public final class PackedRowTexts extends AbstractList<RowText> {
  private final List<String> names;
  private final Set<String> coordinates;
  private final CsvLayout layout;
  private final char[] text;

  /// Where each field starts, and then where the last ends.
  private int[] starts = new int[1_024];

  private int fields;
  private int rows;

  PackedRowTexts(List<String> names, Set<String> coordinates, CsvLayout layout, int maxChars) {
    this.names = names;
    this.coordinates = coordinates;
    this.layout = layout;
    text = new char[maxChars];
  }

  /// Forgets any fields since the last row that was kept.
  void beginRow() {
    fields = rows * names.size();
  }

  void addField(char[] source, int offset, int length) {
    if (fields + 1 == starts.length) {
      starts = Arrays.copyOf(starts, 2 * starts.length);
    }
    System.arraycopy(source, offset, text, starts[fields], length);
    starts[fields + 1] = starts[fields] + length;
    fields++;
  }

  /// The row must have a field for each name.
  void keepRow() {
    rows++;
  }

  /// Of the columns.
  public List<String> names() {
    return names;
  }

  /// All the fields, row after row. The array is shared.
  public char[] chars() {
    return text;
  }

  /// Where a field starts among those, and so where the one before it ends.
  public int start(int field) {
    return starts[field];
  }

  @Override
  public RowText get(int row) {
    var values = new String[names.size()];
    int first = Objects.checkIndex(row, rows) * values.length;
    for (int column = 0; column < values.length; column++) {
      int start = starts[first + column];
      values[column] = new String(text, start, starts[first + column + 1] - start);
    }
    return new RowText(names, Arrays.asList(values), coordinates, layout);
  }

  @Override
  public int size() {
    return rows;
  }
}
