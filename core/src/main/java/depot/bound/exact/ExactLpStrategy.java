package depot.bound.exact;

import depot.bound.exact.SeparationOracle.Separation;
import depot.bound.lp.FeasibleWeights;
import depot.bound.lp.LpStrategy;
import depot.bound.lp.PackingLp;
import depot.bound.lp.PricingPool;
import depot.geometry.Points;
import depot.search.schedule.BoundSchedule;
import depot.search.schedule.ExactLpSchedule;
import depot.search.schedule.ParallelLoop;
import depot.search.workingset.NetRefiner;
import depot.search.workingset.NetSizes;
import depot.spatial.Vec;
import depot.spatial.Vectors;
import java.util.function.DoubleSupplier;

/// For the plane, the sphere and candidate sites, where an exact [SeparationOracle] is cheap. Rows
/// are chosen by pricing, as many as the time allows, and the weights are fitted to the violated
/// balls.
public final class ExactLpStrategy implements LpStrategy {
  private static final double STEP_SIZE = 0.7;

  /// With fewer rows, the weights fit the known balls and no others. With more, a certificate gains
  /// little and is slow to verify.
  private static final int MIN_ROWS_PER_SITE = 20;

  private static final int MAX_ROWS_PER_SITE = 300;
  private static final int MAX_ROWS = 400_000;

  /// The limits on rows are those of this many more sites, so that a small k still has enough.
  private static final double EXTRA_SITES = 5;

  /// The share of the rows that is replaced in each round.
  private static final double TURNOVER = 0.16;

  /// A round prices at least this many new rows, and at most this many more for each row.
  private static final int MIN_NEW_ROWS = 20;

  private static final double MAX_NEW_ROWS_PER_ROW = 1.5;

  /// The share of a proof's work that separation does in a round of each phase.
  private static final double GENERATION_SAMPLE_SHARE = 0.3;

  private static final double CONVERGENCE_SAMPLE_SHARE = 0.4;

  /// Separation ignores an overload below this, or below this share of the weight of a mean row.
  private static final double MAX_TOLERANCE = 0.007;

  private static final double TOLERANCE_IN_ROWS = 0.6;

  /// A warm start searches nearly all balls for those that are nearly full, and then takes a tiny
  /// step.
  private static final double WARM_SAMPLE_SHARE = 4;

  private static final double WARM_LIMIT = 0.995;
  private static final double WARM_STEP_SIZE = STEP_SIZE / 64;

  private final int k;
  private final PackingLp lp;
  private final NetRefiner<PricingPool> nets;
  private final SeparationOracle oracle;
  private final ExactLpSchedule schedule;
  private final ParallelLoop loop;

  /// How many rows the programme may have.
  private double capacity;

  public ExactLpStrategy(
      int k,
      PackingLp lp,
      NetRefiner<PricingPool> nets,
      SeparationOracle oracle,
      BoundSchedule stages,
      ParallelLoop loop) {
    this.k = k;
    this.lp = lp;
    this.nets = nets;
    this.oracle = oracle;
    this.schedule = new ExactLpSchedule(stages);
    this.loop = loop;
    this.capacity = clampRows(lp.rows().size());
  }

  /// A certificate does not say which balls were full. One separation finds them again.
  @Override
  public void startWarm(double radius) {
    lp.iterate(separate(radius, WARM_SAMPLE_SHARE, WARM_LIMIT).balls(), radius, WARM_STEP_SIZE);
    schedule.startWarm();
  }

  @Override
  public double inflation() {
    return 1;
  }

  @Override
  public double stepSize() {
    return STEP_SIZE;
  }

  @Override
  public double generate(double radius, double stepSize) {
    DoubleSupplier rowGrowth = schedule.timeRound();
    int rows = lp.rows().size();
    double share = (rows < MIN_ROWS_PER_SITE * k ? 2 : 1) * GENERATION_SAMPLE_SHARE;
    Separation found = separate(radius, share, 1 + tolerance());
    double wanted =
        Math.clamp(
            capacity - rows + TURNOVER * rows,
            MIN_NEW_ROWS,
            MIN_NEW_ROWS + MAX_NEW_ROWS_PER_ROW * rows);
    var _ = nets.refine();
    Points drops = nets.current().leastCovered((int) wanted, lp, radius, loop);
    lp.iterate(drops, (int) capacity, found.balls(), radius, stepSize);
    capacity = clampRows(lp.rows().size() * rowGrowth.getAsDouble());
    nets.request(NetSizes.forPricing(capacity, k, nets.cachedCells()), radius);
    return found.expectedLoss();
  }

  @Override
  public Vectors separate(double radius, double progress) {
    double limit = 1 + tolerance() * Vec.square(1 - progress);
    return separate(radius, CONVERGENCE_SAMPLE_SHARE, limit).balls();
  }

  private Separation separate(double radius, double share, double limit) {
    return schedule.timeSeparation(
        () -> oracle.separate(lp.rows(), radius, share, limit), Separation::shareOfProof);
  }

  @Override
  public FeasibleWeights makeFeasible(double radius) {
    return oracle.makeFeasible(lp.rows(), radius);
  }

  private double tolerance() {
    return Math.min(MAX_TOLERANCE, TOLERANCE_IN_ROWS * k / Math.max(1, lp.rows().size()));
  }

  private double clampRows(double rows) {
    double max = Math.min(MAX_ROWS, MAX_ROWS_PER_SITE * (k + EXTRA_SITES));
    return Math.max(MIN_ROWS_PER_SITE * (k + EXTRA_SITES), Math.min(rows, max));
  }
}
