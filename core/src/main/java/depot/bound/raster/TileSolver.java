package depot.bound.raster;

import static depot.bound.raster.TileLoops.UNITS_PER_WEIGHT;

import depot.bound.raster.Tile.Balls;
import depot.bound.raster.Tile.NearRows;
import depot.search.VectorSwitch;
import depot.spatial.Vectors;
import java.util.Arrays;

/// Hildreth's row-action method on the balls of one tile at a time, with a dense copy of the trial
/// values of the rows that reach it.
final class TileSolver {
  /// The share of a ball's excess that one step removes.
  private static final float BALL_RELAXATION = 0.55f;

  /// A scan offers the heaviest ball in each of this many boxes along a side.
  private static final int SCAN_BOXES = 8;

  /// A ball is removed after this many rounds outside the cover, unless it is nearly full.
  private static final int IDLE_ROUNDS_IN_GENERATION = 2;

  private static final int IDLE_ROUNDS_IN_CONVERGENCE = 2;

  /// The sum and number of the excesses of the balls that scans have added.
  double overloadSum;

  int overloadCount;

  private final RasterLp lp;
  private final TileWorker worker;
  private final double[] seen = new double[2];
  private int[] dropValues = {};
  private int[] dropsBefore = {};
  private float[] dropWeights = {};
  private float[] discValues = {};
  private float[] discsBefore = {};
  private int[] entries = {};
  private float[] kernels = {};

  TileSolver(RasterLp lp, TileWorker worker) {
    this.lp = lp;
    this.worker = worker;
  }

  /// Lists the rows that reach the tile, and takes its balls' cover from their trial values.
  void build(Tile tile) {
    listDrops(tile);
    listDiscs(tile);
    tile.nearDrops.finish();
    tile.nearDiscs.finish();
    Round round = lp.round();
    float nearlyFull = 1 - round.tolerance() * (round.generating() ? 2 : 5);
    tile.balls.removeIdle(
        nearlyFull, round.generating() ? IDLE_ROUNDS_IN_GENERATION : IDLE_ROUNDS_IN_CONVERGENCE);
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
    if (tile.kernels.length < tile.firstKernel(ball + 2)) {
      tile.kernels = Arrays.copyOf(tile.kernels, tile.firstKernel(tile.balls.count + 18) * 9 / 8);
    }
    float x = tile.balls.xs[ball];
    float y = tile.balls.ys[ball];
    float shrink = (float) (1 / tile.chart.stretch(x, y));
    discs.findKernels(lp.kernels.upper, x, y, shrink, entries, kernels);
    TileLoops loops = TileLoops.FASTEST.get();
    int norm =
        loops.markHeld(drops, tile.holders[word], ball, x, y)
            + loops.packKernels(tile, ball, kernels);
    tile.balls.gains[ball] = BALL_RELAXATION * TileLoops.UNITS_PER_STEP / (norm + 1);
    worker.operations += 60 + discs.count + drops.count / 3;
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
    float weight =
        TileLoops.FASTEST.get().weigh(tile, ball, dropValues, discValues) / UNITS_PER_WEIGHT;
    balls.weights[ball] = weight;
    float change = Math.max((weight - 1) * balls.gains[ball], -balls.covers[ball]);
    if (change != 0) {
      balls.covers[ball] += change;
      addCover(tile, ball, change);
    }
    worker.operations += 60 + (tile.nearDiscs.count + tile.nearDrops.count) / 5;
  }

  private void addCover(Tile tile, int ball, float cover) {
    TileLoops.FASTEST.get().addCover(tile, ball, cover, dropValues, discValues);
  }

  private void gather(Tile tile) {
    float[] trials = lp.rows().trials;
    NearRows drops = tile.nearDrops;
    NearRows discs = tile.nearDiscs;
    if (dropValues.length < drops.count || discValues.length < discs.count) {
      int capacity = VectorSwitch.padded(2 * Math.max(drops.count, discs.count));
      dropValues = new int[capacity];
      dropsBefore = new int[capacity];
      dropWeights = new float[capacity];
      discValues = new float[capacity];
      discsBefore = new float[capacity];
      entries = new int[capacity];
      kernels = new float[capacity];
    }
    Arrays.fill(dropValues, drops.count, VectorSwitch.padded(drops.count), 0);
    Arrays.fill(discValues, discs.count, VectorSwitch.padded(discs.count), 0);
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
