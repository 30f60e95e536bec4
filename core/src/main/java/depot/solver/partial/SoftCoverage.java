package depot.solver.partial;

import depot.search.IntList;
import depot.search.cells.CellBalls;
import depot.search.schedule.ParallelLoop;
import java.util.Arrays;

/// What share of each counted cell some sites leave uncovered, and what that costs.
///
/// A cell on a site's rim is covered in proportion, and the shares that several sites miss
/// multiply. A cell's cost starts capped, so that sites can move through cities. It grows towards
/// the cell's weight while the cell stays uncovered.
///
/// Threads update the shares without locks. A lost update only misleads the search until the next
/// [#reset].
final class SoftCoverage {
  /// Above 0, so that a site's part can be divided out again.
  private static final double MIN_MISS = 1e-12;

  /// A little under a square's half side, over its half diagonal.
  private static final double RIM_PER_REACH = 0.6;

  /// A wide cell of strays counts as if they were near its middle.
  private static final double MAX_REACH_RADII = 0.3;

  private static final double COST_GROWTH_PER_ROUND = 0.3;
  private static final int CELLS_PER_TASK = 2_048;

  final CellBalls cells;
  private final double[] toFixed;
  private final double maxCost;
  private final double[] costs;
  private final double[] missed;
  private final double[] slopes;
  private double radius;
  private double blur;

  /// @param maxCost what a cell costs that is too heavy to be left out
  SoftCoverage(CellBalls cells, double[] toFixed, double maxCost) {
    this.cells = cells;
    this.toFixed = toFixed;
    this.maxCost = maxCost;
    costs = new double[cells.size()];
    missed = new double[cells.size()];
    slopes = new double[cells.size()];
  }

  /// The same for the parts of these cells, which share their costs.
  SoftCoverage refinedTo(CellBalls parts, double[] partsToFixed) {
    var finer = new SoftCoverage(parts, partsToFixed, maxCost);
    int[] parents = parts.boxes().parents();
    Arrays.setAll(
        finer.costs,
        part -> costs[parents[part]] * parts.weight(part) / cells.weight(parents[part]));
    return finer;
  }

  /// Adjusts the costs, and computes the shares anew.
  ///
  /// @param blur widens every rim, as a share of the radius
  /// @param minCost no cell costs less, unless it weighs less
  /// @param fade the share of its cost that a cell loses
  void reset(
      double[][] sites,
      double radius,
      double blur,
      double minCost,
      double fade,
      ParallelLoop loop) {
    this.radius = radius;
    this.blur = blur * radius;
    loop.forEach(
        Math.ceilDiv(cells.size(), CELLS_PER_TASK),
        task -> resetCells(task * CELLS_PER_TASK, minCost, fade));
    loop.forEach(sites.length, IntList::new, (near, site) -> add(sites[site], near));
  }

  private void resetCells(int from, double minCost, double fade) {
    for (int cell = from; cell < Math.min(cells.size(), from + CELLS_PER_TASK); cell++) {
      double grown = costs[cell] * (1 + COST_GROWTH_PER_ROUND * Math.min(1, missed[cell]) - fade);
      costs[cell] =
          Math.min(Math.max(grown, minCost), Math.min((double) cells.weight(cell), maxCost));
      slopes[cell] =
          0.5 / (RIM_PER_REACH * Math.min(cells.reach(cell), MAX_REACH_RADII * radius) + blur);
      missed[cell] = miss(cell, toFixed[cell]);
    }
  }

  double radius() {
    return radius;
  }

  /// How fast a cell's missed share rises with its distance from a site, on that site's rim.
  double slope(int cell) {
    return slopes[cell];
  }

  /// The share of a cell that a site at this chord from its middle misses.
  double miss(int cell, double chord) {
    return share(0.5 + (chord - radius) * slopes[cell]);
  }

  static double share(double unbounded) {
    return unbounded < MIN_MISS ? MIN_MISS : unbounded > 1 ? 1 : unbounded;
  }

  /// The cost of a cell's uncovered share.
  double loss(int cell) {
    return costs[cell] * (missed[cell] < 1 ? missed[cell] : 1);
  }

  /// The same without a site at this chord.
  double lossWithout(int cell, double chord) {
    double share = missed[cell] / miss(cell, chord);
    return costs[cell] * (share < 1 ? share : 1);
  }

  /// Lists the cells that a site may touch after moving by up to a step.
  void near(double[] site, double step, IntList near) {
    cells.near(site, radius + blur + step, MAX_REACH_RADII * radius, near);
  }

  void move(int cell, double chordBefore, double chordAfter) {
    double before = miss(cell, chordBefore);
    double after = miss(cell, chordAfter);
    if (before != after) {
      missed[cell] *= after / before;
    }
  }

  void add(double[] site, IntList near) {
    near(site, 0, near);
    for (int i = 0; i < near.size(); i++) {
      missed[near.get(i)] *= miss(near.get(i), cells.chord(near.get(i), site));
    }
  }

  void remove(double[] site, IntList near) {
    near(site, 0, near);
    for (int i = 0; i < near.size(); i++) {
      move(near.get(i), cells.chord(near.get(i), site), Double.POSITIVE_INFINITY);
    }
  }

  /// How much a new site would save.
  double gain(double[] site, IntList near) {
    near(site, 0, near);
    double gain = 0;
    for (int i = 0; i < near.size(); i++) {
      gain += loss(near.get(i)) * (1 - miss(near.get(i), cells.chord(near.get(i), site)));
    }
    return gain;
  }
}
