package depot.roadsearch;

import static depot.roadsearch.TileSweep.ONE;

import depot.roadsearch.RoadSolution.Packing;
import depot.search.schedule.ParallelLoop;
import depot.search.schedule.Scheduler;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/// The search for a lower bound. It solves the packing programme at a trial radius, generating both
/// its rows and its columns, and steers that radius to where the packing weighs just over k.
///
/// A *coarse* round looks for rows only among the tips of the roads, and for columns only in the
/// core. An exact one sweeps every client and every allowed site, and so yields a certificate.
final class PackingSearch {
  private static final int ITERATIONS = 80;
  private static final int MAX_IDLE_ROUNDS = 2;
  private static final int MIN_ESTIMATING_ROUNDS = 6;
  private static final int MAX_ESTIMATING_ROUNDS = 100;
  private static final int ROUNDS_PER_PROOF = 6;
  private static final int MAX_PROOF_ATTEMPTS = 8;

  /// With fewer tips or nodes of the core for each site, a coarse round says too little.
  private static final int MIN_COARSE_TARGETS_PER_SITE = 16;

  private static final float MIN_VALUE = 1e-3f;

  /// Two points to a site's area would give 0.5. Less damps the steering.
  private static final double STEERING_EXPONENT = 0.4;

  /// A step is at most this many times the least, so that it shrinks where the weight jumps past k.
  private static final int MAX_STEP_RATIO = 100;

  /// Of the weight that a round's certificate loses, about this share is still lost after a proof.
  private static final double FINAL_SHARE_OF_LOSS = 0.15;

  private final RoadContext context;
  private final RoadProblem problem;
  private final ParallelLoop loop;
  private final int k;
  private final TripEnds rows;
  private final TripEnds columns;

  /// The columns that have had a value since [#takeUsedColumns].
  private TripEnds used;

  private final int[] tips;
  private final TargetTiles tipTiles;
  private final TargetTiles siteTiles;
  private final boolean coreSuffices;
  private double radius;
  private double total;

  /// By what share the packing should exceed k, to allow for what a certificate loses.
  private double margin = 0.02;

  /// The least change of the radius's logarithm, signed as the last. With few sites the packing's
  /// weight is constant over long stretches, so this grows until the direction turns.
  private double leastStep;

  /// @param tips clients at the far ends of roads, ascending
  /// @param seeds the first rows
  PackingSearch(RoadContext context, int[] tips, IntStream seeds, double firstRadius) {
    this.context = context;
    this.tips = tips;
    problem = context.problem();
    loop = context.loop();
    k = context.best().expectedSites();
    rows = problem.newRows();
    columns = problem.newColumns();
    used = problem.newColumns();
    int[] tipStops = Arrays.stream(tips).map(tip -> problem.demand().stops()[tip]).toArray();
    tipTiles = DriveTimes.tilesOf(problem.hierarchy(), tipStops, k, loop);
    siteTiles = DriveTimes.tilesOf(problem.hierarchy().reversed(), problem.allowed(), k, loop);
    coreSuffices = problem.coreSites() >= (long) MIN_COARSE_TARGETS_PER_SITE * k;
    radius = context.best().openRadius(firstRadius);
    leastStep = maxLeastStep();
    seeds.forEach(rows::add);
  }

  double radius() {
    return radius;
  }

  List<TripEnd> rows() {
    return rows.all();
  }

  List<TripEnd> columns() {
    return columns.all();
  }

  List<TripEnd> takeUsedColumns() {
    List<TripEnd> taken = used.all();
    used = problem.newColumns();
    return taken;
  }

  /// Finds about the right radius, by coarse rounds.
  void estimate() {
    for (int i = 0; i < 2; i++) {
      priceCore();
      solve(ITERATIONS / 2, 1);
    }
    boolean settled = false;
    for (int round = 0;
        round < (settled ? MIN_ESTIMATING_ROUNDS : MAX_ESTIMATING_ROUNDS);
        round++) {
      double before = radius;
      round(false);
      settled = Math.abs(radius - before) <= 0.03 * before;
    }
    var _ = takeUsedColumns();
  }

