package depot.solver.median;

import depot.search.schedule.ParallelLoop;
import depot.spatial.KdTree;
import depot.spatial.Vec;
import depot.spatial.Vectors;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.DoubleSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/// Sites anywhere. New ones are found by climbing uphill in earnings, and a [CentreSweep] makes
/// sure of all the rest.
final class CentrePool implements SitePool {
  /// A closed site is worth having while it earns this share of its cost and the rent.
  private static final double PROMISING = 0.995;

  private static final int CLIMBS_PER_SITE = 4;
  private static final int MIN_CLIMBS = 64;
  private static final int CLIMB_STEPS = 6;

  /// A climb's first step, its whole length, and the least that sets two sites apart, as shares of
  /// the mean trip.
  private static final double FIRST_STEP = 0.12;

  private static final double MAX_CLIMB = 0.5;
  private static final double MIN_GAP = 0.04;

  /// The share of a sweep's tolerance that is left for a verifier's own branch and bound to end.
  private static final double VERIFIERS_MARGIN = 0.2;

  /// A sweep lowers prices in steps of its tolerance, of which a peak may be a million too high. So
  /// coarser sweeps go before a very fine one, each this many times finer than the last.
  private static final double TOLERANCE_RATIO = 40;

  private final int k;
  private final double cost;
  private final Sites fixed;

  CentrePool(MedianProblem problem) {
    k = problem.k();
    cost = problem.costs()[0];
    fixed = Sites.fixed(problem.fixed());
  }

  @Override
  public Sites first(DemandCells coarse) {
    var vectors = new double[3 * coarse.size];
    for (int cell = 0; cell < coarse.size; cell++) {
      System.arraycopy(coarse.placeOf(cell), 0, vectors, 3 * cell, 3);
    }
    return Sites.anywhere(vectors, cost);
  }

  @Override
  public void renew(PriceAscent ascent, ParallelLoop loop) {
    DemandCells cells = ascent.cells;
    double price = cost + ascent.rent;
    int[] kept =
        IntStream.range(fixed.size(), ascent.sites.size())
            .filter(site -> ascent.openings[site] > 0 || ascent.earnings[site] > PROMISING * price)
            .toArray();
    Sites staying = ascent.sites.select(kept);
    KdTree index = staying.tree();
    CellTree.Ranged ranged = Earnings.inRange(cells, ascent.meanPrices);
    int climbs = Math.max(MIN_CLIMBS, CLIMBS_PER_SITE * (int) (ascent.open() + fixed.size()));
    long seed = loop.random().nextLong();
    List<@Nullable Peak> peaks =
        loop.map(
            climbs,
            climb -> {
              var random = new SplittableRandom(seed + climb);
              int cell = (int) ((climb + random.nextDouble()) * cells.size / climbs);
              double[] start = cells.placeOf(Math.min(cell, cells.size - 1));
              if (climb % 2 == 0 && kept.length > 0) {
                int nearest = 3 * index.nearest(start, 0);
                start = Arrays.copyOfRange(staying.vectors(), nearest, nearest + 3);
              }
              if (climb % 4 == 1 && cells.limit.isSet()) {
                start = between(start, cells, ranged, random);
              }
              Peak peak = climb(start, cells, ascent.meanPrices, ranged, loop);
              boolean isNew = index.nearestWithin(peak.at, 0, MIN_GAP * peak.trip + 1e-120) < 0;
              return peak.earned > PROMISING * price && isNew ? peak : null;
            });
    ascent.replaceSites(kept, apart(peaks.stream().filter(Objects::nonNull).toList()));
  }

  /// Halfway to a random cell that could share a site. Under a limit on trips, no slope leads
  /// there.
  private static double[] between(
      double[] start, DemandCells cells, CellTree.Ranged ranged, SplittableRandom random) {
    int[] near = cellsNear(start, cells.limit.chord, ranged);
    double[] other = near.length == 0 ? start : cells.placeOf(near[random.nextInt(near.length)]);
    double[] middle = Vec.scaled(Vec.plus(start, 1, other), 0.5);
    return Vec.dot(middle, middle) == 0 ? start : Vec.project(cells.space, middle);
  }

  /// Leaves out the peaks that another climb has reached before.
  private Sites apart(List<Peak> peaks) {
    double[] vectors = peaks.stream().flatMapToDouble(peak -> Arrays.stream(peak.at)).toArray();
    var index = new KdTree(new Vectors(3, vectors));
    var repeated = new boolean[peaks.size()];
    for (int peak = 0; peak < repeated.length; peak++) {
      int own = peak;
      if (!repeated[own]) {
        double gap = MIN_GAP * peaks.get(own).trip;
        index.within(vectors, 3 * own, gap, other -> repeated[other] |= other > own);
      }
    }
    return Sites.anywhere(vectors, cost)
        .select(IntStream.range(0, repeated.length).filter(peak -> !repeated[peak]).toArray());
  }

