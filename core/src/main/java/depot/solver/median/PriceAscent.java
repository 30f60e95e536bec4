package depot.solver.median;

import depot.search.schedule.ParallelLoop;
import depot.spatial.KdTree;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/// The linear programme over a working set of sites, by Chambolle and Pock's primal-dual iteration
/// with diagonal steps.
///
/// A site *supplies* the cells whose price exceeds their distance, by as much as it is open. A
/// price rises while its cell has less than a whole supply. A site opens further while it *earns*,
/// in price less distance, more than its cost and the [#rent], which keeps the openings within k.
final class PriceAscent {
  /// Lets a closed site open, as a part of one.
  private static final double SEED_OPENING = 0.02;

  /// A list reaches so much beyond the price, and farther if the price has come to its end.
  private static final double RANGE_MARGIN = 1.2;

  private static final double RANGE_GROWTH = 3;
  private static final int MAX_NEWTON_STEPS = 24;

  /// The step of [#maxPrice], as a share of that of the prices.
  private static final double MAX_PRICE_STEP = 0.3;

  /// How a run of iterations goes.
  ///
  /// @param priceStep the share by which a wholly unsupplied price rises. The openings' steps are
  ///   inversely as long
  /// @param softness the share of a price over which supply fades, even to a single place
  /// @param penalty how much dearer a small opening is than a whole one, to round them
  record Pace(int iterations, double priceStep, double softness, double penalty) {}

  final DemandCells cells;
  final double[] prices;

  /// The fixed depots, and then the working set.
  Sites sites;

  double[] openings;
  double[] earnings;
  double rent;

  /// The mean of the prices over the end of the last run, which is steadier than they are.
  final double[] meanPrices;

  private final int fixed;
  private final double maxOpening;

  /// For each cell, the distance of its nearest site. Only the price beyond it matters.
  private final double[] floors;

  /// That part of each price when the last run began. A range that collapsed with a passing fall of
  /// its price would take long to recover.
  private final double[] excesses;

  private final boolean[] atEndOfRange;

  /// Whether a cell lists all the sites that may serve it, so that its price may rise beyond them.
  private final boolean[] atLimit;

  /// No price exceeds that of leaving a cell out, which rises while too much weight is unsupplied.
  private double maxPrice = Double.POSITIVE_INFINITY;

  private double maxOpen;
  private boolean mustOpenAll;

  /// Whether a site serves only the cells that it reaches wholly.
  private boolean isForPlan;

  private boolean hasRun;

  private PriceAscent(
      DemandCells cells, Sites sites, int fixed, double maxOpen, double maxOpening) {
    this.cells = cells;
    this.sites = sites;
    this.fixed = fixed;
    this.maxOpen = maxOpen;
    this.maxOpening = maxOpening;
    prices = new double[cells.size];
    meanPrices = new double[cells.size];
    floors = new double[cells.size];
    excesses = new double[cells.size];
    atEndOfRange = new boolean[cells.size];
    atLimit = new boolean[cells.size];
    openings = new double[sites.size()];
    earnings = new double[sites.size()];
  }

  /// @param expected about how many sites will open
  static PriceAscent begin(
      DemandCells cells, Sites fixed, Sites working, int k, int expected, boolean anywhere) {
    // Where any number of sites may stand together, none may earn more than the rent.
    var ascent = new PriceAscent(cells, fixed.concat(working), fixed.size(), k, anywhere ? 2 : 1);
    Arrays.fill(ascent.openings, Math.min(1, (double) expected / working.size()));
    Arrays.fill(ascent.openings, 0, fixed.size(), 1);
    double[] radii = cells.tree.neighbourhoods(cells.size / (expected + fixed.size()));
    KdTree index = ascent.sites.tree();
    var centroid = new double[3];
    for (int cell = 0; cell < cells.size; cell++) {
      cells.centroid(cell, centroid, 0);
      int nearest = index.nearest(centroid, 0);
      ascent.floors[cell] =
          cells.leastDistance(
              cell, Math.sqrt(cells.squaredChord(cell, ascent.sites.vectors(), 3 * nearest)));
      double own = radii[cell] + cells.reach(cell);
      ascent.prices[cell] =
          ascent.floors[cell]
              + (own > 0 ? own / 2 : ascent.floors[cell] + working.costs()[0] / cells.weight(cell));
    }
    ascent.maxPrice = LeftOut.threshold(cells, ascent.prices, cells.leftOut()) + 1e-120;
    return ascent;
  }

