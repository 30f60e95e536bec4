package depot.bound.boxes;

import depot.geometry.Points;
import depot.plan.Siting;
import depot.search.IntList;
import depot.search.Problem;
import depot.search.cells.CellBalls;
import depot.search.cells.Clamp;
import depot.search.cells.SiteCapacities;
import depot.search.schedule.ParallelLoop;
import depot.spatial.CellBoxes;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/// Prices of cells that stay fixed during a [BallSweep]. A ball's *earnings* are the price of the
/// dearest weight that one depot can serve, among the cells that it touches. No ball of a new site
/// earns over 1, unless it is that of a full candidate.
final class CellPrices {
  /// Prices are rounded to so many steps, so that a region's cells of one price can be added up.
  private static final int STEPS_PER_UNIT = 128;

  /// The cells that the balls of some region of centres may touch, the dearest first, and no more
  /// than can count.
  final class Reach {
    /// The most that one of those balls earns.
    final double earnings;

    /// Whether they all earn that.
    final boolean isDecided;

    /// A cell that only some of the balls touch, or the complement of one that stands for all those
    /// of its price which every ball touches.
    private final int[] entries;

    private final double[] entryMasses;
    private final int size;

    private Reach(int[] entries, double[] entryMasses, int size, boolean isDecided) {
      this.entries = entries;
      this.entryMasses = entryMasses;
      this.size = size;
      this.isDecided = isDecided;
      double sum = 0;
      double room = 1;
      for (int i = 0; i < size && room > 0; i++) {
        sum += priceOf(entries[i]) * Clamp.between(0, entryMasses[i], room);
        room -= entryMasses[i];
      }
      earnings = sum;
    }

    /// For the part of the region that is within `spread` of a point.
    Reach narrowed(double x, double y, double z, double spread) {
      if (isDecided) {
        return this;
      }
      var kept = new int[size];
      var keptMasses = new double[size];
      int count = 0;
      int lastSure = -1;
      double sureMass = 0;
      boolean decided = true;
      for (int i = 0; i < size && sureMass < 1; i++) {
        int entry = entries[i];
        if (entry >= 0) {
          double square = cells.squaredChord(entry, x, y, z);
          double far = chord + spread + cells.reach(entry);
          double close = far - 2 * spread;
          if (square > far * far) {
            continue;
          }
          entry = square < close * Math.abs(close) ? ~entry : entry;
        }
        sureMass += entry < 0 ? entryMasses[i] : 0;
        if (entry < 0 && lastSure >= 0 && priceOf(kept[lastSure]) == priceOf(entry)) {
          keptMasses[lastSure] += entryMasses[i];
        } else {
          lastSure = entry < 0 ? count : lastSure;
          decided &= entry < 0;
          kept[count] = entry;
          keptMasses[count++] = entryMasses[i];
        }
      }
      return new Reach(kept, keptMasses, count, decided);
    }
  }

  private final CellBalls cells;
  private final double[] prices;
  private final SiteCapacities capacities;
  private final BitSet full;
  private final BitSet lowered = new BitSet();
  private final double chord;
  private final double fixedEarnings;

  /// @param wanted of the greatest capacity's weight. Above 1 only among candidates
  /// @param full see [BoxProgramme#fullCandidates]
  CellPrices(
      CellBalls cells,
      double[] wanted,
      SiteCapacities capacities,
      BitSet full,
      Problem problem,
      double chord,
      ParallelLoop loop) {
    this.cells = cells;
    this.capacities = capacities;
    this.full = full;
    this.chord = chord;
    prices =
        Arrays.stream(wanted)
            .map(price -> price > 0 ? Math.rint(price * STEPS_PER_UNIT) / STEPS_PER_UNIT : 0)
            .toArray();
    if (problem.siting() instanceof Siting.Among among
        && Arrays.stream(prices).anyMatch(price -> price > 1)) {
      lowerFor(among.candidates(), loop);
    }
    fixedEarnings =
        loop
            .map(
                problem.fixed().size(),
                depot ->
                    earnings(CellBalls.vectorOf(problem.fixed(), depot), capacities.fixed()[depot]))
            .stream()
            .mapToDouble(earned -> earned)
            .sum();
  }

  /// For centres anywhere.
  Reach everywhere() {
    var all = new IntList();
    IntStream.range(0, prices.length).forEach(all::add);
    int[] entries = dearestFirst(all);
    return new Reach(
        entries,
        IntStream.of(entries).mapToDouble(cell -> mass(cells.weight(cell))).toArray(),
        entries.length,
        entries.length == 0);
  }

  double[] corners() {
    return cells.boxes().corners();
  }

  double earningsAt(int candidate, double[] centre) {
    return earnings(centre, capacities.candidates()[candidate]);
  }

  /// Whether a candidate's ball may hold more than 1.
  boolean isFull(int candidate) {
    return full.get(candidate) || openings(candidate) == 0;
  }

  /// Whether prices were lowered for a candidate that could be full instead.
  boolean wasTooDear(int candidate) {
    return lowered.get(candidate) && openings(candidate) < Integer.MAX_VALUE;
  }

  int openings(int candidate) {
    return capacities.openings()[candidate];
  }

  /// @param excess what the sites at full candidates hold beyond 1 each
  PricedDemand demand(double excess) {
    CellBoxes priced = cells.boxes().filter(cell -> prices[cell] > 0);
    return new PricedDemand(
        priced,
        IntStream.of(priced.parents()).mapToDouble(cell -> prices[cell]).toArray(),
        capacities.greatest(),
        fixedEarnings + excess);
  }

  private void lowerFor(Points candidates, ParallelLoop loop) {
    List<Double> earned =
        loop.map(candidates.size(), at -> earningsAt(at, CellBalls.vectorOf(candidates, at)));
    double[] before = prices.clone();
    for (int candidate = 0; candidate < candidates.size(); candidate++) {
      if (earned.get(candidate) > 1 && !isFull(candidate)) {
        lowered.set(candidate);
        for (int cell : touched(CellBalls.vectorOf(candidates, candidate)).toArray()) {
          prices[cell] =
              Math.min(
                  prices[cell],
                  Math.floor(before[cell] / earned.get(candidate) * STEPS_PER_UNIT)
                      / STEPS_PER_UNIT);
        }
      }
    }
  }

  private double earnings(double[] centre, long capacity) {
    return PricedDemand.dearest(
            dearestFirst(touched(centre)), cells.boxes().weights(), prices, capacity)
        / capacities.greatest();
  }

  private IntList touched(double[] centre) {
    var near = new IntList();
    cells.near(centre, chord, Double.POSITIVE_INFINITY, near);
    return near;
  }

  private int[] dearestFirst(IntList some) {
    return PricedDemand.dearestFirst(IntStream.of(some.toArray()), prices);
  }

  private double priceOf(int entry) {
    return prices[entry < 0 ? ~entry : entry];
  }

  private double mass(long weight) {
    return (double) weight / capacities.greatest();
  }
}
