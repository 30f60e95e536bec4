package depot.formats;

import static depot.formats.BadInputException.quote;

import depot.geometry.Space;
import java.util.Arrays;
import java.util.Collections;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/// Which columns of a file to read, if they do not have the usual names.
///
/// @param byAxis the column of each of a space's axes; empty to go by the usual names
/// @param partition the column that gives each row's partition, if a file is not one partition
/// @param count the column that says how many drops a row stands for, if that is not one
/// @param weight the column that says what the drops of a row weigh together
public record ColumnMapping(
    SortedMap<String, String> byAxis,
    Optional<String> partition,
    Optional<String> count,
    Optional<String> weight,
    DateSource dates) {
  public static final ColumnMapping DEFAULT = parse("", Optional.empty());

  public ColumnMapping {
    byAxis = Collections.unmodifiableSortedMap(new TreeMap<>(byAxis));
    if (!byAxis.isEmpty() && spaceOf(byAxis.keySet()).isEmpty()) {
      throw new IllegalArgumentException(
          "name a column each for lat,lon or for x,y[,z[,w]], not for "
              + quote(String.join(",", byAxis.keySet())));
    }
  }

  /// @param coordinates such as `lat=pickup_lat,lon=pickup_lng`, or empty
  public static ColumnMapping parse(String coordinates, Optional<String> partition) {
    var byAxis = new TreeMap<String, String>();
    for (String pair : coordinates.isEmpty() ? new String[0] : coordinates.split(",", -1)) {
      String[] sides = pair.split("=", 2);
      if (sides.length < 2 || byAxis.put(ColumnHeader.canonicalName(sides[0]), sides[1]) != null) {
        throw new IllegalArgumentException(
            "name each axis's column once, as in lat=north,lon=east, not " + quote(coordinates));
      }
    }
    return new ColumnMapping(
        byAxis, partition, Optional.empty(), Optional.empty(), DateSource.NONE);
  }

  public ColumnMapping withAxes(SortedMap<String, String> columns) {
    return new ColumnMapping(columns, partition, count, weight, dates);
  }

  public ColumnMapping withoutPartition() {
    return new ColumnMapping(byAxis, Optional.empty(), count, weight, dates);
  }

  public ColumnMapping withCount(Optional<String> column) {
    return new ColumnMapping(byAxis, partition, column, weight, dates);
  }

  public ColumnMapping withWeight(Optional<String> column) {
    return new ColumnMapping(byAxis, partition, count, column, dates);
  }

  public ColumnMapping withDates(DateSource source) {
    return new ColumnMapping(byAxis, partition, count, weight, source);
  }

  /// Empty if no coordinates are named.
  public Optional<Space> space() {
    return spaceOf(byAxis.keySet());
  }

  private static Optional<Space> spaceOf(Set<String> axes) {
    return Arrays.stream(Space.values())
        .filter(space -> axes.equals(Set.copyOf(space.axisNames())))
        .findAny();
  }
}
