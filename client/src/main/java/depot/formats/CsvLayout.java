package depot.formats;

import depot.geometry.Weights;
import java.math.BigDecimal;
import java.util.List;

/// What the start of a CSV file says about its rows, besides the names of their columns.
///
/// @param headerLine where the header's row begins, after any title
/// @param headerOffset the same in bytes
/// @param decimalMark of the first coordinates, or [#UNKNOWN_MARK]
/// @param markAssumed whether that is a point only because commas separate the fields
/// @param geometryColumn -1 if no column is read as a geometry
/// @param ordinateByAxis which of that geometry's x, y and z is each coordinate; empty if it is
///   only compared with the coordinates' columns
/// @param otherGeometries further columns that are compared with those
public record CsvLayout(
    char separator,
    long headerLine,
    int headerOffset,
    char decimalMark,
    boolean markAssumed,
    int geometryColumn,
    List<Integer> ordinateByAxis,
    List<Integer> otherGeometries) {
  static final char UNKNOWN_MARK = '?';
  static final CsvLayout PLAIN = new CsvLayout(',', 1, 0, '.', false, -1, List.of(), List.of());

  /// Of a text in a format that has real numbers. Nothing shows how it writes its own.
  static final CsvLayout TEXT = new CsvLayout(',', 1, 0, '.', true, -1, List.of(), List.of());

  /// A field that holds a weight, with a decimal point and no groups; empty if it is.
  ///
  /// @throws NumberFormatException if it is no number, or could be two
  public String plainWeight(String field) {
    double weight = WeightText.parse(field.toCharArray(), 0, field.length(), this);
    if (!Double.isFinite(weight)) {
      throw new NumberFormatException(WeightText.error(field, this));
    }
    if (Weights.thousandths(weight) > 0 && !Weights.isRounded(weight)) {
      return Weights.decimal(Weights.thousandths(weight)).toPlainString();
    }
    return weight == ColumnHeader.NO_WEIGHT
        ? ""
        : BigDecimal.valueOf(weight).stripTrailingZeros().toPlainString();
  }

  /// The field, unchanged unless a file with decimal points would read it as another weight. If
  /// only that file would read it as one, it gains a question mark, so that neither does.
  public String portableWeight(String field) {
    double here = WeightText.parse(field.toCharArray(), 0, field.length(), this);
    double there = WeightText.parse(field.toCharArray(), 0, field.length(), PLAIN);
    if (Double.compare(here, there) == 0) {
      return field;
    }
    return Double.isFinite(here) ? plainWeight(field) : field + "?";
  }

  boolean readsGeometry() {
    return !ordinateByAxis.isEmpty();
  }
}
