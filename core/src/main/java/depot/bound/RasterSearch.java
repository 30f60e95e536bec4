package depot.bound;

import depot.bound.raster.RasterLp;
import depot.bound.raster.Round;
import depot.bound.raster.Round.Effort;
import depot.plan.Certificate;
import depot.search.Problem;
import depot.search.schedule.ParallelLoop;
import depot.search.schedule.RasterLpSchedule;
import java.util.Optional;

/// Runs the [RasterLp] in stages, each of which ends with a certificate, and steers its bound so
/// that the total weight stays just above k.
final class RasterSearch {
  /// A stage with this much work that ends early has had all the rounds that it can use.
  private static final double MIN_WORK_TO_END_EARLY = 100;

  /// A round fits if no more than this share of it does not.
  private static final double ROUND_TOLERANCE = 0.2;

  /// A round of generation is begun if this share of it fits. The rest is taken from convergence.
  private static final double MIN_GENERATION_ROUNDS_LEFT = 0.7;

  /// Convergence in a single round loses this many times the usual weight.
  private static final double ONE_ROUND_LOSS_FACTOR = 1.5;

  /// The first round that prices rows multiplies the weight by about this.
  private static final double FIRST_PRICING_GAIN = 1.08;

  /// One round advances its phase by at least this much.
  private static final double MIN_GENERATION_STRIDE = 1.0 / 400;

  private static final double MIN_CONVERGENCE_STRIDE = 1.0 / 80;

  /// A later stage resumes generation at this progress.
  private static final double RESUMED_PROGRESS = 0.3;

  /// The total weight falls as the inverse square of the bound, so 0.5 would correct it at once.
  private static final double STEERING_EXPONENT = 0.33;

  /// A stage's first and last rounds correct it at once, and so does any after a large error.
  private static final double FULL_STEERING_EXPONENT = 0.55;

  private static final double LARGE_ERROR = 0.04;
  private static final int FULLY_STEERED_ROUNDS = 4;

  /// Smaller steps follow a change of the bound poorly, so it then rises only for a larger error.
  /// It still falls, since a proof that is light by any amount is worth nothing.
  private static final double MIN_STEP_TO_STEER = 0.07;

  private static final double MAX_SETTLED_ERROR = 0.008;

  /// After a failed proof the bound falls by this much more than the missing weight asks for.
  private static final double RETREAT_SHARE = 0.003;

  private static final int MAX_STARTS = 8;
  private static final int MAX_PROOFS = 6;

  private final Problem problem;
  private final RasterSummaries summaries;
  private final BestCertificate best;
  private final RasterLpSchedule schedule;
  private final ParallelLoop loop;

  RasterSearch(
      Problem problem,
      RasterSummaries summaries,
      BestCertificate best,
      RasterLpSchedule schedule,
      ParallelLoop loop) {
    this.problem = problem;
    this.summaries = summaries;
    this.best = best;
    this.schedule = schedule;
    this.loop = loop;
  }

  /// Returns when the time is nearly over, or when more time would gain nothing. A programme whose
  /// bound leaves its range is replaced by a new one.
  void run(double firstBound) {
    double bound = firstBound;
    for (int start = 0; start < MAX_STARTS && RasterLp.serves(problem.space(), bound); start++) {
      var lp = new RasterLp(problem, bound, summaries.holes(), schedule.workLeft(), loop);
      if (start == 0 && !best.best().discs().isEmpty()) {
        lp.startFrom(best.best());
      }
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
        && (work == 0 || schedule.hasTimeForStageAfter(work))) {
      work = schedule.beginStage(work, !best.best().discs().isEmpty(), best.isWeighted());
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
      summaries.supply(lp, round);
      var next = Round.generating(effort, start + (1 - start) * progress);
      play(lp, next, 1);
      double roundsLeft = schedule.generationRoundsLeft();
      boolean fits = lp.rounds() == 1 || roundsLeft >= MIN_GENERATION_ROUNDS_LEFT;
      if (progress == 1 || !fits) {
        return;
      }
      progress = advance(progress, roundsLeft, MIN_GENERATION_STRIDE);
    }
  }

  private void converge(RasterLp lp, Effort effort) {
    for (double progress = 0; progress < 1; ) {
      double next = advance(progress, schedule.convergenceRoundsLeft(), MIN_CONVERGENCE_STRIDE);
      play(lp, Round.converging(effort, next), next - progress == 1 ? ONE_ROUND_LOSS_FACTOR : 1);
      progress = next;
    }
  }

  /// Divides what is left of a phase among the rounds that fit.
  private static double advance(double progress, double roundsLeft, double minStride) {
    double rounds = Math.floor(roundsLeft + ROUND_TOLERANCE);
    return rounds > 1 ? Math.min(1, progress + Math.max((1 - progress) / rounds, minStride)) : 1;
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
      lp.run(Round.retrying(effort), lower);
    }
  }

  /// @param lossFactor multiplies the weight that the stage is expected to lose
  private void play(RasterLp lp, Round round, double lossFactor) {
    double next = Math.min(steered(lp, round, lossFactor), best.maxRadius());
    schedule.timeRound(() -> lp.run(round, next), round.effort().proofLines(), lp.rounds() == 0);
  }

  /// The bound at which the weight that a proof leaves should be just above k.
  private double steered(RasterLp lp, Round round, double lossFactor) {
    int k = problem.k();
    double gain = lp.rounds() == 1 && best.best().discs().isEmpty() ? FIRST_PRICING_GAIN : 1;
    double ratio =
        gain * lp.totalWeight() / (k * (1 + lossFactor * round.expectedLoss(lp.meanOverload())));
    double error = Math.abs(ratio - 1);
    boolean ending = round.step() <= MIN_STEP_TO_STEER;
    if (lp.rounds() == 0 || (ending && ratio > 1 && error < MAX_SETTLED_ERROR)) {
      return lp.bound();
    }
    boolean atOnce =
        (ending && ratio < 1) || lp.rounds() <= FULLY_STEERED_ROUNDS || error > LARGE_ERROR;
    double exponent = atOnce ? FULL_STEERING_EXPONENT : STEERING_EXPONENT;
    // A larger bound also gives more of the weight to the fixed depots.
    return lp.bound() * StrictMath.pow(ratio, exponent * k / (k + problem.fixed().size() / 2.0));
  }
}
