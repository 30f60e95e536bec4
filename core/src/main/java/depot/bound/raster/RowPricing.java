package depot.bound.raster;

import depot.bound.raster.Tile.Balls;
import depot.geometry.Points;
import depot.search.HoleMap;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// Adds and removes the rows of one tile at a time. A row's *price* is how far the fractional cover
/// covers it, and a row with a price below 1 would raise the objective.
final class RowPricing {
  /// A disc with a wider hole than this many bounds gains nothing over drops.
  static final double MAX_HOLE_BOUNDS = 0.075;

  private static final double USUAL_HOLE_BOUNDS = 0.025;
  private static final float MIN_DISC_WEIGHT = 0.002f;
  private static final float MAX_DISC_PRICE = 0.997f;
  private static final float MIN_BALL_COVER = 1e-4f;

  private static final int EXTREME_TRIES = 64;
  private static final int NET_TRIES = 200;
  private static final int DISC_TRIES = 20;
  private static final int DISC_PROBES_PER_SIDE = 3;

  /// A prime, by which tries step through a tile's drops.
  private static final long TRY_STRIDE = 7919;

  private static final int OPERATIONS_PER_HOLE = 3_000;

  private final RasterLp lp;
  private final TileWorker worker;
  private final double[] vector = new double[3];
  private final double[] seen = new double[2];

  /// The balls of the cover that are near the tile, in its chart.
  private int balls;

  private float[] xs = {};
  private float[] ys = {};
  private float[] shrinks = {};
  private float[] covers = {};
  private int[] entries = {};

  RowPricing(RasterLp lp, TileWorker worker) {
    this.lp = lp;
    this.worker = worker;
  }

  /// Finds the largest disc that fits at one of a few points of the tile.
  void probeDiscs(Tile tile) {
    if (findHole(discAt(tile, 0, 0, KernelTables.SIZES - 1), false)) {
      tile.largestDisc = KernelTables.SIZES - 1;
      return;
    }
    for (int probe = 0; probe < DISC_PROBES_PER_SIDE * DISC_PROBES_PER_SIDE; probe++) {
      double x = (probe % DISC_PROBES_PER_SIDE + 0.5) / DISC_PROBES_PER_SIDE - 0.5;
      double y = (Math.floorDiv(probe, DISC_PROBES_PER_SIDE) + 0.5) / DISC_PROBES_PER_SIDE - 0.5;
      while (tile.largestDisc < KernelTables.SIZES - 1
          && findHole(discAt(tile, x, y, tile.largestDisc + 1), false)) {
        tile.largestDisc++;
      }
    }
  }

  /// Starts a tile with the largest disc that fits at its middle, some drops and four balls.
  void seed(Tile tile) {
    for (int size = tile.largestDisc; size > Row.DROP && tile.rows.isEmpty(); size--) {
      Row disc = discAt(tile, 0, 0, size);
      if (findHole(disc, true)) {
        disc.weight = 0.2f;
        tile.rows.add(disc);
        tile.deepInSolid = size == KernelTables.SIZES - 1 && lp.worth(disc) == 1;
      }
    }
    if (tile.rows.isEmpty()) {
      seedDrops(tile, lp.tiles.net, tile.net, Math.min(4, tile.net.length));
    }
    if (!tile.deepInSolid) {
      seedDrops(tile, lp.tiles.extremes, tile.extremes, Math.min(16, tile.extremes.length));
    }
    for (int ball = 0; ball < 4; ball++) {
      tile.balls.add(ball % 2 == 0 ? -0.25f : 0.25f, ball < 2 ? -0.25f : 0.25f, 0.06f);
    }
  }

  private void seedDrops(Tile tile, Points drops, int[] indices, int count) {
    for (int n = 0; n < count; n++) {
      double[] drop = drops.at(indices[(int) ((long) n * indices.length / count)]);
      var row = new Row(lp.space, drop, Row.DROP);
      row.weight = 0.1f / count;
      tile.rows.add(row);
    }
  }

  /// Removes the rows that the present bound does not allow, and while generating, replaces light
  /// rows with cheap ones.
  void renew(Tile tile) {
    tile.rows.removeIf(row -> !isSolid(row) || lp.worth(row) == 0);
    Round round = lp.round();
    if (round.generating() && !tile.dropTargets.isEmpty()) {
      double minDropWeight = round.effort().minDropWeight();
      tile.rows.forEach(row -> row.age++);
      tile.rows.removeIf(
          row -> row.age > 1 && row.weight < (row.isDrop() ? minDropWeight : MIN_DISC_WEIGHT));
      if (!tile.deepInSolid) {
        addDrops(tile, round);
      }
      if (tile.largestDisc > Row.DROP
          && worker.random.nextDouble() < round.effort().pricingShare()) {
        addDisc(tile);
      }
    }
  }

