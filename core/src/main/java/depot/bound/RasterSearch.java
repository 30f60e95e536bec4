package depot.bound;

import depot.bound.raster.RasterLp;
import depot.bound.raster.Round;
import depot.bound.raster.Round.Effort;
import depot.geometry.Points;
import depot.plan.Certificate;
import depot.search.HoleMap;
import depot.search.Problem;
import depot.search.schedule.ParallelLoop;
import depot.search.schedule.RasterLpSchedule;
import depot.search.workingset.NetRefiner;
import depot.search.workingset.NetSizes;
import depot.search.workingset.WorkingSet;
import java.util.Optional;

/// Runs the [RasterLp] in stages, each of which ends with a certificate, and steers its bound so
/// that the total weight stays just above k.
final class RasterSearch {
  /// The bitmap's cells have a diagonal of at most this many bounds. Twice as much loses 0.2%.
  static final double CELL_DIAGONAL_BOUNDS = 1.0 / 120;

  /// With less work left, another stage could not match the one before.
  private static final double MIN_WORK_SHARE_FOR_STAGE = 0.5;

  /// A stage with this much work that ends early has had all the rounds that it can use.
  private static final double MIN_WORK_TO_END_EARLY = 100;

  /// The limits on how far one round advances its phase.
  private static final double MAX_STRIDE = 0.5;

  private static final double MIN_GENERATION_STRIDE = 1.0 / 400;
  private static final double MIN_CONVERGENCE_STRIDE = 1.0 / 80;

  /// A later stage resumes generation at this progress.
  private static final double RESUMED_PROGRESS = 0.3;

  /// The total weight falls as the inverse square of the bound, so 0.5 would correct it at once.
  private static final double STEERING_EXPONENT = 0.33;

  /// Smaller steps could not follow a change of the bound.
  private static final double MIN_STEP_TO_STEER = 0.05;

  /// After a failed proof the bound falls by this much more than the missing weight asks for.
  private static final double RETREAT_SHARE = 0.001;

  private static final int MAX_STARTS = 8;
  private static final int MAX_PROOFS = 6;
  private static final int ROUNDS_PER_CANDIDATE_UPDATE = 8;

  private final Problem problem;
  private final WorkingSet workingSet;
  private final NetRefiner<Points> nets;
  private final BestCertificate best;
  private final RasterLpSchedule schedule;
  private final ParallelLoop loop;
  private final HoleMap holes;

  RasterSearch(
      Problem problem,
      WorkingSet workingSet,
      NetRefiner<Points> nets,
      HoleMap holes,
      BestCertificate best,
      RasterLpSchedule schedule,
      ParallelLoop loop) {
    this.problem = problem;
    this.workingSet = workingSet;
    this.nets = nets;
    this.holes = holes;
    this.best = best;
    this.schedule = schedule;
    this.loop = loop;
  }

  /// Returns when the time is nearly over, or when more time would gain nothing. A programme whose
  /// bound leaves its range is replaced by a new one.
  void run(double firstBound) {
    double bound = firstBound;
    for (int start = 0; start < MAX_STARTS && RasterLp.serves(problem.space(), bound); start++) {
      var lp = new RasterLp(problem, bound, holes, loop);
      runStages(lp);
      if (!lp.isAtLimit()) {
        return;
      }
      bound = lp.bound();
    }
  }

  private void runStages(RasterLp lp) {
    double work = 0;
    boolean endedEarly = false;
    while (!endedEarly
        && !best.isGapClosed()
        && schedule.workLeft() > MIN_WORK_SHARE_FOR_STAGE * work) {
      work = schedule.beginStage(work, !best.best().discs().isEmpty());
      var effort = Effort.of(work);
      generate(lp, effort);
      if (lp.isAtLimit()) {
        return;
      }
      schedule.beginConvergence();
      converge(lp, effort);
      prove(lp, effort);
      endedEarly = work > MIN_WORK_TO_END_EARLY && schedule.isEarly();
    }
  }

  private void generate(RasterLp lp, Effort effort) {
    double start = lp.rounds() == 0 ? 0 : RESUMED_PROGRESS;
    double progress = 0;
    for (int round = 0; !lp.isAtLimit(); round++) {
      nets.request(
          NetSizes.forRaster(problem.k(), schedule.workLeft(), nets.cachedCells()), lp.bound());
      if (nets.refine() || round % ROUNDS_PER_CANDIDATE_UPDATE == 0) {
        lp.setCandidates(nets.current(), workingSet.added());
      }
      var next = Round.generating(effort, start + (1 - start) * progress);
      play(lp, next);
      if (progress == 1) {
        return;
      }
      progress = advance(progress, schedule.generationRoundsLeft(), MIN_GENERATION_STRIDE);
    }
  }

  private void converge(RasterLp lp, Effort effort) {
    for (double progress = 0; progress < 1; ) {
      progress = advance(progress, schedule.convergenceRoundsLeft(), MIN_CONVERGENCE_STRIDE);
      play(lp, Round.converging(effort, progress));
    }
  }

  /// Divides what is left of a phase among the rounds that fit.
  private static double advance(double progress, double roundsLeft, double minStride) {
    double rounds = Math.rint(roundsLeft);
    return Math.min(
        1, progress + Math.clamp(rounds > 1 ? (1 - progress) / rounds : 1, minStride, MAX_STRIDE));
  }

  /// If the proof leaves too little weight, lowers the bound and converges again.
  private void prove(RasterLp lp, Effort effort) {
    for (int proof = 1; proof <= MAX_PROOFS; proof++) {
      Optional<Certificate> certificate = lp.prove();
      if (certificate.isPresent()) {
        best.offer(certificate.get());
        return;
      }
      double lower =
          lp.bound() * (Math.sqrt(lp.totalWeight() / problem.k()) - RETREAT_SHARE * proof);
      if (lower < best.minRadius()) {
        return;
      }
      if (proof > 1) {
        lp.run(Round.converging(effort, 0.6), lower);
      }
      lp.run(Round.converging(effort, 0.85), lower);
    }
  }

  private void play(RasterLp lp, Round round) {
    double bound = lp.bound();
    if (lp.rounds() > 1 && round.step() > MIN_STEP_TO_STEER) {
      int k = problem.k();
      double target = k * (1 + round.progress() * round.effort().expectedLoss(lp.meanOverload()));
      // A larger bound also gives more of the weight to the fixed depots.
      double exponent = STEERING_EXPONENT * k / (k + problem.fixed().size() / 2.0);
      bound *= StrictMath.pow(lp.totalWeight() / target, exponent);
    }
    double next = Math.min(bound, best.maxRadius());
    schedule.timeRound(() -> lp.run(round, next), round.effort().proofLines());
  }
}
