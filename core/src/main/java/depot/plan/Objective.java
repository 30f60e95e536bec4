package depot.plan;

import java.util.List;

/// What a plan for a [Goal.LeastTotal] reaches: its mean trip, in the unit of the radius, or its
/// cost.
///
/// @param value rounded up, by at most a thousandth of itself
/// @param lowerBound no plan for the question has less, as the [PriceCertificate] proves
/// @param meanDistances for each site, the weighted mean over [its drops][#weightsThatCount], or 0
///   if it has none. Rounded as the value is
/// @param costs for each site, its own cost unless it is fixed, and that of its trips. Empty for a
///   mean
@SuppressWarnings("ArrayRecordComponent")
public record Objective(double value, double lowerBound, double[] meanDistances, double[] costs)
    implements ServiceRule.Details {
  /// For each site, the thousandths of the drops that its figures are about: those that are nearest
  /// to it, and not beyond the radius of a [PartialCover].
  ///
  /// @param details those of a plan
  public static long[] weightsThatCount(List<ServiceRule.Details> details) {
    long[] weights = {};
    List<PartialCover.NearSite> beyond = List.of();
    for (ServiceRule.Details found : details) {
      if (found instanceof Plan.SiteStatistics statistics) {
        weights = statistics.weightsInThousandths().clone();
      } else if (found instanceof PartialCover.Outcome cover) {
        beyond = cover.beyond().sites();
      }
    }
    for (PartialCover.NearSite near : beyond) {
      if (near.site() >= 0 && near.site() < weights.length) {
        weights[near.site()] -= near.weight().scaleByPowerOfTen(3).longValue();
      }
    }
    return weights;
  }

  /// The value divided by the lower bound: the factor that the plan declares. It is infinite if
  /// nothing is proved.
  public double factor() {
    return Plan.factorOf(value, lowerBound, false);
  }
}
