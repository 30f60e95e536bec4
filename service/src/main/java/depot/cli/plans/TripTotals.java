package depot.cli.plans;

import depot.assign.Trips;
import depot.geometry.Weights;
import java.util.Arrays;
import java.util.function.IntToLongFunction;

/// How one plan's sites serve some drops. Weights are in thousandths. For one thread.
final class TripTotals {
  private final double[] bands;
  private final long[] weightWithin;
  private final long[] demands;
  private long drops;
  private long weight;
  private long unservedWeight;
  private long unplannedWeight;
  private double weightedDistance;
  private double longest;

  TripTotals(int sites, double[] bands) {
    this.bands = bands;
    weightWithin = new long[bands.length];
    demands = new long[sites];
  }

  /// Their trips are added apart.
  void addDrops(long count, long thousandths) {
    drops += count;
    weight += thousandths;
  }

  /// @param site [Trips#NO_SITE] if none serves this weight
  void add(int site, double distance, long thousandths) {
    if (site == Trips.NO_SITE) {
      unservedWeight += thousandths;
    } else {
      addTrips(
          site, thousandths, distance, distance, band -> distance <= bands[band] ? thousandths : 0);
    }
  }

  /// @param within gives the part of the weight that is within each band
  void addTrips(
      int site, long thousandths, double mean, double farthest, IntToLongFunction within) {
    demands[site] += thousandths;
    weightedDistance += mean * (double) thousandths;
    longest = Math.max(longest, farthest);
    for (int band = 0; band < bands.length; band++) {
      weightWithin[band] += within.applyAsLong(band);
    }
  }

  /// Notes that sites serve this weight, though the plan's assignment has no room for it.
  void addUnplanned(long thousandths) {
    unplannedWeight += thousandths;
  }

  void add(TripTotals other) {
    drops += other.drops;
    weight += other.weight;
    unservedWeight += other.unservedWeight;
    unplannedWeight += other.unplannedWeight;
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

  long unplannedWeight() {
    return unplannedWeight;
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
