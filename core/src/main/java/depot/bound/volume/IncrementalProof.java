package depot.bound.volume;

import depot.bound.lp.FeasibleWeights;
import depot.bound.tiling.WeightedTiling;
import depot.search.schedule.ProofSchedule;
import depot.search.schedule.Scheduler;
import depot.spatial.BoundingBox;
import depot.spatial.Vectors;
import java.util.List;

/// The proof for a whole volume, done in parts, at a radius that shrinks if time or weight runs
/// short.
///
/// A proof that ends late or with too little weight is worth nothing, and samples predict its cost
/// only roughly. But a region that is feasible at one radius is feasible at any smaller one, and a
/// slightly smaller radius is far cheaper in both time and weight. So after each part the *margin*,
/// by which the programme's balls are wider than the proved ones, grows to what the rest can
/// afford.
record IncrementalProof(BranchAndBoundOracle oracle, int k, Scheduler scheduler, double maxMargin) {
  private static final int PARTS = 16;

  /// The loss of a part is averaged over about this many.
  private static final int AVERAGED_PARTS = 4;

  /// The time and the loss are taken to fall with this power of the margin.
  private static final double COST_EXPONENT = 4;

  private static final double MAX_MARGIN_GROWTH = 1.3;
  private static final double MIN_SIDE_IN_MARGINS = 0.1;

  /// Weights that overload no closed ball of the programme's radius over 1 + `margin`.
  record ProvedWeights(FeasibleWeights feasible, double margin) {}

  IncrementalProof(BranchAndBoundOracle oracle, int k, Scheduler scheduler) {
    this(oracle, k, scheduler, Double.POSITIVE_INFINITY);
  }

  /// The side of a box of centres that is treated as one ball.
  static double minSide(double radius, double margin) {
    return MIN_SIDE_IN_MARGINS * margin * radius;
  }

  /// @param radius that of the programme's balls
  ProvedWeights makeFeasible(WeightedTiling rows, double radius, double firstMargin) {
    double margin = firstMargin;
    List<BoundingBox> regions = oracle.regions(rows, radius / (1 + margin));
    WeightedTiling feasible = rows.rounded();
    var balls = new Vectors(oracle.space().components(), new double[0]);
    var schedule = new ProofSchedule(scheduler, PARTS);
    double partLoss = 0;
    for (int done = 1; done <= PARTS; done++) {
      List<BoundingBox> part =
          regions.subList((done - 1) * regions.size() / PARTS, done * regions.size() / PARTS);
      double proved = radius / (1 + margin);
      double minSide = minSide(radius, margin);
      double before = feasible.total();
      balls =
          balls.concat(
              schedule.time(
                  () -> oracle.makeFeasible(feasible, proved, minSide, part, Runnable::run)));
      partLoss += (before - feasible.total() - partLoss) / Math.min(done, AVERAGED_PARTS);
      // The weight may run out while there is time for a second proof, which loses far less.
      double surplus = feasible.total() - k;
      double lossRatio =
          surplus > 0 && !schedule.hasTimeForRetry() ? (PARTS - done) * partLoss / surplus : 0;
      double overrun = Math.max(schedule.timeRatio(), lossRatio);
      if (overrun > 1) {
        double growth = Math.min(MAX_MARGIN_GROWTH, StrictMath.pow(overrun, 1 / COST_EXPONENT));
        growth = Math.min(growth, maxMargin / margin);
        double saving = StrictMath.pow(growth, COST_EXPONENT);
        margin *= growth;
        partLoss /= saving;
        schedule.expectSpeedup(saving);
      }
    }
    return new ProvedWeights(new FeasibleWeights(feasible, balls), margin);
  }
}
