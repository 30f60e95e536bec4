package depot.plan;

import java.util.Arrays;
import java.util.Optional;

/// How many drops the sites serve.
///
/// @param least the fewest that a site serves
/// @param median the lower median over the sites
/// @param greatest the most that a site serves
public record Demand(long least, long median, long greatest) {
  /// Empty if there are no sites.
  public static Optional<Demand> of(Plan.SiteStatistics statistics) {
    long[] sorted = Arrays.stream(statistics.drops()).sorted().toArray();
    int last = sorted.length - 1;
    return last < 0
        ? Optional.empty()
        : Optional.of(new Demand(sorted[0], sorted[last / 2], sorted[last]));
  }
}
