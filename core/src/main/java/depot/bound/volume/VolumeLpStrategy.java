package depot.bound.volume;

import depot.bound.lp.FeasibleWeights;
import depot.bound.lp.LpStrategy;
import depot.bound.lp.PackingLp;
import depot.bound.lp.PricingPool;
import depot.bound.tiling.WeightedTiling;
import depot.geometry.Points;
import depot.search.Problem;
import depot.search.schedule.BoundSchedule;
import depot.search.schedule.ParallelLoop;
import depot.search.schedule.VolumeLpSchedule;
import depot.search.workingset.NetRefiner;
import depot.search.workingset.NetSizes;
import depot.spatial.BoundingBox;
import depot.spatial.Vectors;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;

/// For three and four dimensions. Each stage takes its rows from a finer [LatticeThinning], and the
/// balls come from [HeuristicSeparation] and from samples of the [BranchAndBoundOracle].
///
/// The cost of a proof rises steeply as the balls get nearly full. So the programme works with
/// balls that are wider than the proved ones by a *margin*, which follows the estimated cost of the
/// proof.
public final class VolumeLpStrategy implements LpStrategy {
  private static final double STEP_SIZE = 0.15;
  private static final double MAX_SPACING_RADII = 0.75;
  private static final double MIN_SPACING_RADII = 1e-3;
  private static final double MAX_MARGIN = 0.2;

  /// The floor of the margin falls by stages, as the radius's steps do. A ball with no margin would
  /// lose rows at every step down.
  private static final double FIRST_MIN_MARGIN = 0.04;

  private static final double MIN_MARGIN_DECAY = 0.8;
  private static final double LAST_MIN_MARGIN = 1e-4;

  /// The margin shrinks until a proof takes its share of the time, or would remove this share of k.
  private static final double MAX_LOSS_SHARE = 0.06;

  /// The share of k that a proof may remove beyond what the samples showed.
  private static final double UNSAMPLED_LOSS_SHARE = 0.006;

  /// Samples overestimate the loss, since each region counts the overloads that it shares with
  /// others.
  private static final double SAMPLED_LOSS_FACTOR = 0.7;

  private static final int MIN_SAMPLED_REGIONS = 64;
  private static final int MAX_ROWS_PER_SITE = 1_000;
  private static final int MAX_ROWS = 600_000;

  /// Limits on the factor by which a stage multiplies the rows, if it replaces them.
  private static final double MIN_ROW_GROWTH = 1.3;

  private static final double MAX_ROW_GROWTH = 8;

  /// With fewer drops than this to choose each row from, a stage waits for a finer net.
  private static final int MIN_DROPS_PER_ROW = 2;

  /// Weights are scaled up by less than this factor, and only with more rows than this for each
  /// site.
  private static final double MAX_RESCALING = 1.2;

  private static final int MIN_ROWS_PER_SITE_TO_RESCALE = 8;

  private final int k;
  private final PackingLp lp;
  private final NetRefiner<PricingPool> nets;
  private final ParallelLoop loop;
  private final VolumeLpSchedule schedule;
  private final HeuristicSeparation heuristic;
  private final BranchAndBoundOracle oracle;
  private final IncrementalProof proof;
  private double margin = MAX_MARGIN;
  private double minMargin = FIRST_MIN_MARGIN;
  private int latticeRows;
  private double sampledLoss;
  private List<BoundingBox> regions = List.of();

  public VolumeLpStrategy(
      Problem problem,
      PackingLp lp,
      NetRefiner<PricingPool> nets,
      BoundSchedule stages,
      ParallelLoop loop) {
    this.k = problem.k();
    this.lp = lp;
    this.nets = nets;
    this.loop = loop;
    this.schedule = new VolumeLpSchedule(stages);
    this.heuristic = new HeuristicSeparation(problem.space(), loop);
    this.oracle = new BranchAndBoundOracle(problem.space(), loop);
    this.proof = new IncrementalProof(oracle, k, stages.scheduler());
  }

