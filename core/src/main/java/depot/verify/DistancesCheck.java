package depot.verify;

import depot.plan.Distances;
import depot.plan.Plan;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.stream.DoubleStream;
import org.jspecify.annotations.Nullable;

/// Checks that the mean distance and its percentiles are within their stated errors, by counting
/// the drops below each end of those intervals. Safe for any number of threads.
final class DistancesCheck {
  /// Of the greatest distance, for rounding.
  private static final double TOLERANCE = 1e-6;

  private static final int MIN_MEAN_SAMPLE = 8_192;

  /// A true sample is farther from its mean size with a chance of under one in 10¹³.
  private static final int MAX_SAMPLE_DEVIATIONS = 8;

  /// So many places in spatial order are mostly on one side of each end.
  private static final int RUN_PLACES = 64;

  private final @Nullable Distances stated;
  private final double tolerance;
  private final double[] ends;
  private final long[] below;
  private double sum;

  DistancesCheck(Plan plan) {
    Plan.SiteStatistics statistics = plan.statistics();
    stated = statistics == null ? null : statistics.distances();
    double farthest = statistics == null ? 0 : DoubleStream.of(statistics.radii()).max().orElse(0);
    tolerance = Math.max(TOLERANCE * farthest, Double.MIN_VALUE);
    ends =
        stated == null
            ? new double[0]
            : stated.percentiles().stream()
                .flatMapToDouble(it ->
                    DoubleStream.of(
                        it.value() - it.error() - tolerance, it.value() + it.error() + tolerance))
                .toArray();
    below = new long[ends.length];
  }

  /// @param counts how many drops are at each of the distances
  void add(double[] distances, long[] counts) {
    double total = 0;
    var nearer = new long[ends.length];
    for (int from = 0; from < distances.length; from += RUN_PLACES) {
      int to = Math.min(distances.length, from + RUN_PLACES);
      // Distances are not negative, so their bits are in their order.
      long least = Long.MAX_VALUE;
      long greatest = 0;
      long count = 0;
      for (int place = from; place < to; place++) {
        long bits = Double.doubleToRawLongBits(distances[place]) & Long.MAX_VALUE;
        least = Math.min(least, bits);
        greatest = Math.max(greatest, bits);
        count += counts[place];
        total += distances[place] * (double) counts[place];
      }
      for (int end = 0; end < ends.length; end++) {
        if (Double.longBitsToDouble(greatest) < ends[end]) {
          nearer[end] += count;
        } else if (Double.longBitsToDouble(least) < ends[end]) {
          for (int place = from; place < to; place++) {
            nearer[end] += distances[place] < ends[end] ? counts[place] : 0;
          }
        }
      }
    }
    add(total, nearer);
  }

  private synchronized void add(double total, long[] nearer) {
    sum += total;
    for (int end = 0; end < ends.length; end++) {
      below[end] += nearer[end];
    }
  }

  synchronized void writeShare(DataOutput out) throws IOException {
    out.writeDouble(sum);
    for (long count : below) {
      out.writeLong(count);
    }
  }

  synchronized void readShare(DataInput in) throws IOException {
    sum += in.readDouble();
    for (int end = 0; end < ends.length; end++) {
      below[end] += in.readLong();
    }
  }

  synchronized void report(long drops, VerificationErrors errors) {
    if (stated == null || drops == 0) {
      return;
    }
    // The mean is from all the drops exactly if it has no error, unless every distance is zero.
    boolean exact = stated.mean().error() == 0;
    errors.require(
        stated.sampled() == drops
            ? exact
            : (!exact || sum == 0) && isLikelySample(stated.sampled(), drops),
        "the distances cannot be from %s of the %s drops",
        stated.sampled(),
        drops);
    double mean = sum / (double) drops;
    errors.require(
        Math.abs(mean - stated.mean().value()) <= stated.mean().error() + tolerance,
        "the mean distance is %s, not within %s of %s",
        mean,
        stated.mean().error(),
        stated.mean().value());
    for (int i = 0; i < Distances.PERCENTS.size(); i++) {
      long rank = Math.ceilDiv(Distances.PERCENTS.get(i) * drops, 100);
      errors.require(
          below[2 * i] < rank && below[2 * i + 1] >= rank,
          "the %sth percentile of the distances is not within %s of %s",
          Distances.PERCENTS.get(i),
          stated.percentiles().get(i).error(),
          stated.percentiles().get(i).value());
    }
  }

  /// Each drop is sampled with a chance that is a power of two, the least that makes for 8,192 on
  /// average. The variance of the count is at most its mean.
  private static boolean isLikelySample(int sampled, long drops) {
    long stride = Long.highestOneBit(drops / MIN_MEAN_SAMPLE);
    double mean = (double) drops / (double) stride;
    return stride > 1 && Math.abs(sampled - mean) <= MAX_SAMPLE_DEVIATIONS * Math.sqrt(mean);
  }
}
