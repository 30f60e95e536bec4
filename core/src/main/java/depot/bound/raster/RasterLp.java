package depot.bound.raster;

import depot.geometry.Points;
import depot.geometry.Space;
import depot.plan.Certificate;
import depot.plan.SolidDiscs;
import depot.search.HoleMap;
import depot.search.Problem;
import depot.search.schedule.ParallelLoop;
import depot.search.schedule.RasterLpSchedule;
import depot.search.schedule.SharedJob;
import depot.search.schedule.WorkerGroup;
import depot.spatial.KdTree;
import depot.spatial.Slack;
import depot.spatial.Vectors;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/// The linear programme that maximises the weight of drops and solid discs, while no ball holds
/// more than 1. Its dual is a fractional cover by balls. Rows and balls are both generated.
///
/// It is solved by the proximal point method, with one sweep of the [TileSolver] for each step. The
/// solver is heuristic. A bound rests on the [TileProof] and the [HoleMap] alone.
public final class RasterLp extends TiledLp {
  /// On the sphere, the error of a vector is a billionth of this.
  private static final double MIN_BOUND_METRES = 20;

  /// A disc may span only so much of the sphere.
  private static final double MAX_BOUND_METRES = 700_000;

  /// On the plane, squares of lengths stay far from the limits of doubles.
  private static final double MIN_PLANE_BOUND = 1e-50;

  private static final double MAX_PLANE_BOUND = 1e15;

  /// A smaller ball holds fewer rows, so weights follow a change of the bound to about this power.
  private static final double WEIGHT_SCALING_EXPONENT = 1.7;

  private static final int FIRST_SWEEPS = 4;
  private static final int SWEEPS_BEFORE_SCAN = 2;

  /// Balls that are neither full nor in the cover are visited in one sweep of this many.
  private static final int IDLE_BALL_PERIOD = 3;

  /// A row's step is the round's, times its weight plus one of these.
  private static final float DROP_STEP_FLOOR = 0.004f;

  private static final float NEW_DROP_STEP_FLOOR = 0.015f;
  private static final float DISC_STEP_FLOOR = 0.05f;
  private static final float DISC_STEP_FACTOR = 2;

  /// A proof removes up to this much more of the weight at the borders between shards.
  private static final double BORDER_LOSS_SHARE = 0.0007;

  private static final double CERTIFICATE_UNITS_PER_WEIGHT = 0x1p24;

  final TileSet tiles;
  HoleMap holes;
  int maxShards;

  private final ParallelLoop loop;
  private final WorkerGroup group;
  private final int k;
  private final Vectors depots;
  private final KdTree depotTree;
  private final double minBound;
  private final double maxBound;
  private final List<RowPricing> pricings = new ArrayList<>();
  private int rounds;
  private boolean wasSharded;

  /// The rows of [#startFrom], until the first candidates give them their tiles.
  private List<Row> inherited = List.of();

  /// @param work that of the whole search: see [Round.Effort#of]
  public RasterLp(
      Problem problem, double firstBound, HoleMap holes, double work, ParallelLoop loop) {
    this(problem, LpScale.of(problem.space(), firstBound, work), holes, loop);
    bound = firstBound;
  }

  private RasterLp(Problem problem, LpScale scale, HoleMap holes, ParallelLoop loop) {
    super(scale, scale.newTables());
    this.holes = holes;
    this.loop = loop;
    group = new WorkerGroup(loop, () -> new ShardTask(this));
    k = problem.k();
    maxShards = RasterLpSchedule.maxShards(k);
    depots = Vectors.of(problem.fixed());
    depotTree = new KdTree(depots);
    minBound = scale.minBound();
    maxBound = scale.maxBound();
    tiles = new TileSet(space, side, MARGIN * maxBound, loop);
    for (int thread = 0; thread < loop.threads(); thread++) {
      var worker = new TileWorker(this, loop.random().split());
      workers.add(worker);
      pricings.add(new RowPricing(this, worker));
    }
  }

  @Override
  void forEachTile(BiConsumer<TileWorker, Tile> task) {
    tiles.forEach(workers, task);
  }

  private RowPricing pricing(TileWorker worker) {
    return pricings.get(workers.indexOf(worker));
  }

  /// Whether a programme can start at this bound.
  public static boolean serves(Space space, double bound) {
    return space == Space.GEO
        ? bound >= MIN_BOUND_METRES && bound <= MAX_BOUND_METRES
        : space == Space.EUCLIDEAN_2 && bound >= MIN_PLANE_BOUND && bound <= MAX_PLANE_BOUND;
  }

  /// The objective: the weight that new sites must take.
  public double totalWeight() {
    return rows.totalWorth();
  }

  public double bound() {
    return bound;
  }

  /// Whether the bound is at an end of the range that this programme serves.
  public boolean isAtLimit() {
    return bound == minBound || bound == maxBound;
  }

  /// How many have been run.
  public int rounds() {
    return rounds;
  }

