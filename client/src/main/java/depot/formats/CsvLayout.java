package depot.formats;

import java.util.List;

/// What the start of a CSV file says about its rows, besides the names of their columns.
///
/// @param headerLine where the header's row begins, after any title
/// @param headerOffset the same in bytes
/// @param decimalMark of the first coordinates, or [#UNKNOWN_MARK]
/// @param geometryColumn -1 if no column is read as a geometry
/// @param ordinateByAxis which of that geometry's x, y and z is each coordinate; empty if it is
///   only compared with the coordinates' columns
public record CsvLayout(
    char separator,
    long headerLine,
    int headerOffset,
    char decimalMark,
    int geometryColumn,
    List<Integer> ordinateByAxis) {
  static final char UNKNOWN_MARK = '?';
  static final CsvLayout PLAIN = new CsvLayout(',', 1, 0, '.', -1, List.of());

  boolean readsGeometry() {
    return !ordinateByAxis.isEmpty();
  }
}