  /// A copy on other cells. Each takes the price of the cell here that holds its first part.
  PriceAscent on(DemandCells other) {
    var copy = new PriceAscent(other, sites, fixed, maxOpen, maxOpening);
    copy.openings = openings.clone();
    copy.earnings = earnings.clone();
    copy.rent = rent;
    copy.maxPrice = maxPrice;
    for (int cell = 0, own = 0; cell < other.size; cell++) {
      while (cells.firsts[own + 1] <= other.firsts[cell]) {
        own++;
      }
      copy.prices[cell] = prices[own];
      copy.meanPrices[cell] = prices[own];
      copy.floors[cell] = Math.max(0, floors[own] - cells.reach(own));
    }
    return copy;
  }

  /// The same, to be rounded to a plan.
  PriceAscent forPlanOn(DemandCells other) {
    PriceAscent copy = on(other);
    copy.isForPlan = true;
    return copy;
  }

  /// Whether the prices are those of these cells, and not inherited.
  boolean hasRun() {
    return hasRun;
  }

  /// How many new sites are open, with their fractions.
  double open() {
    return Arrays.stream(openings, fixed, openings.length).sum();
  }

  /// From now on the openings add up to exactly this.
  void openExactly(int count) {
    maxOpen = count;
    mustOpenAll = true;
  }

  /// Keeps some of the working set, and adds closed sites. It is never left empty.
  void replaceSites(int[] kept, Sites added) {
    if (kept.length + added.size() == 0) {
      return;
    }
    int[] all = IntStream.concat(IntStream.range(0, fixed), IntStream.of(kept)).toArray();
    sites = sites.select(all).concat(added);
    openings = select(openings, all);
    earnings = select(earnings, all);
    // A new site is not judged before it has had a run.
    Arrays.fill(earnings, all.length, earnings.length, Double.MAX_VALUE);
  }

  private double[] select(double[] values, int[] some) {
    var selected = new double[sites.size()];
    Arrays.setAll(selected, at -> at < some.length ? values[some[at]] : 0);
    return selected;
  }

  /// Lists each cell's sites anew, and iterates.
  void run(Pace pace, ParallelLoop loop) {
    hasRun = true;
    boolean isForProof = cells.areFinest();
    var widths = new double[cells.size];
    var ranges = new double[cells.size];
    for (int cell = 0; cell < cells.size; cell++) {
      double excess =
          Math.max(
                  prices[cell] - floors[cell],
                  Math.max(1e-6 * prices[cell], excesses[cell] / RANGE_GROWTH))
              + 1e-120;
      excesses[cell] = excess;
      // Over all margins, a ramp of this half width earns as much as the proof allows for, or else
      // as much as an evenly filled cell does.
      double reach = isForProof ? cells.reach(cell) : cells.spread(cell) / 2;
      widths[cell] = Math.max(Math.sqrt(3 * cells.spread(cell) * reach), pace.softness * excess);
      ranges[cell] =
          floors[cell] + (atEndOfRange[cell] ? RANGE_GROWTH : RANGE_MARGIN) * excess + widths[cell];
      double wall = isForPlan ? cells.limit.reaching(cell) : cells.limit.touching(cell);
      atLimit[cell] = ranges[cell] >= wall;
      ranges[cell] = Math.min(ranges[cell], wall + 1e-120);
    }
    var lists =
        new NearLists(
            cells,
            ranges,
            sites,
            (cell, square) ->
                isForProof
                    ? cells.leastDistance(cell, Math.sqrt(square))
                    : cells.likelyDistance(cell, square),
            loop);
    Arrays.fill(meanPrices, 0);
    int averaged = Math.ceilDiv(2 * pace.iterations, 3);
    double[] offered = openings.clone();
    for (int iteration = 0; iteration < pace.iterations; iteration++) {
      double share = iteration >= pace.iterations - averaged ? 1.0 / averaged : 0;
      List<PriceStep> steps =
          loop.forEach(
              lists.chunks.length,
              () -> new PriceStep(lists, widths, offered, pace.priceStep, share),
              (step, chunk) -> {
                NearLists.Chunk own = lists.chunks[chunk];
                step.run(own);
                loop.countWork(7L * own.sites().length + 100L * own.starts().length);
              });
      moveOpenings(steps, offered, pace.penalty);
      if (cells.leftOut() > 0) {
        double unsupplied = steps.stream().mapToDouble(step -> step.unsupplied).sum();
        double surplus = (unsupplied - cells.leftOut()) / Math.max(unsupplied, cells.leftOut());
        maxPrice =
            Math.clamp(maxPrice * (1 + MAX_PRICE_STEP * pace.priceStep * surplus), 1e-120, 1e30);
      }
    }
  }