  /// Runs exact rounds for about this time, and ends with a proof. It ends sooner if the bound has
  /// stopped rising.
  void improve(Scheduler time) {
    double roundShare = 0;
    int stalls = 0;
    double ceiling = context.best().openRadius(Double.MAX_VALUE);
    // With few sites, the best plan may well be optimal, and the packing prove it.
    radius = ceiling < radius * (1 + 1.0 / k) ? ceiling : radius;
    do {
      Packing before = context.best().get().packing();
      for (int round = 0;
          round < ROUNDS_PER_PROOF && (round == 0 || time.progress() + 2 * roundShare < 1);
          round++) {
        double start = time.progress();
        round(true);
        roundShare = time.progress() - start;
      }
      prove(time);
      tryToProveOptimal();
      Packing after = context.best().get().packing();
      stalls =
          after.bound() > 1.0002 * before.bound() || after.sites() > before.sites()
              ? 0
              : stalls + 1;
    } while (time.progress() + 3 * roundShare < 1 && stalls < 2);
  }

  /// Where times are coarse, the packing may hold right up to the best plan's radius.
  private void tryToProveOptimal() {
    double last = radius;
    double ceiling = context.best().openRadius(Double.MAX_VALUE);
    if (ceiling > last && ceiling < 1.02 * last && total > 1.02 * k) {
      radius = ceiling;
      solve(2 * ITERATIONS, 0.3f);
      radius = priceAll() > k ? ceiling : last;
    }
  }

  /// Adds no rows, and lowers the radius as far as it takes to prove a bound.
  private void prove(Scheduler time) {
    for (int attempt = 0; attempt < MAX_PROOF_ATTEMPTS; attempt++) {
      solve(2 * ITERATIONS, 0.3f / (1 + attempt));
      double safe = priceAll();
      if (!(context.goal() instanceof RoadGoal.LeastRadius)) {
        if (attempt > 0 || Math.ceil(safe) >= Math.ceil(total)) {
          return;
        }
      } else if (safe > k || (total <= k && radius <= context.best().openRadius(0))) {
        return;
      } else {
        double hoped = time.isOver() ? safe + (total - safe) / 8 : (safe + total) / 2;
        double step = Math.min(0, 0.5 * StrictMath.log(hoped / k));
        if (total < k + 0.02) {
          step = Math.min(step, -Math.abs(leastStep) * (1 << attempt));
        }
        radius = context.best().openRadius(radius * StrictMath.exp(step));
      }
    }
  }

  private void round(boolean exact) {
    retire(rows, 1);
    retire(columns, -1);
    separate(exact || tips.length < (long) MIN_COARSE_TARGETS_PER_SITE * k);
    double withFewerRows = total;
    solve(ITERATIONS / 2, 1);
    // New rows raise the weight, and the columns that they call for will take about half of that
    // back.
    steer((total + withFewerRows) / 2);
    priceCore();
    if (exact || !coreSuffices) {
      solve(ITERATIONS / 2, 1);
      double safe = priceAll();
      margin = Math.clamp(FINAL_SHARE_OF_LOSS * (total - safe) / k, 1e-4, 0.06);
    }
    solve(ITERATIONS, 1);
  }

  private void steer(double weight) {
    double wanted = k + Math.max(0.02, margin * k);
    double step = STEERING_EXPONENT * StrictMath.log(Math.clamp(weight / wanted, 0.5, 2));
    boolean turns = step * leastStep <= 0;
    double least = Math.abs(leastStep) * (turns ? 0.5 : 1.3);
    leastStep = Math.copySign(Math.clamp(least, maxLeastStep() / 1000, maxLeastStep()), step);
    double most =
        Math.abs(weight - k) > 1.5
            ? Math.min(k, MAX_STEP_RATIO) * Math.abs(leastStep)
            : Math.abs(leastStep);
    step = Math.copySign(Math.clamp(Math.abs(step), Math.abs(leastStep), most), step);
    radius = context.best().openRadius(Math.max(1, radius) * StrictMath.exp(step));
  }

  private double maxLeastStep() {
    return 0.1 / Math.sqrt(k);
  }

  private void solve(int iterations, float rowStep) {
    radius = context.best().openRadius(radius);
    rows.removeIf(row -> problem.millisFromFixed(row.id) <= (int) radius);
    var incidence = Incidence.of(rows, columns, (int) radius, context.buckets(), loop);
    PrimalDualSolver.run(rows, columns, incidence, iterations, rowStep, loop);
    total = rows.all().stream().mapToDouble(row -> row.value).sum();
  }