  /// A disc grows with the bound, and may then have to be measured again.
  private boolean isSolid(Row row) {
    return row.isDrop()
        || lp.solidRadius(row.size, row.hole) <= row.checkedRadius
        || findHole(row, true);
  }

  /// Sets a disc's hole, if it is narrow enough. A disc grows with its hole, so this measures a
  /// little beyond it.
  private boolean findHole(Row disc, boolean proved) {
    HoleMap holes = lp.holes;
    double allowed = USUAL_HOLE_BOUNDS * lp.bound();
    while (true) {
      double radius = lp.solidRadius(disc.size, allowed);
      disc.hole =
          proved ? holes.bound(disc.coordinates, radius) : holes.estimate(disc.coordinates, radius);
      disc.checkedRadius = proved ? radius : 0;
      worker.operations += OPERATIONS_PER_HOLE * (proved ? 4L : 1L);
      if (disc.hole > MAX_HOLE_BOUNDS * lp.bound()) {
        return false;
      }
      if (disc.hole <= allowed) {
        return true;
      }
      allowed = 1.2 * disc.hole;
    }
  }

  private Row discAt(Tile tile, double x, double y, int size) {
    var coordinates = new double[2];
    tile.chart.locate(x, y, vector);
    lp.space.locate(vector, 0, coordinates, 0);
    return new Row(lp.space, coordinates, size);
  }

  /// @param reach in sides
  private void gatherBalls(Tile tile, List<Tile> others, double reach) {
    balls = 0;
    double radius = reach * tile.chart.stretch(reach + 1, 0);
    for (Tile other : others) {
      if (!tile.isWithin((reach + TileSet.DIAGONAL_SIDES) * lp.tiles.side, other)) {
        continue;
      }
      Balls theirs = other.balls;
      reserve(balls + theirs.count);
      // Over one tile, the map between two charts is very nearly a rotation and a translation.
      seeFrom(tile, other, 0.5);
      float rightX = (float) seen[0];
      float rightY = (float) seen[1];
      seeFrom(tile, other, -0.5);
      float cosine = rightX - (float) seen[0];
      float sine = rightY - (float) seen[1];
      float middleX = rightX - cosine / 2;
      float middleY = rightY - sine / 2;
      float shrink = (float) (1 / tile.chart.stretch(middleX, middleY));
      for (int ball = 0; ball < theirs.count; ball++) {
        float x = middleX + cosine * theirs.xs[ball] - sine * theirs.ys[ball];
        float y = middleY + sine * theirs.xs[ball] + cosine * theirs.ys[ball];
        xs[balls] = x;
        ys[balls] = y;
        shrinks[balls] = shrink;
        covers[balls] = theirs.covers[ball];
        balls += theirs.covers[ball] > MIN_BALL_COVER && Tile.meets(x, y, radius) ? 1 : 0;
      }
      worker.operations += 50 + 3L * theirs.count;
    }
  }

  /// Writes where a point on the other tile's first axis lies in this tile's chart.
  private void seeFrom(Tile tile, Tile other, double x) {
    other.chart.locate(x, 0, vector);
    tile.chart.project(vector[0], vector[1], vector[2], seen);
  }

  private void reserve(int count) {
    if (xs.length < count) {
      xs = Arrays.copyOf(xs, 2 * count);
      ys = Arrays.copyOf(ys, 2 * count);
      shrinks = Arrays.copyOf(shrinks, 2 * count);
      covers = Arrays.copyOf(covers, 2 * count);
      entries = new int[2 * count];
    }
  }

  /// Adds the cheapest drop tried in each small square. A tile whose drops weigh more gets more
  /// tries.
  private void addDrops(Tile tile, Round round) {
    double radius = lp.space.toChord(lp.bound()) / lp.tiles.side + round.effort().widening();
    double softness = radius * Round.between(0.02, 0.008, round.progress());
    gatherBalls(tile, tile.dropTargets, radius + softness);
    double held = 0;
    for (Row row : tile.rows) {
      held += row.isDrop() ? row.weight : 0;
    }
    double share = Math.min(2, 0.2 + 4 * held);
    var cheapest =
        new CheapestDrops(tile, radius, softness, Round.between(0.98, 0.99, round.progress()));
    cheapest.tryAmong(lp.tiles.extremes, tile.extremes, EXTREME_TRIES * share);
    cheapest.tryAmong(lp.tiles.net, tile.net, NET_TRIES * round.effort().pricingShare() * share);
    for (Row found : cheapest.rows) {
      if (found != null) {
        addDrop(tile, found);
      }
    }
  }

  private static void addDrop(Tile tile, Row drop) {
    for (Row row : tile.rows) {
      if (row.isDrop() && Arrays.equals(row.coordinates, drop.coordinates)) {
        row.age = 0;
        return;
      }
    }
    tile.rows.add(drop);
  }

