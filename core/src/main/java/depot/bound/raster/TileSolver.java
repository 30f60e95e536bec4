package depot.bound.raster;

import depot.bound.raster.Tile.Balls;
import depot.bound.raster.Tile.NearRows;
import depot.spatial.Vectors;
import java.util.Arrays;

/// Hildreth's row-action method on the balls of one tile at a time, with a dense copy of the trial
/// values of the rows that reach it.
///
/// The inner loops are written so that the JIT vectorises them: sums are of ints, an array that is
/// written shares its index with all others of its type, and a float becomes an int only by a cast.
final class TileSolver {
  private static final float UNITS_PER_WEIGHT = 0x1p26f;

  /// No kernel reaches 2. The proof does not use these rounded values.
  private static final float KERNEL_UNITS = 0x1p14f;

  /// The share of a ball's excess that one step removes.
  private static final float BALL_RELAXATION = 0.55f;

  /// A scan offers the heaviest ball in each of this many boxes along a side.
  private static final int SCAN_BOXES = 8;

  /// The sum and number of the excesses of the balls that scans have added.
  double overloadSum;

  int overloadCount;

  private final TiledLp lp;
  private final TileWorker worker;
  private final double[] seen = new double[2];
  private int[] dropValues = {};
  private int[] dropsBefore = {};
  private float[] dropWeights = {};
  private float[] discValues = {};
  private float[] discsBefore = {};
  private int[] entries = {};

  TileSolver(TiledLp lp, TileWorker worker) {
    this.lp = lp;
    this.worker = worker;
  }

  /// Lists the rows that reach the tile, and takes its balls' cover from their trial values.
  void build(Tile tile) {
    listDrops(tile);
    listDiscs(tile);
    Round round = lp.round();
    float nearlyFull = 1 - round.tolerance() * (round.generating() ? 2 : 5);
    tile.balls.removeIdle(nearlyFull, round.generating() ? 2 : 4);
    if (tile.balls.count > 0) {
      gather(tile);
      for (int ball = 0; ball < tile.balls.count; ball++) {
        describe(tile, ball);
        if (tile.balls.covers[ball] > 0) {
          addCover(tile, ball, tile.balls.covers[ball]);
        }
      }
      scatter(tile);
    }
  }

  /// One step for each ball, but for those outside the cover that last held `ignoreBelow` or less.
  void sweep(Tile tile, float ignoreBelow) {
    if (tile.balls.count > 0) {
      gather(tile);
      projectAll(tile, ignoreBelow);
      scatter(tile);
    }
  }

  /// A sweep that also scans a random sub-lattice of the raster, and adds the heaviest balls on it.
  void sweepAndAddBalls(Tile tile) {
    gather(tile);
    projectAll(tile, -1);
    float total = 0;
    for (int drop = 0; drop < tile.nearDrops.count; drop++) {
      dropWeights[drop] = Math.max(0, dropValues[drop]) / UNITS_PER_WEIGHT;
      total += dropWeights[drop];
    }
    for (int disc = 0; disc < tile.nearDiscs.count; disc++) {
      total += discValues[disc] > 0 ? discValues[disc] : 0;
    }
    if (total > 1) {
      addBalls(tile, lp.round());
    }
    scatter(tile);
  }

  private void addBalls(Tile tile, Round round) {
    Raster raster = worker.raster;
    int coarseness = round.effort().proofLines() / round.lines();
    raster.sumDiscs(tile, discValues, round.nodes());
    raster.scan(
        tile.nearDrops,
        dropWeights,
        round.lines(),
        (worker.random.nextInt(coarseness) + 0.5f) / coarseness,
        (worker.random.nextInt(coarseness) + 0.5f) / coarseness,
        SCAN_BOXES);
    int found = Math.min(round.newBalls(), raster.rankBoxes(1 + round.tolerance()));
    for (int rank = 0; rank < found; rank++) {
      int ball = tile.balls.add(raster.peakX(rank), raster.peakY(rank), 0);
      describe(tile, ball);
      project(tile, ball);
      overloadSum += raster.peakWeight(rank) - 1;
      overloadCount++;
    }
  }

  /// The centres within a chord c of a drop at p are a circle of the chart. With a = c² stretch(p)
  /// and b = a · curvature, its middle is p/(1 − b), and its radius √(|p|² b + a (1 − b))/(1 − b).
  private void listDrops(Tile tile) {
    RowArrays rows = lp.rows();
    Chart chart = tile.chart;
    double side = lp.side;
    double widening = lp.round().effort().widening();
    tile.nearDrops.count = 0;
    for (Tile source : tile.dropSources) {
      for (int row = source.firstRow; row < source.firstDisc; row++) {
        if (projectIfNear(tile, rows, row)) {
          double chord = rows.reachChords[row] / side;
          double a = chord * chord * chart.stretch(seen[0], seen[1]);
          double b = a * chart.curvature;
          double shift = 1 / (1 - b);
          double squaredNorm = seen[0] * seen[0] + seen[1] * seen[1];
          double radius = Math.sqrt(squaredNorm * b + a * (1 - b)) * shift + widening;
          if (Tile.meets(seen[0] * shift, seen[1] * shift, radius)) {
            tile.nearDrops.add(row, seen[0] * shift, seen[1] * shift, radius * radius, rows);
          }
        }
      }
    }
    worker.operations += 30L * tile.nearDrops.count;
  }

