package depot.plan;

import java.util.Arrays;
import java.util.List;

/// How far the drops are from their sites. A percentile is the least distance within which that
/// share of the drops lies.
///
/// Many drops are sampled. The chance that a true figure is then beyond its stated error is under
/// one in a hundred million, by Bernstein's inequality.
///
/// @param sampled how many drops the figures are from
/// @param mean the mean distance
/// @param median the 50th percentile
/// @param p90 the 90th percentile
/// @param p99 the 99th percentile
public record Distances(int sampled, Estimate mean, Estimate median, Estimate p90, Estimate p99) {
  /// The shares of [#percentiles], in per cent.
  public static final List<Integer> PERCENTS = List.of(50, 90, 99);

  /// Each of the eight ends of the intervals is wrong with a chance of at most 2e⁻²².
  private static final double LOG_ODDS = 22;

  /// A figure, which is within `error` of the true one.
  ///
  /// @param value the figure
  /// @param error 0 if it is exact, apart from rounding
  public record Estimate(double value, double error) {}

  /// Estimates the figures.
  ///
  /// @param sample the distances of at least one drop, each drop equally likely, ascending
  /// @param drops how many there are in all
  /// @param radius no less than any distance
  public static Distances of(double[] sample, long drops, double radius) {
    int size = sample.length;
    boolean exact = size == drops;
    double mean = Arrays.stream(sample).average().orElseThrow();
    // In units of the radius, since squares of distances may underflow.
    double variance =
        radius == 0
            ? 0
            : Arrays.stream(sample).map(it -> Math.pow((it - mean) / radius, 2)).sum() / size;
    double error = Math.sqrt(2 * variance * LOG_ODDS / size) + 3 * LOG_ODDS / size;
    List<Estimate> percentiles =
        PERCENTS.stream().map(percent -> percentile(sample, percent, exact, radius)).toList();
    return new Distances(
        size,
        new Estimate(mean, exact ? 0 : radius * Math.min(1, error)),
        percentiles.get(0),
        percentiles.get(1),
        percentiles.get(2));
  }

  /// The median and the two upper percentiles, in the order of [#PERCENTS].
  public List<Estimate> percentiles() {
    return List.of(median, p90, p99);
  }

  private static Estimate percentile(double[] sample, int percent, boolean exact, double radius) {
    int rank = (int) Math.ceilDiv((long) percent * sample.length, 100) - 1;
    double variance = sample.length * (percent / 100.0) * (1 - percent / 100.0);
    int spread = exact ? 0 : (int) (Math.sqrt(2 * variance * LOG_ODDS) + LOG_ODDS);
    double low = rank - spread < 0 ? 0 : sample[rank - spread];
    double high = rank + spread >= sample.length ? radius : sample[rank + spread];
    return new Estimate(sample[rank], Math.max(sample[rank] - low, high - sample[rank]));
  }
}