  /// The cheapest drop so far in each small square of a tile.
  private final class CheapestDrops {
    private final int squares = lp.round().effort().dropSquares();
    private final @Nullable Row[] rows = new Row[squares * squares];
    private final float[] prices = new float[squares * squares];
    private final Tile tile;
    private final double radius;
    private final double softness;

    CheapestDrops(Tile tile, double radius, double softness, float maxPrice) {
      this.tile = tile;
      this.radius = radius;
      this.softness = softness;
      Arrays.fill(prices, maxPrice);
    }

    void tryAmong(Points drops, int[] indices, double tries) {
      int first = worker.random.nextInt(indices.length + 1);
      for (int n = 0; n < Math.min(indices.length, tries); n++) {
        int drop = indices[(int) ((first + n * TRY_STRIDE) % indices.length)];
        lp.space.embed(drops.coordinates(), drops.offset(drop), vector, 0);
        tile.chart.project(vector[0], vector[1], vector[2], seen);
        int square = squareOf(seen[0]) + squares * squareOf(seen[1]);
        float price = price((float) seen[0], (float) seen[1]);
        if (price < prices[square]) {
          var row = new Row(lp.space, drops.at(drop), Row.DROP);
          if (lp.worth(row) > 0) {
            prices[square] = price;
            rows[square] = row;
          }
        }
        worker.operations += 80 + balls / 4;
      }
    }

    private int squareOf(double at) {
      return Math.clamp((long) ((at + 0.5) * squares), 0, squares - 1);
    }

    /// Balls have soft edges here, or the cheapest drops would be those that have only just slipped
    /// out of them.
    private float price(float x, float y) {
      float slope = (float) (-1 / (2 * radius * softness * tile.chart.stretch(x, y)));
      float offset = (float) (0.7 + radius / (2 * softness));
      return softCover(x, y, slope, offset);
    }
  }

  /// The sum is of ints, so that the JIT vectorises it.
  private float softCover(float x, float y, float slope, float offset) {
    int sum = 0;
    for (int ball = 0, count = balls; ball < count; ball++) {
      float dx = xs[ball] - x;
      float dy = ys[ball] - y;
      int depth = (int) ((dx * dx + dy * dy) * shrinks[ball] * (256 * slope) + 256 * offset);
      sum += Math.min(Math.max(depth, 0), 256) * (int) (covers[ball] * 0x1p16f);
    }
    return sum * 0x1p-24f;
  }

  /// Tries discs of one size anywhere in the tile, and then near the best. Holes are looked up only
  /// for discs that could win.
  private void addDisc(Tile tile) {
    int size = worker.random.nextInt(tile.largestDisc + 1);
    gatherBalls(tile, tile.discTargets, lp.reachChord(size, 0) / lp.tiles.side);
    Row best = null;
    double bestX = 0;
    double bestY = 0;
    float cheapest = MAX_DISC_PRICE;
    double leastHole = Double.POSITIVE_INFINITY;
    for (int tried = 0; tried < DISC_TRIES; tried++) {
      boolean local = best != null && tried >= DISC_TRIES / 2;
      double x = local ? near(bestX) : worker.random.nextDouble() - 0.5;
      double y = local ? near(bestY) : worker.random.nextDouble() - 0.5;
      if (Double.isFinite(leastHole) && discPrice(tile, x, y, size, leastHole) > cheapest) {
        continue;
      }
      Row disc = discAt(tile, x, y, size);
      if (findHole(disc, false)) {
        leastHole = Math.min(leastHole, disc.hole);
        float price = discPrice(tile, x, y, size, disc.hole) + 1 - (float) lp.worth(disc);
        if (price < cheapest) {
          cheapest = price;
          best = disc;
          bestX = x;
          bestY = y;
        }
      }
    }
    if (best != null && findHole(best, true)) {
      tile.rows.add(best);
    }
  }

  private double near(double at) {
    return Math.clamp(at + (worker.random.nextDouble() - 0.5) / 4, -0.5, 0.5);
  }

  private float discPrice(Tile tile, double x, double y, int size, double hole) {
    double chord = lp.reachChord(size, hole) / lp.tiles.side;
    float scale = (float) (KernelTables.ENTRIES / (chord * chord * tile.chart.stretch(x, y)));
    KernelTables.findEntries(xs, ys, shrinks, balls, (float) x, (float) y, scale, entries);
    float[] upper = lp.kernels.upper;
    int table = KernelTables.offset(size);
    float price = 0;
    for (int ball = 0, count = balls; ball < count; ball++) {
      price += covers[ball] * upper[table + entries[ball]];
    }
    worker.operations += 50 + balls;
    return price;
  }
}
