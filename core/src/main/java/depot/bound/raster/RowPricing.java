package depot.bound.raster;

import depot.geometry.Points;
import depot.search.HoleMap;
import depot.spatial.Vec;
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

  /// Convergence removes the rows with less than this share of the weight that generation keeps.
  private static final double PRUNED_WEIGHT_SHARE = 0.5;

  /// The first weights of discs. That of a middle one is for each square bound of its tile.
  private static final double MIDDLE_DISC_WEIGHT = 0.3;

  private static final float CORNER_DISC_WEIGHT = 0.02f;

  private static final int SEED_TRIES = 40;
  private static final int EXTREME_TRIES = 64;
  private static final int NET_TRIES = 300;
  private static final int DISC_TRIES = 20;
  private static final int DISC_PROBES_PER_SIDE = 3;

  /// A prime, by which tries step through a tile's drops.
  private static final long TRY_STRIDE = 7919;

  private static final int OPERATIONS_PER_HOLE = 3_000;

  private final RasterLp lp;
  private final TileWorker worker;
  private final double[] vector = new double[3];
  private final double[] seen = new double[2];
  private final NearBalls balls = new NearBalls();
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

  /// Starts a tile with a disc at its middle and four balls. Near a rim it also gets a disc in each
  /// corner, and some drops.
  void seed(Tile tile) {
    double area = Vec.square(lp.side / lp.bound());
    seedDisc(tile, 0, 0, (float) (MIDDLE_DISC_WEIGHT * area));
    tile.deepInSolid =
        tile.rows.stream()
            .anyMatch(disc -> disc.size == KernelTables.SIZES - 1 && lp.worth(disc) == 1);
    if (tile.rows.isEmpty()) {
      seedOutermostDrops(tile);
    }
    if (!tile.deepInSolid) {
      for (int corner = 0; corner < 4; corner++) {
        seedDisc(
            tile,
            (corner % 2 == 0 ? -1 : 1) / 3.0,
            (corner < 2 ? -1 : 1) / 3.0,
            CORNER_DISC_WEIGHT);
      }
      seedDrops(tile, lp.tiles.extremes, tile.extremes, Math.min(16, tile.extremes.length));
    }
    for (int ball = 0; ball < 4; ball++) {
      tile.balls.add(ball % 2 == 0 ? -0.25f : 0.25f, ball < 2 ? -0.25f : 0.25f, 0.06f);
    }
  }

  /// Adds the largest disc that fits at a point, if any does.
  private void seedDisc(Tile tile, double x, double y, float weight) {
    for (int size = tile.largestDisc; size > Row.DROP; size--) {
      Row disc = discAt(tile, x, y, size);
      if (findHole(disc, true)) {
        disc.weight = weight;
        tile.rows.add(disc);
        return;
      }
    }
  }

  /// Of some drops of a tile, adds the outermost in each of eight directions.
  private void seedOutermostDrops(Tile tile) {
    var outermost = new int[9];
    var farthest = new double[outermost.length];
    Arrays.fill(farthest, Double.NEGATIVE_INFINITY);
    for (int n = 0; n < tile.net.length; n += 1 + tile.net.length / SEED_TRIES) {
      see(tile, lp.tiles.net, tile.net[n]);
      for (int way = 0; way < outermost.length; way++) {
        double along = (way % 3 - 1) * seen[0] + (Math.floorDiv(way, 3) - 1) * seen[1];
        if (along > farthest[way]) {
          farthest[way] = along;
          outermost[way] = tile.net[n];
        }
      }
    }
    int[] distinct = Arrays.stream(outermost).distinct().toArray();
    seedDrops(tile, lp.tiles.net, distinct, Math.min(distinct.length, tile.net.length));
  }

  /// Writes where a drop lies in a tile's chart.
  private void see(Tile tile, Points drops, int drop) {
    lp.space.embed(drops.coordinates(), drops.offset(drop), vector, 0);
    tile.chart.project(vector[0], vector[1], vector[2], seen);
  }

  private void seedDrops(Tile tile, Points drops, int[] indices, int count) {
    for (int n = 0; n < count; n++) {
      double[] drop = drops.at(indices[(int) ((long) n * indices.length / count)]);
      var row = new Row(lp.space, drop, Row.DROP);
      row.weight = 0.25f / count;
      tile.rows.add(row);
    }
  }

  /// Removes the rows that the present bound does not allow, and while generating, replaces light
  /// rows with cheap ones.
  void renew(Tile tile) {
    tile.rows.removeIf(row -> !isSolid(row) || lp.worth(row) == 0);
    Round round = lp.round();
    if (!round.generating() && lp.rounds() > 1) {
      tile.rows.removeIf(row -> row.weight < PRUNED_WEIGHT_SHARE * round.effort().minDropWeight());
    }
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
    worker.operations += balls.gather(tile, others, reach, lp.tiles.side);
    if (entries.length < balls.xs.length) {
      entries = new int[balls.xs.length];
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
        see(tile, drops, drop);
        int square = squareOf(seen[0]) + squares * squareOf(seen[1]);
        float price = price((float) seen[0], (float) seen[1]);
        if (price < prices[square]) {
          var row = new Row(lp.space, drops.at(drop), Row.DROP);
          if (lp.worth(row) > 0) {
            prices[square] = price;
            rows[square] = row;
          }
        }
        worker.operations += 80 + balls.count / 4;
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
      return TileLoops.FASTEST.get().softCover(balls, x, y, slope, offset)
          / TileLoops.UNITS_PER_PRICE;
    }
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
    TileLoops.FASTEST
        .get()
        .findEntries(
            balls.xs, balls.ys, balls.shrinks, balls.count, (float) x, (float) y, scale, entries);
    float[] upper = lp.kernels.upper;
    int table = KernelTables.offset(size);
    float price = 0;
    for (int ball = 0, count = balls.count; ball < count; ball++) {
      price += balls.covers[ball] * upper[table + entries[ball]];
    }
    worker.operations += 50 + balls.count;
    return price;
  }
}
