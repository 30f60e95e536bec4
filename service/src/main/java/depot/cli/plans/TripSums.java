package depot.cli.plans;

import depot.geometry.Weights;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;

/// The trips of some drops. Weights are in thousandths. For one thread.
final class TripSums {
  private final long[] within;
  private final long[] withoutSecond;
  private final DayLoads days = new DayLoads();
  private long served;
  private long unserved;
  private double weightedDistance;
  private double longest;

  TripSums(int bands) {
    within = new long[bands];
    withoutSecond = new long[bands];
  }

  /// @param secondDistance to the nearest site but the one that serves it
  void addTrip(long weight, double distance, double secondDistance, double[] bands) {
    served += weight;
    weightedDistance += distance * (double) weight;
    longest = Math.max(longest, distance);
    for (int band = 0; band < bands.length; band++) {
      within[band] += distance <= bands[band] ? weight : 0;
      withoutSecond[band] += secondDistance <= bands[band] ? 0 : weight;
    }
  }

  /// The weight that is served, where the days of the trips have been added.
  DayLoads days() {
    return days;
  }

  void addUnserved(long weight) {
    unserved += weight;
  }

  void add(TripSums other) {
    served += other.served;
    unserved += other.unserved;
    days.addShare(other.days, 1, 1);
    weightedDistance += other.weightedDistance;
    longest = Math.max(longest, other.longest);
    for (int band = 0; band < within.length; band++) {
      within[band] += other.within[band];
      withoutSecond[band] += other.withoutSecond[band];
    }
  }

  /// The same trips, each with the share of its weight that makes this much in all.
  TripSums scaledTo(long weight) {
    var part = new TripSums(within.length);
    if (weight > 0) {
      part.served = weight;
      part.days.addShare(days, weight, served);
      part.weightedDistance = weightedDistance / (double) served * (double) weight;
      part.longest = longest;
      for (int band = 0; band < within.length; band++) {
        part.within[band] = scaled(weight, within[band], served);
        part.withoutSecond[band] = scaled(weight, withoutSecond[band], served);
      }
    }
    return part;
  }

  /// Rounded down.
  static long scaled(long weight, long numerator, long denominator) {
    return BigInteger.valueOf(weight)
        .multiply(BigInteger.valueOf(numerator))
        .divide(BigInteger.valueOf(denominator))
        .longValueExact();
  }

  /// Served or not.
  long weight() {
    return served + unserved;
  }

  long unservedWeight() {
    return unserved;
  }

  long weightWithin(int band) {
    return within[band];
  }

  /// Rounded down, so that 100% means all.
  BigDecimal percentWithin(int band) {
    return BigDecimal.valueOf(within[band])
        .movePointRight(2)
        .divide(BigDecimal.valueOf(weight()), 2, RoundingMode.DOWN);
  }

  double shareWithin(int band) {
    return (double) within[band] / (double) weight();
  }

  /// Of the weight that is served, what has no other site within a band.
  long weightWithoutSecond(int band) {
    return withoutSecond[band];
  }

  /// The sum of each drop's weight times its distance.
  double totalDistance() {
    return weightedDistance / Weights.UNIT;
  }

  double meanDistance() {
    return served == 0 ? 0 : weightedDistance / (double) served;
  }

  double longest() {
    return longest;
  }
}
