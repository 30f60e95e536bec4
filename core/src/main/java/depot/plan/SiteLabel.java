package depot.plan;

import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/// How people and other systems know a site.
///
/// @param id unique in its plan. A site keeps the id that the user's table gave it, or else that of
///   a site nearby in the plan that this one started from
/// @param columns the rest of its row in the user's table of fixed depots or candidates, and its
///   [code][SiteCodes#CODE] if it has one
public record SiteLabel(long id, Map<String, String> columns) {
  /// Copies the columns, in their order.
  public SiteLabel {
    columns = Collections.unmodifiableMap(new LinkedHashMap<>(columns));
  }

  /// The user's own code for it, exactly as their table had it; or an empty text.
  public String code() {
    return columns.getOrDefault(SiteCodes.CODE, "");
  }

  /// The least id that is above those of some labels.
  public static long idAfter(List<SiteLabel> labels) {
    return labels.stream().mapToLong(SiteLabel::id).max().orElse(-1) + 1;
  }

  /// Labels that only number some sites, from 0.
  public static List<SiteLabel> numbered(int sites) {
    return IntStream.range(0, sites).mapToObj(site -> new SiteLabel(site, Map.of())).toList();
  }
}
