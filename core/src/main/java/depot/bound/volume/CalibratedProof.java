package depot.bound.volume;

import depot.bound.tiling.WeightedTiling;
import depot.geometry.Space;
import depot.search.schedule.ParallelLoop;
import depot.search.schedule.ProofSchedule;
import depot.search.schedule.Scheduler;
import depot.spatial.BoundingBox;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/// Proves smooth weights that were fitted without looking at real balls, in one [IncrementalProof].
///
/// Searches of a few regions set two numbers first. The *margin*, by which the fitted radius
/// exceeds the proved one, sets the proof's cost. The *surplus* of weight over k pays for the
/// overloads that the proof removes. A ball's weight follows its volume, so a surplus costs radius.
public final class CalibratedProof {
  private static final int SAMPLES = 4;
  private static final int REGIONS_PER_SAMPLED_REGION = 48;
  private static final int MIN_SAMPLED_REGIONS = 16;
  private static final int MAX_ATTEMPTS = 3;

  private static final double FIRST_MARGIN_IN_3D = 0.025;
  private static final double FIRST_MARGIN_IN_4D = 0.06;
  private static final double MIN_MARGIN = 0.004;

  /// A proof with a wider margin would gain too little over a packing, so it is late instead.
  private static final double MAX_MARGIN = 0.14;

  private static final double MIN_MARGIN_STEP = 0.7;
  private static final double MAX_MARGIN_STEP = 2;

  /// The time and the loss are taken to fall with these powers of the margin.
  private static final double TIME_EXPONENT = 3;

  private static final double LOSS_EXPONENT = 5;

  /// Beyond this loss, the surplus costs more radius than a smaller margin gains.
  private static final double MAX_LOSS_SHARE = 0.025;

  /// The surplus for overloads that the samples missed, as a share of k.
  private static final double MIN_SURPLUS_SHARE = 0.003;

  /// Weights with a total above k, which overload no closed ball of the radius.
  public record Proved(WeightedTiling rows, double radius) {}

  private final int k;
  private final BranchAndBoundOracle oracle;
  private final Scheduler scheduler;
  private final int axes;
  private double margin;
  private double lossShare;

  /// @param scheduler the span in which the proof should end
  public CalibratedProof(Space space, int k, Scheduler scheduler, ParallelLoop loop) {
    this.k = k;
    this.oracle = new BranchAndBoundOracle(space, loop);
    this.scheduler = scheduler;
    this.axes = space.axes();
    this.margin = axes == 3 ? FIRST_MARGIN_IN_3D : FIRST_MARGIN_IN_4D;
  }

  /// Empty if no attempt kept enough weight.
  ///
  /// @param radius the one that the weights were fitted for
  public Optional<Proved> prove(WeightedTiling fitted, double radius) {
    calibrate(scaled(fitted, 1), radius);
    WeightedTiling rows = fitted;
    double total = k;
    for (int attempt = 0; attempt < MAX_ATTEMPTS; attempt++) {
      double factor = (1 + MIN_SURPLUS_SHARE + lossShare) * k / total;
      radius /= StrictMath.pow(factor, 1.0 / axes);
      IncrementalProof.ProvedWeights proved =
          new IncrementalProof(oracle, k, scheduler, MAX_MARGIN)
              .makeFeasible(scaled(rows, 1 + MIN_SURPLUS_SHARE + lossShare), radius, margin);
      rows = proved.feasible().rows();
      total = rows.total();
      margin = proved.margin();
      if (total > k) {
        return Optional.of(new Proved(rows, radius / (1 + margin)));
      }
      // The overloads are gone now, so the next attempt loses little.
      lossShare = 0;
    }
    return Optional.empty();
  }

  private void calibrate(WeightedTiling rows, double radius) {
    List<BoundingBox> regions = oracle.regions(rows, radius);
    int all = regions.size();
    int count =
        Math.clamp(all / REGIONS_PER_SAMPLED_REGION, Math.min(all, MIN_SAMPLED_REGIONS), all);
    for (int sample = 0; sample < SAMPLES; sample++) {
      int from = Math.min(sample * count, all - count);
      WeightedTiling trial = rows.rounded();
      double before = trial.total();
      double timeRatio =
          ProofSchedule.sampledTimeRatio(
              scheduler,
              (double) all / count,
              timer ->
                  oracle.makeFeasible(
                      trial,
                      radius / (1 + margin),
                      IncrementalProof.minSide(radius, margin),
                      regions.subList(from, from + count),
                      timer));
      double sampledLoss = (1 - trial.total() / before) * all / count;
      // Later samples take shorter steps, which averages out their noise.
      double step =
          StrictMath.pow(
              Math.clamp(
                  Math.max(
                      StrictMath.pow(timeRatio, 1 / TIME_EXPONENT),
                      StrictMath.pow(sampledLoss / MAX_LOSS_SHARE, 1 / LOSS_EXPONENT)),
                  MIN_MARGIN_STEP,
                  MAX_MARGIN_STEP),
              sample < SAMPLES / 2 ? 1 : 0.5);
      lossShare = sample == 0 ? sampledLoss : (lossShare + sampledLoss) / 2;
      lossShare = Math.min(2 * MAX_LOSS_SHARE, lossShare / StrictMath.pow(step, LOSS_EXPONENT));
      margin = Math.clamp(margin * step, MIN_MARGIN, MAX_MARGIN);
    }
  }

  /// A copy whose total is this multiple of k.
  private WeightedTiling scaled(WeightedTiling rows, double multiple) {
    double factor = multiple * k / rows.total();
    return new WeightedTiling(
        rows.tiling(), Arrays.stream(rows.weights()).map(weight -> factor * weight).toArray());
  }
}
