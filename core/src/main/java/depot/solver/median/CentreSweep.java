package depot.solver.median;

import depot.geometry.Space;
import depot.geometry.Sphere;
import depot.search.schedule.ParallelLoop;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ForkJoinTask;
import java.util.function.DoubleSupplier;
import java.util.stream.IntStream;

/// Lowers prices until no site, wherever it stands, earns more than a limit: branch and bound over
/// boxes of centres.
///
/// A chord is at least its tangent at the middle of a box, and a cell's earning is convex in that.
/// So within the box it is at most the line between its two extremes, and those lines add up to a
/// plane. That errs only in the second order.
///
/// Prices only fall, so what has been proved of a box stays true, and a stale price is a safe one.
final class CentreSweep {
  private static final VarHandle PRICE = MethodHandles.arrayElementVarHandle(double[].class);
  private static final int MIN_FORK_CELLS = 2_000;
  private static final int MAX_LOWERINGS = 40;

  /// Up to this share of its chord, the bulge for a box serves for its middle too.
  private static final double NEGLIGIBLE_BULGE = 1e-4;

  private final DemandCells cells;
  private final double[] prices;
  private final double limit;
  private final DoubleSupplier tolerances;
  private volatile double tolerance;

  /// A limit on trips makes earnings jump, so no size of box need meet the tolerance.
  private final double minRadius;

  private final ParallelLoop loop;
  private final Queue<Violation> violations = new ConcurrentLinkedQueue<>();

  @SuppressWarnings("ArrayRecordComponent")
  private record Violation(double[] centre, double earned) {}

  private CentreSweep(
      DemandCells cells,
      double[] prices,
      double limit,
      DoubleSupplier tolerances,
      ParallelLoop loop) {
    this.cells = cells;
    this.prices = prices;
    this.limit = limit;
    this.tolerances = tolerances;
    this.tolerance = tolerances.getAsDouble();
    this.loop = loop;
    this.minRadius =
        4 * cells.space.embeddingError()
            + (cells.limit.isSet()
                ? cells.limit.chord * Math.clamp(tolerance / limit, 1e-4, 0.05)
                : 0);
  }

  /// A cell whose price is 0 is left out.
  ///
  /// @param tolerance a box is not split once its bound is this near to what its middle earns. It
  ///   may rise as time runs out
  /// @return the middles of the boxes that earned most before their prices fell, worst first
  static List<double[]> lower(
      DemandCells cells,
      double[] prices,
      double limit,
      DoubleSupplier tolerance,
      ParallelLoop loop) {
    double[] hull = cells.tree.root.box();
    // On the plane, the nearest point of the centroids' box is nearer to each of them.
    double[] all =
        cells.space == Space.GEO
            ? new double[] {-90, -180, 90, 180}
            : new double[] {hull[0], hull[1], hull[3], hull[4]};
    var sweep = new CentreSweep(cells, prices, limit, tolerance, loop);
    sweep.search(all, IntStream.range(0, cells.size).toArray(), cells.size);
    return sweep.violations.stream()
        .sorted(Comparator.comparingDouble(it -> -it.earned))
        .map(Violation::centre)
        .toList();
  }

  private void search(double[] box, int[] inherited, int count) {
    var region = new Region(box, inherited, count);
    loop.countWork(15L * count);
    if (region.bound <= limit) {
      return;
    }
    int axis = region.isWide ? 1 : 0;
    double middle = (box[axis] + box[2 + axis]) / 2;
    if (region.bound - region.atMiddle <= tolerance
        || middle <= box[axis]
        || middle >= box[2 + axis]
        || region.radius < (region.crossesLimit ? minRadius : 4 * cells.space.embeddingError())) {
      if (region.atMiddle > limit) {
        violations.add(new Violation(region.centre, region.atMiddle));
      }
      loop.abortIfOver();
      region.lowerPrices();
      return;
    }
    double[] first = box.clone();
    double[] second = box.clone();
    first[2 + axis] = middle;
    second[axis] = middle;
    if (region.count >= MIN_FORK_CELLS) {
      loop.abortIfOver();
      tolerance = tolerances.getAsDouble();
      ForkJoinTask.invokeAll(
          ForkJoinTask.adapt(() -> search(first, region.near, region.count)),
          ForkJoinTask.adapt(() -> search(second, region.near, region.count)));
    } else {
      search(first, region.near, region.count);
      search(second, region.near, region.count);
    }
  }

