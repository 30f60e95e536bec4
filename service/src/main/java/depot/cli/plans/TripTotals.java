package depot.cli.plans;

import depot.geometry.Weights;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/// How one plan's sites serve some drops. Weights are in thousandths. For one thread.
final class TripTotals {
  private final double[] bands;
  private final long[] weightWithin;
  private final long[] demands;
  private long drops;
  private long weight;
  private long unservedWeight;
  private double weightedDistance;
  private double longest;

  TripTotals(int sites, double[] bands) {
    this.bands = bands;
    weightWithin = new long[bands.length];
    demands = new long[sites];
  }

  /// @param trip null if no site serves these drops
  void add(SiteFinder.@Nullable Trip trip, long count, long thousandths) {
    drops += count;
    weight += thousandths;
    if (trip == null) {
      unservedWeight += thousandths;
      return;
    }
    demands[trip.site()] += thousandths;
    weightedDistance += trip.distance() * (double) thousandths;
    longest = Math.max(longest, trip.distance());
    for (int band = 0; band < bands.length; band++) {
      weightWithin[band] += trip.distance() <= bands[band] ? thousandths : 0;
    }
  }

  void add(TripTotals other) {
    drops += other.drops;
    weight += other.weight;
    unservedWeight += other.unservedWeight;
    weightedDistance += other.weightedDistance;
    longest = Math.max(longest, other.longest);
    Arrays.setAll(weightWithin, band -> weightWithin[band] + other.weightWithin[band]);
    Arrays.setAll(demands, site -> demands[site] + other.demands[site]);
  }

  long drops() {
    return drops;
  }

  long weight() {
    return weight;
  }

  long unservedWeight() {
    return unservedWeight;
  }

  long weightWithin(int band) {
    return weightWithin[band];
  }

  long demand(int site) {
    return demands[site];
  }

  long greatestDemand() {
    return Arrays.stream(demands).max().orElse(0);
  }

  /// The sum of each drop's weight times its distance.
  double totalDistance() {
    return weightedDistance / Weights.UNIT;
  }

  double meanDistance() {
    return weight == unservedWeight ? 0 : weightedDistance / (double) (weight - unservedWeight);
  }

  double longest() {
    return longest;
  }
}