  /// Changes to another map of the same cut. The next round measures every disc on it.
  public void setHoles(HoleMap better) {
    if (!better.equals(holes)) {
      holes = better;
      tiles.all().forEach(tile -> tile.rows.forEach(row -> row.checkedRadius = 0));
    }
  }

  /// Takes a certificate's rows and weights as the first ones. Call it before [#setCandidates]. The
  /// holes of its discs are measured again, so only its drops are taken on trust.
  public void startFrom(Certificate earlier) {
    var found = new ArrayList<Row>();
    for (int drop = 0; drop < earlier.rows().size(); drop++) {
      found.add(new Row(space, earlier.rows().at(drop), Row.DROP));
      found.getLast().weight = (float) earlier.weights()[drop];
    }
    SolidDiscs discs = earlier.discs();
    for (int disc = 0; disc < discs.count(); disc++) {
      for (int size = 0; size < KernelTables.SIZES; size++) {
        if (KernelTables.radius(size) == discs.sizes()[disc]) {
          found.add(new Row(space, discs.centres().at(disc), size));
          found.getLast().weight = (float) discs.weights()[disc];
        }
      }
    }
    // On the scale where a ball may hold 1, new sites must take about k.
    double total = found.stream().mapToDouble(row -> row.weight * worth(row)).sum();
    found.forEach(row -> row.weight *= (float) (k / total));
    inherited = total > 0 ? found : List.of();
  }

  /// Sets the drops that may become rows, and starts the tiles that had none.
  public void setCandidates(Points net, Points extremes) {
    if (net.size() != tiles.net.size()) {
      tiles.setNet(net);
    }
    tiles.setExtremes(extremes);
    forEachUnseeded((worker, tile) -> pricing(worker).probeDiscs(tile));
    var rowsByTile = new LinkedHashMap<Tile, List<Row>>();
    for (Row row : inherited) {
      tiles
          .occupiedAt(row.coordinates)
          .ifPresent(tile -> {
            rowsByTile.computeIfAbsent(tile, _ -> new ArrayList<>()).add(row);
            tile.largestDisc = Math.max(tile.largestDisc, row.size);
          });
    }
    tiles.allowDiscs(
        tiles.all().stream().filter(tile -> !tile.seeded && tile.largestDisc > Row.DROP).toList(),
        tile -> kernels.maxReach(tile.largestDisc));
    forEachUnseeded((worker, tile) -> {
      pricing(worker).seed(tile);
      tile.seeded = true;
    });
    if (!inherited.isEmpty()) {
      // Beside a certificate's rows, the seeds' weights would overload every ball.
      tiles.all().forEach(tile -> tile.rows.forEach(seed -> seed.weight = 0));
      rowsByTile.forEach((tile, own) -> tile.rows.addAll(own));
      inherited = List.of();
    }
  }

  private void forEachUnseeded(BiConsumer<TileWorker, Tile> task) {
    tiles.forEach(
        workers,
        (worker, tile) -> {
          if (!tile.seeded && !tile.dropTargets.isEmpty()) {
            task.accept(worker, tile);
          }
        });
  }

  /// Renews the rows, adds balls, and takes some proximal steps, at the bound nearest to `wanted`
  /// that this programme serves.
  public void run(Round next, double wanted) {
    boolean first = rounds++ == 0;
    // Pricing needs a cover, which the first round does not have yet.
    round = first ? Round.converging(next.effort(), 0) : next;
    double before = bound;
    bound = Math.clamp(wanted, minBound, maxBound);
    float factor = (float) StrictMath.pow(before / bound, WEIGHT_SCALING_EXPONENT);
    for (int row = 0; row < rows.rows.length; row++) {
      rows.rows[row].weight = Math.max(0, factor * rows.anchors[row]);
    }
    tiles.forEach(workers, (worker, tile) -> pricing(worker).renew(tile));
    round = next;
    numberRows();
    List<Sweep> sweeps = sweeps(first);
    sharded().ifPresentOrElse(shards -> shards.solve(sweeps), () -> solve(sweeps));
  }

  private Optional<ShardedRound> sharded() {
    Optional<SharedJob> job = group.begin(maxShards);
    wasSharded = job.isPresent();
    return job.map(parts -> new ShardedRound(this, tiles.all(), parts, loop));
  }

  private void solve(List<Sweep> sweeps) {
    build();
    for (Sweep sweep : sweeps) {
      sweep(sweep);
      rows.moveAnchors();
    }
  }

  private List<Sweep> sweeps(boolean first) {
    var sweeps = new ArrayList<>(plainSweeps(first ? FIRST_SWEEPS : SWEEPS_BEFORE_SCAN));
    sweeps.add(Sweep.SCAN);
    sweeps.addAll(plainSweeps(round.effort().sweepsAfterScan()));
    return sweeps;
  }

  private static List<Sweep> plainSweeps(int count) {
    return IntStream.range(0, count)
        .mapToObj(sweep -> sweep % IDLE_BALL_PERIOD == 0 ? Sweep.ALL_BALLS : Sweep.ACTIVE_BALLS)
        .toList();
  }