  /// One thread's part of a step of the prices.
  private final class PriceStep {
    /// For each site, what it earns, and how fast that falls as the openings rise.
    final double[] totals = new double[2 * sites.size()];

    /// The weight that lacks supply at the greatest price.
    double unsupplied;

    private final NearLists lists;
    private final double[] widths;
    private final double[] offered;
    private final double priceStep;
    private final double meanShare;
    private final double[] openDistances = new double[NearLists.MAX_SITES + 1];
    private final double[] openParts = new double[NearLists.MAX_SITES + 1];

    PriceStep(
        NearLists lists, double[] widths, double[] offered, double priceStep, double meanShare) {
      this.lists = lists;
      this.widths = widths;
      this.offered = offered;
      this.priceStep = priceStep;
      this.meanShare = meanShare;
    }

    /// Lengths here are shares of each cell's unit.
    void run(NearLists.Chunk chunk) {
      int[] near = chunk.sites();
      float[] distances = chunk.shares();
      for (int cell = chunk.first(); cell < chunk.end(); cell++) {
        int from = chunk.starts()[cell - chunk.first()];
        int to = chunk.starts()[cell - chunk.first() + 1];
        double unit = lists.units[cell];
        double width = widths[cell] / unit;
        float nearest = from < to ? 1 : 0;
        int open = 0;
        for (int at = from; at < to; at++) {
          double part = offered[near[at]];
          nearest = distances[at] < nearest ? distances[at] : nearest;
          openDistances[open] = distances[at];
          openParts[open] = part;
          open += part > 0 ? 1 : 0;
        }
        double cap = maxPrice / unit;
        double before = Math.min(cap, Math.max(prices[cell] / unit, nearest - width));
        double step = priceStep * (Math.max(before - nearest, 0.1 * (1 - nearest)) + width);
        double wanted = balanced(before, step, width, open);
        double ceiling =
            atLimit[cell] && to - from < NearLists.MAX_SITES
                ? 1 + cells.limit.fine / (cells.weight(cell) * unit)
                : Math.max(1 - width, nearest);
        double price = Math.clamp(wanted, 0, Math.min(cap, ceiling));
        if (wanted > cap) {
          unsupplied += cells.weight(cell) * (1 - Math.min(1, supplyAt(cap, width, open)));
        }
        atEndOfRange[cell] = Math.min(cap, wanted) > ceiling && to - from < NearLists.MAX_SITES;
        floors[cell] = nearest * unit;
        prices[cell] = price * unit;
        meanPrices[cell] += meanShare * price * unit;
        double scale = cells.weight(cell) * unit;
        double response = scale * step * (1 + SEED_OPENING * (to - from));
        double slope = 0.5 / width;
        for (int at = from; at < to; at++) {
          double above = price + width - distances[at];
          if (above > 0) {
            double supplied = above * slope < 1 ? above * slope : 1;
            totals[2 * near[at]] += scale * supplied * (above - supplied * width);
            totals[2 * near[at] + 1] += response * supplied;
          }
        }
      }
    }