  /// The first stage replaces the rows, so a warm start inherits only the radius.
  @Override
  public void beginStage(double radius) {
    minMargin = Math.max(LAST_MIN_MARGIN, MIN_MARGIN_DECAY * minMargin);
    if (regions.isEmpty()) {
      replaceRows(
          new LatticeThinning(nets.current(), loop).thin(MAX_SPACING_RADII * radius), radius);
      return;
    }
    double maxRows = Math.min(MAX_ROWS, (double) MAX_ROWS_PER_SITE * k);
    double affordable = schedule.affordableRowGrowth();
    double growth = Math.min(Math.min(affordable, MAX_ROW_GROWTH), maxRows / latticeRows);
    // With much time to spare, a new lattice also restores the rows that an earlier radius removed.
    if (growth > MIN_ROW_GROWTH || affordable > MAX_ROW_GROWTH) {
      double wanted = Math.max(1, growth) * latticeRows;
      var _ = nets.refine();
      if (nets.current().drops().size() < MIN_DROPS_PER_ROW * wanted) {
        var _ = nets.refine(schedule.netWait());
      }
      var lattice = new LatticeThinning(nets.current(), loop);
      double spacing =
          lattice.spacingFor(wanted, MIN_SPACING_RADII * radius, MAX_SPACING_RADII * radius);
      replaceRows(lattice.thin(spacing), radius);
    }
  }

  private void replaceRows(Points rows, double radius) {
    lp.restartEvenly(rows, radius);
    nets.request(NetSizes.forThinning(rows.size()), radius);
    regions = oracle.regions(lp.rows(), radius);
    latticeRows = rows.size();
    schedule.rowsReplaced();
  }

  @Override
  public double inflation() {
    return 1 + margin;
  }

  @Override
  public double stepSize() {
    return STEP_SIZE;
  }

  @Override
  public double generate(double radius, double stepSize) {
    Vectors sampled = separate(radius, 0);
    schedule.timeRound(() ->
        lp.iterate(sampled.concat(heuristic.heavyBalls(lp.rows(), radius)), radius, stepSize));
    double overrun = Math.max(schedule.proofTimeRatio(), sampledLoss / (MAX_LOSS_SHARE * k));
    margin =
        Math.clamp(
            margin * Math.clamp(StrictMath.pow(overrun, 0.2), 0.8, 1.1), minMargin, MAX_MARGIN);
    // With time to search every region several times, convergence removes most of the sampled loss.
    // With time for one proof only, the estimate must allow for a sample that missed the worst.
    double timePressure = Math.min(1, schedule.proofTimeRatio());
    return (0.4 + 0.8 * timePressure) * sampledLoss + timePressure * UNSAMPLED_LOSS_SHARE * k;
  }

  /// Searches the next few regions, in rotation.
  @Override
  public Vectors separate(double radius, double progress) {
    int all = regions.size();
    int count =
        (int)
            Math.clamp(
                schedule.sampleShare(progress > 0) * all, Math.min(MIN_SAMPLED_REGIONS, all), all);
    Collections.rotate(regions, count);
    List<BoundingBox> sample = regions.subList(0, count);
    WeightedTiling rows = lp.rows().rounded();
    double before = rows.total();
    double scale = (double) all / count;
    double minSide = IncrementalProof.minSide(radius, margin);
    Vectors balls =
        schedule.timeSample(
            scale,
            timer -> oracle.makeFeasible(rows, radius / inflation(), minSide, sample, timer));
    sampledLoss = SAMPLED_LOSS_FACTOR * scale * (before - rows.total());
    return balls;
  }

  /// Where weights are spread over many rows, a ball's weight follows its volume. So all weights
  /// may grow a little, if the proved balls shrink to match.
  @Override
  public void rescaleWeights() {
    WeightedTiling rows = lp.rows();
    double factor = ((1 + UNSAMPLED_LOSS_SHARE) * k + sampledLoss) / rows.total();
    if (factor > 1 && factor < MAX_RESCALING && rows.size() > MIN_ROWS_PER_SITE_TO_RESCALE * k) {
      Arrays.setAll(rows.weights(), row -> factor * rows.weights()[row]);
      margin = inflation() * StrictMath.cbrt(factor) - 1;
    }
  }

  @Override
  public FeasibleWeights makeFeasible(double radius) {
    IncrementalProof.ProvedWeights proved = proof.makeFeasible(lp.rows(), radius, margin);
    margin = proved.margin();
    return proved.feasible();
  }
}