  /// By how much the balls that the last round added were too heavy, on average.
  public double meanOverload() {
    return overloadSum / (1 + overloadCount);
  }

  /// See [Round#expectedLoss].
  public double expectedLoss(Round next) {
    return next.expectedLoss(meanOverload()) + (wasSharded ? BORDER_LOSS_SHARE : 0);
  }

  /// Makes the weights of the last round feasible. Returns their certificate, if they still add up
  /// to more than k.
  public Optional<Certificate> prove() {
    sharded().ifPresentOrElse(ShardedRound::makeFeasible, this::makeFeasible);
    var units = new long[rows.anchors.length];
    double total = 0;
    for (int row = 0; row < units.length; row++) {
      units[row] = (long) (rows.anchors[row] * CERTIFICATE_UNITS_PER_WEIGHT);
      total += units[row] * rows.worths[row];
    }
    return total > k * CERTIFICATE_UNITS_PER_WEIGHT * TileProof.MAX_BALL_WEIGHT * MARGIN
        ? Optional.of(certificate(units))
        : Optional.empty();
  }

  private Certificate certificate(long[] units) {
    var drops = new Points.Builder(space);
    var weights = LongStream.builder();
    var discs = new ArrayList<Integer>();
    List<Tile> all = tiles.all();
    loop.forEach(all.size(), tile -> mergeRepeatedDrops(all.get(tile), units));
    for (Tile tile : all) {
      for (int row = tile.firstRow; row < tile.firstDisc; row++) {
        if (units[row] > 0) {
          drops.add(rows.rows[row].coordinates, 0);
          weights.add(units[row]);
        }
      }
      IntStream.range(tile.firstDisc, tile.endRow)
          .filter(row -> units[row] > 0)
          .forEach(discs::add);
    }
    var centres = new Points.Builder(space);
    discs.forEach(row -> centres.add(rows.rows[row].coordinates, 0));
    var solid =
        new SolidDiscs(
            centres.build(),
            discs.stream().mapToDouble(row -> KernelTables.radius(rows.rows[row].size)).toArray(),
            discs.stream().mapToDouble(row -> rows.rows[row].hole).toArray(),
            discs.stream().mapToLong(row -> units[row]).toArray());
    return new Certificate(
        drops.build(), weights.build().toArray(), bound, solid, Certificate.Centres.ANYWHERE);
  }

  /// A drop may have been seeded twice, and always in the same tile.
  private void mergeRepeatedDrops(Tile tile, long[] units) {
    var firstRows = new TreeMap<double[], Integer>(Arrays::compare);
    for (int row = tile.firstRow; row < tile.firstDisc; row++) {
      Integer first =
          units[row] > 0 ? firstRows.putIfAbsent(rows.rows[row].coordinates, row) : null;
      if (first != null) {
        units[first] += units[row];
        units[row] = 0;
      }
    }
  }

  /// The radius within which a disc claims that drops fill the area.
  double solidRadius(int size, double hole) {
    return KernelTables.radius(size) * KernelTables.scale(space, size, bound + hole);
  }

  /// The share of a row's weight that no fixed depot takes, rounded down.
  double worth(Row row) {
    if (depots.size() == 0) {
      return 1;
    }
    if (row.isDrop()) {
      double chord = dropChord();
      int nearest = depotTree.nearest(row.vector, 0);
      return depots.squaredChord(nearest, row.vector, 0) > chord * chord ? 1 : 0;
    }
    double scale = KernelTables.scale(space, row.size, bound + row.hole);
    double[] taken = {0};
    depotTree.within(
        row.vector,
        0,
        kernels.reachChord(row.size, scale),
        depot -> {
          double distance = space.toDistance(Math.sqrt(depots.squaredChord(depot, row.vector, 0)));
          taken[0] += KernelTables.at(row.size, distance / scale) + Slack.CHECKABLE;
        });
    return Math.max(0, 1 - taken[0]);
  }

  private void numberRows() {
    int count = 0;
    for (Tile tile : tiles.all()) {
      tile.firstRow = count;
      count += tile.rows.size();
      tile.endRow = count;
    }
    rows = new RowArrays(count);
    double dropChord = dropChord();
    tiles.forEach(
        workers,
        (worker, tile) -> {
          int nextDrop = tile.firstRow;
          int nextDisc = tile.endRow;
          for (Row row : tile.rows) {
            place(row, row.isDrop() ? nextDrop++ : --nextDisc, dropChord);
          }
          tile.firstDisc = nextDisc;
          worker.operations += 50L * tile.rows.size();
        });
  }

  @Override
  void place(Row row, int number, double dropChord) {
    super.place(row, number, dropChord);
    rows.worths[number] = worth(row);
    float dropFloor = row.age == 0 ? NEW_DROP_STEP_FLOOR : DROP_STEP_FLOOR;
    rows.steps[number] =
        round.step()
            * (row.isDrop()
                ? row.weight + dropFloor
                : DISC_STEP_FACTOR * (row.weight + DISC_STEP_FLOOR));
    rows.trials[number] = row.weight + rows.steps[number] * (float) rows.worths[number];
  }
}
