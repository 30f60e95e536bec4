package depot.bound.boxes;

import depot.geometry.Space;
import depot.plan.Certificate;
import depot.plan.RowBoxes;
import depot.search.IntList;
import depot.spatial.CellBoxes;
import java.util.Arrays;
import java.util.stream.IntStream;

/// Weights for boxes of drops, of which no ball of some radius touches more than 1.
///
/// @param radius a distance
/// @param sites what the weights add up to, after the dearest drops that may stay uncovered are
///   left out. It takes at least so many sites to beat the radius
@SuppressWarnings("ArrayRecordComponent")
public record BoxWeights(CellBoxes boxes, double[] weights, double radius, double sites) {
  /// Outweighs the sweep's tolerance and the rounding of its sums.
  private static final double MARGIN = 1e-9;

  /// The integer weights add up to about this.
  private static final double TOTAL = 0x1p52;

  /// Proves nothing.
  public static BoxWeights none(Space space) {
    return new BoxWeights(new CellBoxes.Builder(space).build(), new double[0], 0, 0);
  }

  /// For any price λ, leaving out z costs at most λz plus what the rows weigh above that price. A
  /// row with a demand above z cannot be left out.
  static BoxWeights of(CellBoxes boxes, double[] weights, double radius, long allowed) {
    long[] demands = boxes.weights();
    long uncovered = attainable(demands, allowed);
    var cheapestFirst = new IntList();
    IntStream.range(0, weights.length)
        .filter(row -> demands[row] <= uncovered)
        .forEach(cheapestFirst::add);
    cheapestFirst.sortBy(row -> weights[row] / demands[row]);
    double price = 0;
    long left = uncovered;
    for (int rank = cheapestFirst.size() - 1; rank >= 0 && left >= 0; rank--) {
      int row = cheapestFirst.get(rank);
      left -= demands[row];
      price = left < 0 ? weights[row] / demands[row] : 0;
    }
    double kept = 0;
    double total = 0;
    for (int row = 0; row < weights.length; row++) {
      kept +=
          demands[row] > uncovered ? weights[row] : Math.min(weights[row], price * demands[row]);
      total += weights[row];
    }
    double rounding = total * (MARGIN + weights.length / TOTAL);
    return new BoxWeights(boxes, weights, radius, Math.max(0, kept - price * uncovered - rounding));
  }

  /// Rows are left out whole, so what may be left out rounds down to a multiple of their demands'
  /// greatest common divisor.
  static long attainable(long[] demands, long allowed) {
    long divisor = 0;
    for (long demand : demands) {
      for (long rest = demand <= allowed ? demand : 0; rest != 0; ) {
        long next = divisor % rest;
        divisor = rest;
        rest = next;
      }
    }
    return divisor == 0 ? 0 : allowed - allowed % divisor;
  }

  /// A published certificate's weights, in proportion. They prove nothing until they are swept
  /// again.
  public static BoxWeights of(Certificate certificate) {
    RowBoxes stated = certificate.boxes();
    return stated == null
        ? none(certificate.rows().space())
        : new BoxWeights(
            CellBoxes.between(certificate.rows(), stated.highs()),
            Arrays.stream(certificate.weights()).asDoubleStream().toArray(),
            certificate.lowerBound(),
            0);
  }

  /// The same weights, where another weight may stay uncovered.
  public BoxWeights allowing(long uncovered) {
    return of(boxes, weights, radius, uncovered);
  }

  /// Rounds the weights down to integers.
  public Certificate certificate() {
    double scale = TOTAL / Arrays.stream(weights).sum();
    CellBoxes rows = boxes.filter(row -> weights[row] * scale >= 1);
    return Certificate.ofBoxes(
        rows.lows(),
        IntStream.of(rows.parents()).mapToLong(row -> (long) (weights[row] * scale)).toArray(),
        radius,
        new RowBoxes(rows.highs(), rows.weights()));
  }
}
