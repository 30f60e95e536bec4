package depot.verify;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/// What one [Verifier] learnt from its share of the drops, so that many machines can check one
/// plan. A share that is left out or given twice shows in the counts.
///
/// @param served these drops, grouped by their nearest sites
/// @param drops for each partition, those in the plan's area
/// @param leftOut for each partition, those outside it
/// @param rowsSeen a bit for each row of the certificate, set if it is among these drops
/// @param sitesSeen the same for the new sites, if they must be drops
/// @param farthestSeen the same for the plan's farthest drop
/// @param heavyBall describes an overweight ball that is centred at one of these drops, if only
///   such balls count
public record PartialVerification(
    List<NearestSiteGroup> served,
    Map<Integer, Long> drops,
    Map<Integer, Long> leftOut,
    byte[] rowsSeen,
    byte[] sitesSeen,
    byte[] farthestSeen,
    @Nullable String heavyBall,
    DistanceCounts distances) {
  /// Drops that have the same nearest sites, and the distances of the farthest and the nearest.
  ///
  /// @param weight in thousandths
  public record NearestSiteGroup(
      List<Integer> sites, long drops, long weight, double radius, double nearest) {}

  /// @param sum of the drops' distances to their sites
  /// @param below for each end of the intervals that the plan gives its percentiles, how many drops
  ///   are nearer than that
  public record DistanceCounts(double sum, long[] below) {}
}