  /// @param uphill the direction in which the earnings rise fastest
  /// @param trip the mean distance of the cells that pay
  @SuppressWarnings("ArrayRecordComponent")
  private record Peak(double[] at, double earned, double[] uphill, double trip) {}

  private static Peak climb(
      double[] start,
      DemandCells cells,
      double[] prices,
      CellTree.Ranged ranged,
      ParallelLoop loop) {
    Peak best = measure(start, cellsNear(start, 0, ranged), cells, prices);
    int[] near = cellsNear(start, MAX_CLIMB * best.trip, ranged);
    loop.countWork(20L * CLIMB_STEPS * near.length);
    double step = FIRST_STEP * best.trip;
    for (int i = 0; i < CLIMB_STEPS && step > 0; i++) {
      double[] next = Vec.project(cells.space, Vec.plus(best.at, step, best.uphill));
      Peak tried = measure(next, near, cells, prices);
      step *= tried.earned > best.earned ? 1 : 0.4;
      best = tried.earned > best.earned ? tried : best;
    }
    return best;
  }

  private static int[] cellsNear(double[] point, double chord, CellTree.Ranged ranged) {
    IntStream.Builder near = IntStream.builder();
    ranged.near(point, chord, near);
    return near.build().toArray();
  }

  private static Peak measure(double[] at, int[] near, DemandCells cells, double[] prices) {
    double earned = 0;
    double paying = Double.MIN_NORMAL;
    double trips = 0;
    var uphill = new double[3];
    for (int cell : near) {
      double chord = Math.sqrt(cells.squaredChord(cell, at, 0));
      double margin = prices[cell] - cells.leastDistance(cell, chord);
      double reach = cells.reach(cell);
      if (margin > -reach && chord <= cells.limit.touching(cell)) {
        earned += cells.weight(cell) * cells.earning(cell, margin);
        double weight = cells.weight(cell) * (margin >= reach ? 1 : 0.5 + margin / (2 * reach));
        paying += weight;
        trips += weight * chord;
        double pull = chord > 0 ? weight / chord : 0;
        for (int axis = 0; axis < 3; axis++) {
          uphill[axis] += pull * (cells.component(cell, axis) - at[axis]);
        }
      }
    }
    return new Peak(
        at, earned, Vec.unit(Vec.rejection(uphill, Vec.normal(cells.space, at))), trips / paying);
  }

  @Override
  public double roundsPerProof(int working) {
    return 2.5;
  }

  @Override
  public ProvedPrices prove(PriceAscent ascent, DoubleSupplier slack, ParallelLoop loop) {
    double[] prices = ascent.meanPrices.clone();
    double price = cost + ascent.rent;
    double open = Math.max(1, ascent.open());
    double scale =
        IntStream.range(0, prices.length)
            .mapToDouble(cell -> ascent.cells.weight(cell) * prices[cell])
            .reduce(price, Math::max);
    DoubleSupplier tolerances = () -> Math.max(slack.getAsDouble() / open, 1e-6 * scale);
    double tolerance = tolerances.getAsDouble();
    double limit = price + tolerance;
    for (double coarse = scale / TOLERANCE_RATIO;
        coarse > TOLERANCE_RATIO * tolerance;
        coarse /= TOLERANCE_RATIO) {
      double step = coarse;
      var _ = CentreSweep.lower(ascent.cells, prices, limit + 2 * step, () -> step, loop);
    }
    double[] violated =
        CentreSweep.lower(ascent.cells, prices, limit, tolerances, loop).stream()
            .limit(MIN_CLIMBS / 4 + (long) ascent.open())
            .flatMapToDouble(Arrays::stream)
            .toArray();
    ascent.replaceSites(
        IntStream.range(fixed.size(), ascent.sites.size()).toArray(),
        Sites.anywhere(violated, cost));
    limit += VERIFIERS_MARGIN * tolerance;
    double ofFixed = Earnings.total(fixed, ascent.cells, prices, loop);
    // A plan has at most k depots, and one that beats a bound at most that bound over their cost.
    var withinK = new ProvedPrices(ascent.cells, prices, ofFixed + k * (limit - cost), 1);
    var withinBound = new ProvedPrices(ascent.cells, prices, ofFixed, cost > 0 ? cost / limit : 0);
    return withinK.bound() >= withinBound.bound() ? withinK : withinBound;
  }
}
