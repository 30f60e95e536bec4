package depot.solver.median;

import depot.search.schedule.ParallelLoop;
import depot.spatial.KdTree;
import depot.spatial.NestedGrid;
import depot.spatial.Vectors;
import depot.spatial.ZOrder;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.function.DoubleSupplier;
import java.util.stream.IntStream;

/// Candidate sites. One pass over the cells finds what each of them earns.
final class CandidatePool implements SitePool {
  /// A closed site is worth having while it earns this share of its cost and the rent.
  private static final double PROMISING = 0.995;

  private static final double HOPELESS = 0.97;

  /// One that earns this much does not wait for its district's turn.
  private static final double URGENT = 1.2;

  private static final int MAX_LOWERINGS = 5;

  /// Earnings are convex in the prices, so Newton's step falls short.
  private static final double OVERSHOOT = 1.2;

  private final int k;
  private final Sites fixed;
  private final Sites all;
  private final KdTree index;

  /// Where each of the problem's candidates is among [#all], if it is.
  private final int[] indexOf;

  /// For each candidate, the coarse cell that is nearest. Each of those admits one at a time.
  private final int[] districts;

  private int districtCount;

  CandidatePool(MedianProblem problem) {
    k = problem.k();
    fixed = Sites.fixed(problem.fixed());
    all =
        Sites.of(
                problem.candidates(),
                problem.costs(),
                IntStream.range(0, problem.costs().length).toArray())
            .select(cheapestAtEachPlace(problem));
    index = all.tree();
    districts = new int[all.size()];
    indexOf = new int[problem.costs().length];
    IntStream.range(0, all.size()).forEach(site -> indexOf[all.candidates()[site]] = site);
  }

  /// In Z-order, so that the sites of a cell are near in memory too.
  private static int[] cheapestAtEachPlace(MedianProblem problem) {
    double[] places = problem.candidates().coordinates();
    int[] order = ZOrder.of(problem.candidates());
    int count = 0;
    for (int candidate : order) {
      if (count == 0
          || NestedGrid.compare(places, 2 * order[count - 1], places, 2 * candidate, 2) != 0) {
        order[count++] = candidate;
      } else if (problem.costs()[candidate] < problem.costs()[order[count - 1]]) {
        order[count - 1] = candidate;
      }
    }
    return Arrays.copyOf(order, count);
  }

  /// The candidates nearest to some places, each once.
  Sites nearestTo(double[] vectors) {
    return all.select(
        IntStream.range(0, vectors.length / 3)
            .map(place -> index.nearest(vectors, 3 * place))
            .distinct()
            .toArray());
  }

  @Override
  public Sites first(DemandCells coarse) {
    return all.size() < NearLists.MAX_SITES ? all : nearestTo(coarse.centroids());
  }

  @Override
  public void renew(PriceAscent ascent, ParallelLoop loop) {
    if (all.size() < NearLists.MAX_SITES) {
      return;
    }
    if (districtCount == 0) {
      var nearestCell = new KdTree(new Vectors(3, ascent.cells.centroids()));
      districtCount = ascent.cells.size;
      loop.forEach(
          all.size(), site -> districts[site] = nearestCell.nearest(all.vectors(), 3 * site));
    }
    double[] earned = Earnings.of(all, index, ascent.cells, ascent.meanPrices, loop);
    var returns = new double[all.size()];
    Arrays.setAll(
        returns, site -> earned[site] / (all.costs()[site] + ascent.rent + Double.MIN_NORMAL));
    int[] working = ascent.sites.candidates();
    int[] kept =
        IntStream.range(fixed.size(), working.length)
            .filter(site -> ascent.openings[site] > 0 || returns[indexOf[working[site]]] > HOPELESS)
            .toArray();
    var taken = new BitSet();
    IntStream.of(kept).forEach(site -> taken.set(indexOf[working[site]]));
    var best = new int[districtCount];
    Arrays.fill(best, -1);
    for (int site = 0; site < all.size(); site++) {
      int rival = best[districts[site]];
      if (!taken.get(site) && returns[site] > (rival < 0 ? PROMISING : returns[rival])) {
        best[districts[site]] = site;
      }
    }
    // A district may need many, as where some candidates cost next to nothing.
    IntStream mostProfitable =
        IntStream.range(0, all.size())
            .filter(site -> !taken.get(site) && returns[site] > URGENT)
            .boxed()
            .sorted(Comparator.comparingDouble(site -> all.costs()[site] - earned[site]))
            .limit(NearLists.MAX_SITES / 4 + (long) ascent.open())
            .mapToInt(site -> site);
    int[] added =
        IntStream.concat(IntStream.of(best).filter(site -> site >= 0), mostProfitable)
            .distinct()
            .toArray();
    ascent.replaceSites(kept, all.select(added));
  }

  @Override
  public double roundsPerProof(int working) {
    return Math.min(4, 0.2 + 0.15 * all.size() / working);
  }

  @Override
  public ProvedPrices prove(PriceAscent ascent, DoubleSupplier slack, ParallelLoop loop) {
    DemandCells cells = ascent.cells;
    double[] prices = ascent.meanPrices.clone();
    Sites some = all;
    int[] over = IntStream.range(0, all.size()).toArray();
    var earned = new double[all.size()];
    ProvedPrices best = null;
    // Where candidates are dense, hundreds earn too much from the same cells, and each counts. So
    // prices are lowered by Newton's method. Those that do not earn too much never come to.
    for (int round = 0; ; round++) {
      double[] sums =
          Earnings.withSlopes(some, round == 0 ? index : some.tree(), cells, prices, loop);
      var shares = new double[over.length];
      double excess = 0;
      for (int at = 0; at < over.length; at++) {
        earned[over[at]] = sums[2 * at];
        double beyond = Math.max(0, sums[2 * at] - some.costs()[at] - ascent.rent);
        shares[at] = Math.min(1, OVERSHOOT * beyond / (sums[2 * at + 1] + Double.MIN_NORMAL));
        excess += beyond;
      }
      ProvedPrices found =
          proved(cells, prices, earned, Earnings.total(fixed, cells, prices, loop));
      if (best != null && found.bound() < best.bound()) {
        return best;
      } else if (round == MAX_LOWERINGS || excess <= slack.getAsDouble() / 2) {
        return found;
      }
      best = found;
      int[] left = IntStream.range(0, shares.length).filter(at -> shares[at] > 0).toArray();
      int[] before = over;
      over = IntStream.of(left).map(at -> before[at]).toArray();
      some = some.select(left);
      prices =
          Earnings.lowered(
              prices,
              some,
              IntStream.of(left).mapToDouble(at -> shares[at]).toArray(),
              cells,
              loop);
    }
  }

  /// @param earned at least what each candidate earns
  private ProvedPrices proved(DemandCells cells, double[] prices, double[] earned, double ofFixed) {
    double[] profits =
        IntStream.range(0, earned.length)
            .mapToDouble(site -> earned[site] * (1 + 1e-9) - all.costs()[site])
            .filter(profit -> profit > 0)
            .sorted()
            .toArray();
    double greatest = Arrays.stream(profits, Math.max(0, profits.length - k), profits.length).sum();
    return new ProvedPrices(cells, prices, greatest + ofFixed, 1);
  }
}
