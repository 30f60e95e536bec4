package depot.formats;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/// All the fields of one row of a file, as text.
///
/// @param names of the columns, all different. Rows of one table share the list
/// @param coordinates the names of those that the point was read from
/// @param layout how its file writes numbers
/// @param hasFeatureId whether the column `id` is a GeoJSON feature's own, and not a property
public record RowText(
    List<String> names,
    List<String> values,
    Set<String> coordinates,
    CsvLayout layout,
    boolean hasFeatureId) {
  /// The values of a format that tells texts from numbers.
  public interface Typed {
    boolean isText(int column);
  }

  /// Of a table.
  public RowText(
      List<String> names, List<String> values, Set<String> coordinates, CsvLayout layout) {
    this(names, values, coordinates, layout, false);
  }

  /// Of a format whose numbers have decimal points.
  public RowText(List<String> names, List<String> values, Set<String> coordinates) {
    this(names, values, coordinates, CsvLayout.PLAIN);
  }

  /// Of a point of GeoJSON.
  public static RowText ofFeature(
      List<String> names, List<String> values, Set<String> coordinates, boolean hasFeatureId) {
    return new RowText(names, values, coordinates, CsvLayout.PLAIN, hasFeatureId);
  }

  /// A header's names, with a number added to each that repeats an earlier one.
  public static List<String> distinctNames(List<String> written) {
    var names = new LinkedHashSet<String>();
    var copies = new HashMap<String, Integer>();
    for (String name : written) {
      String free = name;
      while (!names.add(free)) {
        free = name + "_" + (copies.merge(name, 1, Integer::sum) + 1);
      }
    }
    return new ArrayList<>(names);
  }

  /// How the number in a column is written.
  public CsvLayout layoutOf(String name) {
    int column = names.indexOf(name);
    return column >= 0 && values instanceof Typed typed && typed.isText(column)
        ? CsvLayout.TEXT
        : layout;
  }

  /// Empty if it has no such column.
  public String get(String name) {
    int column = names.indexOf(name);
    return column < 0 ? "" : values.get(column);
  }
}
