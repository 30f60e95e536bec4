package depot.plan;

import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/// What a user's table says of some sites besides their coordinates, such as their names.
///
/// @param valuesByName each column in the table's order, with a value for each site. An absent
///   value is empty
public record SiteColumns(Map<String, List<String>> valuesByName) {
  /// No columns, for any number of sites.
  public static final SiteColumns NONE = new SiteColumns(Map.of());

  /// A column of the sites to start from. Its first value is their plan's [Plan#nextSiteId].
  public static final String NEXT_SITE_ID = "nextSiteId";

  /// The most columns.
  public static final int MAX_COLUMNS = 256;

  /// The columns of each kind of site that a question can give.
  ///
  /// @param fixed of the fixed depots
  /// @param candidates of the candidate sites
  /// @param from of the sites to start from. Only their ids, codes and [SiteColumns#NEXT_SITE_ID]
  ///   are used
  public record Given(SiteColumns fixed, SiteColumns candidates, SiteColumns from) {
    /// No columns at all.
    public static final Given NONE =
        new Given(SiteColumns.NONE, SiteColumns.NONE, SiteColumns.NONE);
  }

  /// Copies the columns.
  public SiteColumns {
    if (valuesByName.size() > MAX_COLUMNS) {
      throw new IllegalArgumentException(
          "sites may have %s columns, not %s".formatted(MAX_COLUMNS, valuesByName.size()));
    }
    var copy = new LinkedHashMap<String, List<String>>();
    valuesByName.forEach((name, values) -> copy.put(name, List.copyOf(values)));
    valuesByName = Collections.unmodifiableMap(copy);
  }

  /// One site's values that are not empty, in the columns' order.
  public Map<String, String> row(int site) {
    var row = new LinkedHashMap<String, String>();
    valuesByName.forEach((name, values) -> row.put(name, values.get(site)));
    row.values().removeIf(String::isEmpty);
    return row;
  }

  /// Just the columns that have one of these names.
  public SiteColumns only(List<String> names) {
    var kept = new LinkedHashMap<>(valuesByName);
    kept.keySet().retainAll(names);
    return new SiteColumns(kept);
  }

  /// How many values there are in all.
  public long size() {
    return valuesByName.values().stream().mapToLong(List::size).sum();
  }

  /// Whether every column has a value for each of so many sites.
  public boolean fits(int sites) {
    return valuesByName.values().stream().allMatch(values -> values.size() == sites);
  }

  @Override
  public String toString() {
    return "%s columns".formatted(valuesByName.size());
  }
}
