package depot.bound.boxes;

import depot.search.IntList;
import depot.search.Problem;
import depot.search.cells.CellBalls;
import depot.search.cells.Clamp;
import depot.search.cells.SiteCapacities;
import depot.search.schedule.ParallelLoop;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/// The prices in a [BoxProgramme], where depots have capacities. Each cell's weight adds its price
/// to the total, and a ball also holds the dearest weight in its reach that one depot can serve.
///
/// Masses are in units of the greatest capacity, and a price is that of a mass of 1. Prices take
/// Euclidean proximal steps. Each ball keeps the shares of the cells that it takes, and moves them
/// towards the dearest.
final class PriceProgramme {
  /// A price that is higher by this share of the step takes a cell's whole share.
  private static final double SHARE_INERTIA = 0.5;

  /// Many balls share a city, so each corrects less of its excess than it could.
  private static final double MIN_SLOPE = 0.2;

  private static final int MAX_FILLING_STEPS = 12;
  private static final double FILLING_TOLERANCE = 2e-3;

  /// The shares of the cells that one ball takes.
  final class Shares {
    /// What the ball held before its last step.
    double lastLoad;

    private final double capacity;
    private int[] near;
    private float[] shares;
    private double level;
    private boolean chosen;

    private Shares(int[] near, double capacity) {
      this.near = near;
      this.capacity = capacity;
      this.shares = new float[near.length];
    }

    int size() {
      return near.length;
    }

    /// Keeps the shares of the cells that stay in reach.
    void resize(double[] centre, double chord) {
      int[] others = touched(centre, chord);
      var kept = new float[others.length];
      for (int i = 0, old = 0; i < others.length; i++) {
        while (old < near.length && near[old] < others[i]) {
          old++;
        }
        kept[i] = old < near.length && near[old] == others[i] ? shares[old] : 0;
      }
      near = others;
      shares = kept;
    }

    /// Lowers each cell's price by its share of a cut.
    void cut(double cut) {
      for (int i = 0; i < near.length && cut != 0; i++) {
        if (shares[i] > 0) {
          unbounded[near[i]] -= (float) (cut * shares[i]);
        }
      }
    }

    /// One Newton step for the cut at which the ball holds 1. Applies it in place of the old cut,
    /// and returns it.
    ///
    /// @param rowLoad the weight of the rows that the ball touches, under the old cut
    double project(double cut, double maxCut, double rowLoad) {
      choose(cut, chosen ? Math.max(cut, SHARE_INERTIA * step) : SHARE_INERTIA * step / 10);
      double load = rowLoad;
      double slope = rowLoad;
      for (int i = 0; i < near.length; i++) {
        double mass = shares[i] * masses[near[i]];
        load += mass * Clamp.between(0, unbounded[near[i]], maxPrice);
        slope += mass * shares[i];
      }
      lastLoad = load;
      double change = (load - 1) / Math.max(MIN_SLOPE, slope);
      double next =
          Clamp.between(
              0, cut + (rowLoad > 1 ? Math.max(change, StrictMath.log(rowLoad)) : change), maxCut);
      cut(next - cut);
      return next;
    }

    /// Water-filling, by Newton's method within a bracket. The cut moves with the shares.
    private void choose(double cut, double inertia) {
      chosen = true;
      double rate = 1 / inertia;
      double low = -1;
      double high = Double.POSITIVE_INFINITY;
      double taken = 0;
      for (int trial = 0; ; trial++) {
        taken = 0;
        double slope = Double.MIN_NORMAL;
        for (int i = 0; i < near.length; i++) {
          double wanted = shares[i] + (unbounded[near[i]] - level) * rate;
          double share = Clamp.between(0, wanted, 1);
          taken += share * masses[near[i]];
          slope += share == wanted ? masses[near[i]] * rate : 0;
        }
        if (Math.abs(taken - capacity) <= FILLING_TOLERANCE * capacity
            || (taken < capacity && level == 0)
            || trial == MAX_FILLING_STEPS) {
          break;
        }
        low = taken > capacity ? level : low;
        high = taken > capacity ? high : level;
        double stride = Math.scalb(inertia, 2 * trial);
        double next =
            Math.max(0, level + Clamp.between(-stride, (taken - capacity) / slope, stride));
        level =
            next <= low || next >= high
                ? (Math.max(0, low) + Math.min(high, level + stride)) / 2
                : next;
      }
      double scale = taken > capacity ? capacity / taken : 1;
      for (int i = 0; i < near.length; i++) {
        float share =
            (float) (scale * Clamp.between(0, shares[i] + (unbounded[near[i]] - level) * rate, 1));
        if (share != shares[i]) {
          unbounded[near[i]] -= (float) (cut * (share - shares[i]));
          shares[i] = share;
        }
      }
    }
  }

