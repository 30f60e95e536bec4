package depot.bound.boxes;

import depot.geometry.Space;
import depot.plan.Certificate;
import depot.plan.PricedBoxes;
import depot.plan.RowBoxes;
import depot.search.Bound;
import depot.search.IntList;
import depot.spatial.CellBoxes;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/// Weights for boxes of drops, of which no ball of some radius touches more than 1.
///
/// @param radius a distance
/// @param sites what the weights add up to, after the dearest drops that may stay uncovered are
///   left out. It takes at least so many sites to beat the radius
/// @param priced null unless depots have capacities. A ball's earnings then count towards its 1
@SuppressWarnings("ArrayRecordComponent")
public record BoxWeights(
    CellBoxes boxes, double[] weights, double radius, double sites, @Nullable PricedDemand priced)
    implements Bound {
  /// Outweighs the sweep's tolerance and the rounding of its sums.
  private static final double MARGIN = 1e-9;

  /// The integer weights add up to about this.
  private static final double TOTAL = 0x1p52;

  /// Proves nothing.
  public static BoxWeights none(Space space) {
    return new BoxWeights(new CellBoxes.Builder(space).build(), new double[0], 0, 0, null);
  }

  /// For any price λ, leaving out z costs at most λz plus what the rows weigh above that price. A
  /// row with a demand above z cannot be left out.
  ///
  /// Where nothing is left out, a row counts once for each depot that it takes. Otherwise it claims
  /// no more demand than one depot holds.
  static BoxWeights of(
      CellBoxes rows,
      double[] weights,
      double radius,
      long allowed,
      @Nullable PricedDemand priced) {
    long capacity = priced == null ? Long.MAX_VALUE : priced.capacity();
    CellBoxes boxes = allowed == 0 ? rows : rows.weighingAtMost(capacity);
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
      double whole = weights[row] * Math.ceilDiv(demands[row], capacity);
      kept += demands[row] > uncovered ? whole : Math.min(weights[row], price * demands[row]);
      total += whole;
    }
    if (priced != null) {
      kept += priced.forNewSites(allowed);
      total += priced.total() + priced.fixedEarnings();
    }
    double counted =
        Arrays.stream(demands).mapToDouble(demand -> (double) Math.ceilDiv(demand, capacity)).sum();
    double rounding = total * (MARGIN + counted / TOTAL);
    return new BoxWeights(
        boxes, weights, radius, Math.max(0, kept - price * uncovered - rounding), priced);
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
            0,
            null);
  }

  /// Rows that count several times are not known to hold once anything may be left out.
  @Override
  public double sitesAllowing(long uncovered) {
    BoxWeights again = of(boxes, weights, radius, uncovered, priced);
    return Arrays.equals(again.boxes.weights(), boxes.weights()) ? again.sites : 0;
  }

  /// Rounds the weights down to integers.
  @Override
  public Certificate certificate() {
    long capacity = priced == null ? Long.MAX_VALUE : priced.capacity();
    double total =
        IntStream.range(0, weights.length)
            .mapToDouble(row -> weights[row] * Math.ceilDiv(boxes.weights()[row], capacity))
            .sum();
    double scale = TOTAL / (total + (priced == null ? 0 : priced.total()));
    CellBoxes rows = boxes.filter(row -> weights[row] * scale >= 1);
    return Certificate.ofBoxes(
        rows.lows(),
        IntStream.of(rows.parents()).mapToLong(row -> (long) (weights[row] * scale)).toArray(),
        radius,
        new RowBoxes(
            rows.highs(),
            rows.weights(),
            priced == null ? PricedBoxes.none(boxes.space()) : priced.published(scale)));
  }
}