  /// A ball around a box of centres, and the cells that may pay one of them.
  private final class Region {
    final double[] centre = new double[3];
    final double radius;
    final boolean isWide;
    final int[] near;
    int count;
    double bound;
    double atMiddle;
    boolean crossesLimit;

    /// How fast the bound falls as all the prices do, by their own share.
    private double paid;

    Region(double[] box, int[] inherited, int inheritedCount) {
      double[] middle = {(box[0] + box[2]) / 2, (box[1] + box[3]) / 2};
      cells.space.embed(middle, 0, centre, 0);
      double high = Math.max(middle[0] - box[0], box[2] - middle[0]);
      double wide = Math.max(middle[1] - box[1], box[3] - middle[1]);
      if (cells.space == Space.GEO) {
        high *= Sphere.METRES_PER_DEGREE;
        wide *= Sphere.METRES_PER_DEGREE * Sphere.cos(Math.max(0, Math.max(box[0], -box[2])));
      }
      isWide = wide > high;
      radius =
          Math.sqrt(high * high + wide * wide) * (1 + 1e-12) + 2 * cells.space.embeddingError();
      near = new int[inheritedCount];
      measure(inherited, inheritedCount);
    }

    private void measure(int[] inherited, int inheritedCount) {
      double mean = 0;
      double middle = 0;
      double slope = 0;
      double towardsX = 0;
      double towardsY = 0;
      double towardsZ = 0;
      int kept = 0;
      for (int at = 0; at < inheritedCount; at++) {
        int cell = inherited[at];
        double price = prices[cell];
        double x = cells.component(cell, 0) - centre[0];
        double y = cells.component(cell, 1) - centre[1];
        double z = cells.component(cell, 2) - centre[2];
        double square = x * x + y * y + z * z;
        double own = Earnings.range(cells, cell, price);
        double range = own + radius;
        if (square >= range * range || price == 0) {
          continue;
        }
        near[kept++] = cell;
        crossesLimit |= own < price && square > Math.max(0, own - radius) * (own - radius);
        double chord = Math.sqrt(square);
        double bulge = cells.bulge(chord - radius - cells.reach(cell));
        double margin = price - chord - bulge;
        double weight = cells.weight(cell);
        double most = margin + radius;
        double least = margin - radius;
        if (least < cells.reach(cell) || bulge > NEGLIGIBLE_BULGE * chord) {
          most = cells.earning(cell, most);
          least = cells.earning(cell, least);
          margin = cells.earning(cell, price - cells.leastDistance(cell, chord));
        }
        mean += weight * (most + least);
        middle += chord <= own ? weight * margin : 0;
        slope += most > 0 ? weight * price : 0;
        double pull = chord > 0 ? weight * (most - least) / chord : 0;
        towardsX += pull * x;
        towardsY += pull * y;
        towardsZ += pull * z;
      }
      double tilt = towardsX * towardsX + towardsY * towardsY + towardsZ * towardsZ;
      double rise = Math.sqrt(tilt);
      if (cells.space == Space.GEO) {
        // A centre stays on the sphere, so it sinks by at most radius² / 2R.
        double up =
            (towardsX * centre[0] + towardsY * centre[1] + towardsZ * centre[2])
                / Sphere.RADIUS_METRES;
        double along = Math.sqrt(Math.max(0, tilt - up * up) + 1e-14 * tilt);
        rise = Math.min(rise, along + Math.abs(up) * radius / (2 * Sphere.RADIUS_METRES));
      }
      count = kept;
      bound = (mean + rise) / 2;
      atMiddle = middle;
      paid = slope;
    }

    void lowerPrices() {
      for (int round = 0; bound > limit; round++) {
        double share = (bound - limit + tolerance / 16) / paid * (1.1 + round * round / 4.0);
        double factor = round < MAX_LOWERINGS && share < 1 ? 1 - share : 0;
        for (int at = 0; at < count; at++) {
          double seen;
          do {
            seen = (double) PRICE.getVolatile(prices, near[at]);
          } while (!PRICE.compareAndSet(prices, near[at], seen, seen * factor));
        }
        measure(near, count);
      }
    }
  }
}