  private void listDiscs(Tile tile) {
    RowArrays rows = lp.rows();
    Chart chart = tile.chart;
    tile.nearDiscs.count = 0;
    for (Tile source : tile.discSources) {
      for (int row = source.firstDisc; row < source.endRow; row++) {
        if (projectIfNear(tile, rows, row)) {
          double chord = rows.reachChords[row] / lp.side;
          double squared = chord * chord * chart.stretch(seen[0], seen[1]);
          if (Tile.meets(seen[0], seen[1], Math.sqrt(squared * chart.stretch(0.5, 0.5)))) {
            tile.nearDiscs.add(row, seen[0], seen[1], KernelTables.ENTRIES / squared, rows);
          }
        }
      }
    }
    worker.operations += 30L * tile.nearDiscs.count + 5L * tile.discSources.size();
  }

  private boolean projectIfNear(Tile tile, RowArrays rows, int row) {
    double[] vectors = rows.vectors;
    double limit = rows.reachChords[row] + (TileSet.DIAGONAL_SIDES / 2 + 0.01) * lp.side;
    if (Vectors.squaredChord(vectors, 3 * row, tile.chart.origin, 0, 3) > limit * limit) {
      return false;
    }
    tile.chart.project(vectors[3 * row], vectors[3 * row + 1], vectors[3 * row + 2], seen);
    return true;
  }

  /// Computes a ball's coefficients and its gain.
  private void describe(Tile tile, int ball) {
    NearRows drops = tile.nearDrops;
    NearRows discs = tile.nearDiscs;
    int word = ball / Integer.SIZE;
    if (word == tile.holders.length) {
      tile.holders = Arrays.copyOf(tile.holders, word + 1);
      tile.holders[word] = new int[0];
    }
    if (tile.holders[word].length < drops.count) {
      tile.holders[word] = new int[drops.xs.length];
    }
    int start = ball * discs.count;
    if (tile.kernels.length < start + discs.count) {
      tile.kernels = Arrays.copyOf(tile.kernels, (tile.balls.count + 16) * discs.count * 9 / 8);
    }
    float x = tile.balls.xs[ball];
    float y = tile.balls.ys[ball];
    markHeld(drops, tile.holders[word], Integer.MIN_VALUE >>> ball, x, y);
    float norm = stepsOfHeld(drops, tile.holders[word], ball);
    findEntries(discs, entries, x, y, (float) (1 / tile.chart.stretch(x, y)));
    float[] upper = lp.kernels.upper;
    for (int disc = 0; disc < discs.count; disc++) {
      float kernel = upper[entries[disc]];
      tile.kernels[start + disc] = (short) (kernel * KERNEL_UNITS + 0.5f);
      norm += kernel * kernel * discs.steps[disc];
    }
    tile.balls.gains[ball] = BALL_RELAXATION / (norm + 1e-9f);
    worker.operations += 60 + discs.count + drops.count / 3;
  }

  private static void markHeld(NearRows drops, int[] holders, int bit, float x, float y) {
    float[] xs = drops.xs;
    float[] ys = drops.ys;
    float[] squaredRadii = drops.scales;
    for (int drop = 0, count = drops.count; drop < count; drop++) {
      float dx = xs[drop] - x;
      float dy = ys[drop] - y;
      int inside = (int) ((dx * dx + dy * dy - squaredRadii[drop]) * 0x1p24f) >> 31;
      holders[drop] = (holders[drop] & ~bit) | (inside & bit);
    }
  }

  /// All ones if a ball's bit is set in a word of [Tile#holders], and otherwise zero. Java shifts
  /// an int by the low five bits of the distance.
  private static int holds(int holders, int ball) {
    return (holders << ball) >> 31;
  }

  private static float stepsOfHeld(NearRows drops, int[] holders, int ball) {
    float[] steps = drops.steps;
    int sum = 0;
    for (int drop = 0, count = drops.count; drop < count; drop++) {
      sum += (int) (steps[drop] * 0x1p22f) & holds(holders[drop], ball);
    }
    return sum * 0x1p-22f;
  }

  private static void findEntries(NearRows discs, int[] into, float x, float y, float shrink) {
    for (int disc = 0, count = discs.count; disc < count; disc++) {
      into[disc] = discs.entry(disc, x, y, shrink);
    }
  }

