package depot.solver.median;

import depot.search.schedule.ParallelLoop;
import depot.spatial.KdTree;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/// What some sites earn at most from the cells that have a price.
final class Earnings implements CellTree.PairVisitor {
  private final DemandCells cells;
  private final double[] prices;

  /// For each site, what it earns, and then how fast that falls as all prices do by their own
  /// share.
  private final double[] sums;

  private Earnings(DemandCells cells, double[] prices, int sites) {
    this.cells = cells;
    this.prices = prices;
    this.sums = new double[2 * sites];
  }

  static double[] of(
      Sites sites, KdTree index, DemandCells cells, double[] prices, ParallelLoop loop) {
    double[] sums = withSlopes(sites, index, cells, prices, loop);
    return IntStream.range(0, sites.size()).mapToDouble(site -> sums[2 * site]).toArray();
  }

  /// See [#sums].
  static double[] withSlopes(
      Sites sites, KdTree index, DemandCells cells, double[] prices, ParallelLoop loop) {
    List<Earnings> parts =
        inRange(cells, prices)
            .forPairs(sites, index, loop, () -> new Earnings(cells, prices, sites.size()));
    double[] all = parts.getFirst().sums;
    for (Earnings part : parts.subList(1, parts.size())) {
      Arrays.setAll(all, at -> all[at] + part.sums[at]);
    }
    return all;
  }

  /// Each price, less the greatest of the shares that the sites in its range ask for.
  static double[] lowered(
      double[] prices, Sites sites, double[] shares, DemandCells cells, ParallelLoop loop) {
    var lowered = new double[cells.size];
    CellTree.PairVisitor lowering =
        (cell, near, _, count) -> {
          double share = 0;
          for (int at = 0; at < count; at++) {
            share = Math.max(share, shares[near[at]]);
          }
          lowered[cell] = prices[cell] * (1 - share);
        };
    var _ = inRange(cells, prices).forPairs(sites, sites.tree(), loop, () -> lowering);
    return lowered;
  }

  static double total(Sites sites, DemandCells cells, double[] prices, ParallelLoop loop) {
    return sites.size() == 0
        ? 0
        : Arrays.stream(of(sites, sites.tree(), cells, prices, loop)).sum();
  }

  /// A site out of a cell's range earns nothing from it.
  static CellTree.Ranged inRange(DemandCells cells, double[] prices) {
    var ranges = new double[cells.size];
    Arrays.setAll(ranges, cell -> range(cells, cell, prices[cell]));
    return cells.tree.new Ranged(ranges);
  }

  static double range(DemandCells cells, int cell, double price) {
    double paying = price + cells.reach(cell);
    double touching = cells.limit.touching(cell);
    return paying < touching ? paying : touching;
  }

  @Override
  public void visit(int cell, int[] near, double[] squares, int count) {
    for (int at = 0; at < count && prices[cell] > 0; at++) {
      double margin = prices[cell] - cells.leastDistance(cell, Math.sqrt(squares[at]));
      sums[2 * near[at]] += cells.weight(cell) * cells.earning(cell, margin);
      sums[2 * near[at] + 1] += margin > 0 ? cells.weight(cell) * prices[cell] : 0;
    }
  }
}