    private double supplyAt(double price, double width, int open) {
      double supply = 0;
      for (int at = 0; at < open; at++) {
        supply += openParts[at] * Math.clamp(0.5 + (price - openDistances[at]) / (2 * width), 0, 1);
      }
      return supply;
    }

    /// The price that has moved by `step` times the supply that it then lacks. By Newton's method,
    /// or by bisection where that leaves the bracket.
    private double balanced(double before, double step, double width, int open) {
      double slope = 0.5 / width;
      double low = Double.NEGATIVE_INFINITY;
      double high = Double.POSITIVE_INFINITY;
      double price = before;
      for (int i = 0; i < MAX_NEWTON_STEPS; i++) {
        double supply = 0;
        double fading = 0;
        for (int at = 0; at < open; at++) {
          double supplied = 0.5 + (price - openDistances[at]) * slope;
          double part = supplied > 0 ? openParts[at] : 0;
          supply += supplied < 1 ? part * supplied : part;
          fading += supplied < 1 ? part : 0;
        }
        double miss = before + step * (1 - supply) - price;
        double change = miss / (1 + step * fading * slope);
        if (Math.abs(change) < 0.1 * width) {
          return price + change;
        }
        low = Math.max(low, miss > 0 ? price : price + miss);
        high = Math.min(high, miss > 0 ? price + miss : price);
        price =
            price + change >= low && price + change <= high && i % 3 < 2
                ? price + change
                : (low + high) / 2;
      }
      return price;
    }
  }

  /// @param offered gets the new openings, extrapolated
  private void moveOpenings(List<PriceStep> steps, double[] offered, double penalty) {
    double[] totals = steps.getFirst().totals;
    for (PriceStep step : steps.subList(1, steps.size())) {
      for (int at = 0; at < totals.length; at++) {
        totals[at] += step.totals[at];
      }
    }
    Arrays.setAll(earnings, site -> totals[2 * site]);
    var gains = new double[sites.size()];
    var lengths = new double[sites.size()];
    for (int site = fixed; site < gains.length; site++) {
      double price = sites.costs()[site] + Math.max(0, rent);
      gains[site] = earnings[site] - sites.costs()[site] + penalty * price * (openings[site] - 0.5);
      lengths[site] =
          (Math.min(1, openings[site]) + SEED_OPENING)
              / (totals[2 * site + 1] + 0.02 * price + 1e-250);
    }
    rent = clearingRent(gains, lengths);
    for (int site = fixed; site < gains.length; site++) {
      double next =
          Math.clamp(openings[site] + lengths[site] * (gains[site] - rent), 0, ceiling(site));
      offered[site] = Math.max(0, 2 * next - openings[site]);
      openings[site] = next;
    }
  }

  private double ceiling(int site) {
    return Math.min(mustOpenAll ? 1 : maxOpening, 2 * openings[site] + 2 * SEED_OPENING);
  }

  /// The rent at which the new openings add up to [#maxOpen], or 0 if they stay below it.
  private double clearingRent(double[] gains, double[] lengths) {
    double high = 0;
    double low = 0;
    for (int site = fixed; site < gains.length; site++) {
      high = Math.max(high, gains[site] + openings[site] / lengths[site]);
      low = mustOpenAll ? Math.min(low, gains[site] - 1 / lengths[site]) : 0;
    }
    double tried = Math.clamp(rent, low, high);
    for (int i = 0; i < 60; i++) {
      double excess = -maxOpen;
      double slope = 0;
      for (int site = fixed; site < gains.length; site++) {
        double next = openings[site] + lengths[site] * (gains[site] - tried);
        if (next > 0) {
          double ceiling = ceiling(site);
          excess += next < ceiling ? next : ceiling;
          slope += next < ceiling ? lengths[site] : 0;
        }
      }
      if (Math.abs(excess) < 1e-5 * maxOpen || (excess < 0 && tried == low)) {
        break;
      }
      low = excess > 0 ? tried : low;
      high = excess > 0 ? high : tried;
      double next = tried + excess / slope;
      tried = next > low && next < high ? next : (low + high) / 2;
    }
    return tried;
  }
}