  private void projectAll(Tile tile, float ignoreBelow) {
    Balls balls = tile.balls;
    int count = balls.count;
    int ball = worker.random.nextInt(Math.max(1, count));
    int stride = worker.random.nextBoolean() ? 1 : count - 1;
    for (int step = 0; step < count; step++) {
      if (balls.covers[ball] > 0 || balls.weights[ball] > ignoreBelow) {
        project(tile, ball);
      }
      ball += ball + stride < count ? stride : stride - count;
    }
  }

  /// Changes one ball's share of the cover, so that its weight moves towards 1.
  private void project(Tile tile, int ball) {
    Balls balls = tile.balls;
    int discs = tile.nearDiscs.count;
    float weight =
        weightOfDrops(dropValues, tile.holders[ball / Integer.SIZE], tile.nearDrops.count, ball)
            + weightOfDiscs(discValues, tile.kernels, ball * discs, discs);
    balls.weights[ball] = weight;
    float change = Math.max((weight - 1) * balls.gains[ball], -balls.covers[ball]);
    if (change != 0) {
      balls.covers[ball] += change;
      addCover(tile, ball, change);
    }
    worker.operations += 60 + (tile.nearDiscs.count + tile.nearDrops.count) / 5;
  }

  private static float weightOfDrops(int[] values, int[] holders, int count, int ball) {
    int sum = 0;
    for (int drop = 0; drop < count; drop++) {
      sum += Math.max(values[drop], 0) & holds(holders[drop], ball);
    }
    return sum / UNITS_PER_WEIGHT;
  }

  private static float weightOfDiscs(float[] values, short[] kernels, int start, int count) {
    int sum = 0;
    for (int disc = 0; disc < count; disc++) {
      float twicePositivePart = values[disc] + Math.abs(values[disc]);
      sum +=
          (int)
              (twicePositivePart
                  * (0.5f * UNITS_PER_WEIGHT / KERNEL_UNITS)
                  * kernels[start + disc]);
    }
    return sum / UNITS_PER_WEIGHT;
  }

  private void addCover(Tile tile, int ball, float cover) {
    int[] holders = tile.holders[ball / Integer.SIZE];
    lowerDrops(tile.nearDrops, dropValues, holders, ball, cover * UNITS_PER_WEIGHT);
    int start = ball * tile.nearDiscs.count;
    lowerDiscs(tile.nearDiscs, discValues, tile.kernels, start, cover / KERNEL_UNITS);
  }

  private static void lowerDrops(
      NearRows drops, int[] values, int[] holders, int ball, float units) {
    float[] steps = drops.steps;
    for (int drop = 0, count = drops.count; drop < count; drop++) {
      values[drop] -= (int) (steps[drop] * units) & holds(holders[drop], ball);
    }
  }

  private static void lowerDiscs(
      NearRows discs, float[] values, short[] kernels, int start, float cover) {
    float[] steps = discs.steps;
    for (int disc = 0, count = discs.count; disc < count; disc++) {
      values[disc] -= cover * steps[disc] * kernels[start + disc];
    }
  }

  private void gather(Tile tile) {
    float[] trials = lp.rows().trials;
    NearRows drops = tile.nearDrops;
    NearRows discs = tile.nearDiscs;
    if (dropValues.length < drops.count || discValues.length < discs.count) {
      int capacity = 2 * Math.max(dropValues.length, Math.max(drops.count, discs.count));
      dropValues = new int[capacity];
      dropsBefore = new int[capacity];
      dropWeights = new float[capacity];
      discValues = new float[capacity];
      discsBefore = new float[capacity];
      entries = new int[capacity];
    }
    for (int drop = 0; drop < drops.count; drop++) {
      dropValues[drop] = (int) (trials[drops.rows[drop]] * UNITS_PER_WEIGHT);
    }
    for (int disc = 0; disc < discs.count; disc++) {
      discValues[disc] = trials[discs.rows[disc]];
    }
    System.arraycopy(dropValues, 0, dropsBefore, 0, drops.count);
    System.arraycopy(discValues, 0, discsBefore, 0, discs.count);
    worker.operations += 2L * (drops.count + discs.count);
  }

  private void scatter(Tile tile) {
    float[] trials = lp.rows().trials;
    NearRows drops = tile.nearDrops;
    NearRows discs = tile.nearDiscs;
    for (int drop = 0; drop < drops.count; drop++) {
      trials[drops.rows[drop]] += (dropValues[drop] - dropsBefore[drop]) * (1 / UNITS_PER_WEIGHT);
    }
    for (int disc = 0; disc < discs.count; disc++) {
      trials[discs.rows[disc]] += discValues[disc] - discsBefore[disc];
    }
  }
}
