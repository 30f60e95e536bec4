package depot.solver.table;

import java.math.BigInteger;
import java.util.Comparator;
import java.util.stream.IntStream;

/// Values on some clients, which prove how many sites it takes to serve enough within a radius. The
/// sites must earn all the values, less the dearest that may be left out.
///
/// @param clients those with a value, ascending
/// @param demands what each weighs
/// @param values whole numbers, where there are no capacities
/// @param areWhole whether there are no capacities, so that a client is left out wholly or not at
///   all
/// @param fixedEarnings no less than the fixed depots earn
/// @param earnings no less than a site at each column earns, descending
/// @param openings how many sites each of those takes
@SuppressWarnings("ArrayRecordComponent")
public record TableProof(
    int radius,
    int[] clients,
    long[] demands,
    double[] values,
    boolean areWhole,
    double fixedEarnings,
    double[] earnings,
    int[] openings) {
  /// Of all the values. A verifier's sums are rounded against the proof by far less.
  private static final double MARGIN = 1e-8;

  /// With its fraction. Infinite if no sites do.
  public double sitesAllowing(long uncovered) {
    double total = IntStream.range(0, values.length).mapToDouble(at -> values[at]).sum();
    double owed = total * (1 - MARGIN) - leftOut(uncovered) - fixedEarnings;
    double sites = 0;
    for (int column = 0; owed > 0 && column < earnings.length && earnings[column] > 0; column++) {
      double taken = Math.min(openings[column], owed / earnings[column]);
      sites += taken;
      owed = taken < openings[column] ? 0 : owed - taken * earnings[column];
    }
    return owed > 0 ? Double.POSITIVE_INFINITY : sites;
  }

  /// The most value that a weight can have, by a fractional knapsack.
  private double leftOut(long uncovered) {
    int[] order =
        IntStream.range(0, values.length)
            .filter(at -> uncovered > 0 && (!areWhole || demands[at] <= uncovered))
            .boxed()
            .sorted(Comparator.comparingDouble(at -> -values[at] / demands[at]))
            .mapToInt(at -> at)
            .toArray();
    long step = areWhole ? gcd(IntStream.of(order).mapToLong(at -> demands[at]).toArray()) : 1;
    long room = uncovered - uncovered % step;
    double value = 0;
    for (int at : order) {
      long taken = Math.min(room, demands[at]);
      value += values[at] * taken / demands[at];
      room -= taken;
    }
    return value;
  }

  static long gcd(long[] numbers) {
    long common = 0;
    for (long number : numbers) {
      if (common == 0 || number % common != 0) {
        common = BigInteger.valueOf(common).gcd(BigInteger.valueOf(number)).longValue();
      }
    }
    return Math.max(1, common);
  }
}
