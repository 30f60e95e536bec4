package depot.solver.median;

import depot.geometry.Points;
import depot.geometry.Weights;
import depot.plan.PriceCertificate;
import depot.spatial.CellBoxes;
import java.util.stream.IntStream;

/// Prices for the finest cells, which prove that no plan costs less than `scale` times what the
/// cells pay beyond a `deduction`.
public final class ProvedPrices {
  /// Far above the rounding errors of the sums, here and in a verifier.
  private static final double SUM_ERROR = 1e-8;

  /// A certificate, and its bound in weight × distance.
  public record Claim(PriceCertificate certificate, double bound) {}

  private final DemandCells cells;
  private final double[] prices;
  private final double deduction;
  private final double scale;
  private final double bound;

  ProvedPrices(DemandCells cells, double[] prices, double deduction, double scale) {
    this.cells = cells;
    this.prices = prices;
    this.deduction = deduction;
    this.scale = scale;
    this.bound = boundOf(published(new long[cells.size]), cells.leftOut());
  }

  /// On the drops that it was proved for.
  public double bound() {
    return bound;
  }

  /// The certificate for a cut that may have gained drops.
  ///
  /// @param boxes those of the cells
  /// @param arrivals for each cell, at least the weight that its box has gained, in thousandths
  /// @param leftOut the weight that may be left out of that cut
  public Claim claim(CellBoxes boxes, long[] arrivals, double leftOut) {
    double[] published = published(arrivals);
    double proved = boundOf(published, leftOut);
    CellBoxes priced = boxes.filter(cell -> proved > 0 && published[cell] > 0);
    return new Claim(
        new PriceCertificate(
            new Points(boxes.space(), priced.corners()),
            priced.weights(),
            IntStream.of(priced.parents()).mapToDouble(cell -> published[cell]).toArray()),
        proved);
  }

  /// A verifier takes each centroid, spread and reach from the drops that it finds. A price is
  /// lowered by enough that no site earns more by those than it did here.
  private double[] published(long[] arrivals) {
    var published = new double[cells.size];
    for (int cell = 0; cell < published.length; cell++) {
      double lowering = cells.errors[cell];
      double reach = cells.reach(cell);
      if (arrivals[cell] > 0 && reach > 0) {
        double late = arrivals[cell] / (arrivals[cell] + cells.weight(cell) * Weights.UNIT);
        double shift = late * reach;
        if (cells.limit.isSet() && 2 * shift > TripLimit.LATE_SHIFT * reach) {
          continue;
        }
        double ratio = reach / cells.spread(cell);
        double growth = Math.max(late, Math.sqrt(1 + late * (ratio * ratio - 1)) - 1);
        // Widening a cell by a share is worth that share of its reach. The bulge is less steep
        // than its chord, which shrinks by at most twice the shift.
        lowering +=
            shift
                + Math.min(reach + shift, growth * reach)
                + 2 * shift * cells.bulgeSlope(prices[cell] + 3 * reach);
      }
      published[cell] = PriceCertificate.roundedDown(Math.max(0, prices[cell] - lowering));
    }
    return published;
  }

  private double boundOf(double[] published, double leftOut) {
    double paid =
        LeftOut.sumOfRest(cells, published, leftOut, LeftOut.threshold(cells, published, leftOut));
    double error = SUM_ERROR * LeftOut.sumOfRest(cells, published, 0, Double.POSITIVE_INFINITY);
    return Math.max(0, scale * (paid - error - deduction));
  }
}