  /// @param side 1 if a sum over 1 is slack, and -1 if one under it is
  private static void retire(TripEnds ends, int side) {
    for (TripEnd one : ends.all()) {
      one.idleRounds = one.value < 1e-4 && side * (one.sum - 1) > 0.03 ? one.idleRounds + 1 : 0;
    }
    ends.removeIf(one -> one.idleRounds > MAX_IDLE_ROUNDS);
  }

  private List<TripEnd> support(TripEnds ends) {
    List<TripEnd> support = ends.all().stream().filter(one -> one.value > MIN_VALUE).toList();
    ends.findBalls(support, (int) radius, loop);
    return support;
  }

  /// For each column of the fractional cover, adds the least covered client in its ball.
  private void separate(boolean everywhere) {
    List<TripEnd> cover = support(columns);
    cover.forEach(column -> used.add(column.id).access = column.access);
    IntUnaryOperator clientOf = everywhere ? target -> target : target -> tips[target];
    int reach = (int) radius;
    int[] legs = problem.demand().legMillis();
    TileSweep.forShortfall(
            everywhere ? problem.times().tiles() : tipTiles,
            cover,
            reach,
            target -> {
              int client = clientOf.applyAsInt(target);
              return problem.millisFromFixed(client) <= reach ? TileSweep.IGNORED : legs[client];
            },
            context)
        .violators()
        .map(clientOf)
        .forEach(rows::add);
  }

  /// For each row, adds the heaviest ball that holds it. Offers the certificate that this yields,
  /// and returns its weight.
  private double priceAll() {
    List<TripEnd> packing = support(rows);
    TileSweep sweep =
        TileSweep.forExcess(siteTiles, packing, (int) radius, problem.allowedLegMillis(), context);
    sweep.violators().forEach(site -> columns.add(problem.allowed()[site]));
    int[] kept =
        IntStream.range(0, packing.size()).filter(row -> sweep.safeWeight(row) > 0).toArray();
    long[] weights = Arrays.stream(kept).mapToLong(sweep::safeWeight).toArray();
    int[] clients = Arrays.stream(kept).map(row -> packing.get(row).id).toArray();
    long sum = Arrays.stream(weights).sum();
    // No site reaches more than ONE, and times are whole, so those within r are those under r + 1.
    context
        .best()
        .offer(new Packing(clients, weights, (int) radius + 1, (int) Math.ceilDiv(sum, ONE)));
    return (double) sum / ONE;
  }

  /// The weight of the rows that each node of the core reaches, where [TileSweep#ONE] is 1.
  AtomicLongArray coreWeights(int reach) {
    rows.findBalls(rows.all(), reach, loop);
    var weights = new AtomicLongArray(problem.hierarchy().core());
    loop.forEach(
        rows.size(),
        index -> {
          TripEnd row = rows.get(index);
          long weight = (long) (ONE * (row.sum == 0 ? row.value + 3 * MIN_VALUE : row.value));
          int[] ball = row.ball;
          for (int at = 0; weight > 0 && at < ball.length && ball[at + 1] <= reach; at += 2) {
            if (ball[at] < weights.length()) {
              weights.addAndGet(ball[at], weight);
            }
          }
          loop.countWork(5L * ball.length);
        });
    return weights;
  }

  /// The same as [#priceAll] among the nodes of the core. A row that nothing covers gets a column.
  private void priceCore() {
    int reach = (int) radius;
    AtomicLongArray weights = coreWeights(reach);
    var chosen = new int[rows.size()];
    loop.forEach(
        rows.size(),
        index -> {
          TripEnd row = rows.get(index);
          boolean bare = row.sum == 0;
          long heaviest = bare ? 0 : ONE + ONE / 200;
          int site = bare ? problem.nearestAllowed(row.id) : -1;
          int[] ball = row.ball;
          for (int at = 0;
              (bare || row.value > 0) && at < ball.length && ball[at + 1] <= reach;
              at += 2) {
            int vertex = problem.coreSite(ball[at]);
            if (vertex >= 0
                && weights.getPlain(ball[at]) > heaviest
                && ball[at + 1] + problem.siteLegMillis(vertex) <= reach) {
              heaviest = weights.getPlain(ball[at]);
              site = vertex;
            }
          }
          chosen[index] = site;
        });
    Arrays.stream(chosen).filter(site -> site >= 0).forEach(columns::add);
  }
}