  private final CellBalls cells;
  private final SiteCapacities capacities;
  private final Problem problem;
  private final double[] masses;
  private final double maxPrice;
  private final double[] prices;

  /// Each price after the present step, before it is brought into its range.
  private final float[] unbounded;

  /// Those of the fixed depots, and then those that are left out. Each counts against the total in
  /// full.
  private final List<Shares> given = new ArrayList<>();

  private double step = 1;

  PriceProgramme(CellBalls cells, SiteCapacities capacities, Problem problem, long uncovered) {
    this.cells = cells;
    this.capacities = capacities;
    this.problem = problem;
    masses = Arrays.stream(cells.boxes().weights()).mapToDouble(this::mass).toArray();
    // Where candidates run out, a price has no natural limit.
    maxPrice =
        Arrays.stream(capacities.openings()).anyMatch(sites -> sites < Integer.MAX_VALUE)
            ? PricedDemand.MAX_PRICE
            : Math.min(PricedDemand.MAX_PRICE, 1 / mass(capacities.least()));
    prices = new double[cells.size()];
    unbounded = new float[cells.size()];
    Arrays.stream(capacities.fixed()).forEach(own -> given.add(new Shares(new int[0], mass(own))));
    if (uncovered > 0) {
      given.add(new Shares(IntStream.range(0, cells.size()).toArray(), mass(uncovered)));
    }
  }

  long capacity() {
    return capacities.greatest();
  }

  /// The most sites at a candidate, or at any other centre for −1.
  int openings(int candidate) {
    return candidate < 0 ? Integer.MAX_VALUE : capacities.openings()[candidate];
  }

  /// @param candidate at which the ball is centred, or −1
  Shares sharesOf(double[] centre, double chord, int candidate) {
    return new Shares(
        touched(centre, chord), candidate < 0 ? 1 : mass(capacities.candidates()[candidate]));
  }

  void resize(double chord, ParallelLoop loop) {
    loop.forEach(
        problem.fixed().size(),
        depot -> given.get(depot).resize(CellBalls.vectorOf(problem.fixed(), depot), chord));
  }

  /// Begins steps of a size. Each ball must then make its cut again.
  void begin(double stepSize) {
    step = stepSize;
    for (int cell = 0; cell < prices.length; cell++) {
      unbounded[cell] = (float) (prices[cell] + step);
    }
    given.forEach(shares -> shares.cut(step));
  }

  /// Ends a step after the balls' projections, and begins the next with the same cuts.
  void endStep(ParallelLoop loop) {
    loop.forEach(given.size(), i -> given.get(i).choose(step, step));
    for (int cell = 0; cell < prices.length; cell++) {
      double change = unbounded[cell] - prices[cell];
      prices[cell] = Clamp.between(0, unbounded[cell], maxPrice);
      unbounded[cell] = (float) (prices[cell] + change);
    }
  }

  /// The present prices, for balls of a chord.
  ///
  /// @param full see [BoxProgramme#fullCandidates]
  CellPrices frozen(double chord, BitSet full, ParallelLoop loop) {
    return new CellPrices(cells, prices, capacities, full, problem, chord, loop);
  }

  private double mass(long weight) {
    return (double) weight / capacities.greatest();
  }

  private int[] touched(double[] centre, double chord) {
    var near = new IntList();
    cells.near(centre, chord, Double.POSITIVE_INFINITY, near);
    return near.toArray();
  }
}
