package depot.bound;

import depot.bound.lp.FeasibleWeights;
import depot.bound.lp.LpStrategy;
import depot.bound.lp.PackingLp;
import depot.search.schedule.BoundSchedule;
import depot.spatial.Vectors;

/// Raises the bound in stages, each ending in a proof. A [BoundSchedule] times them.
///
/// 1. **Generation.** The [PackingLp] takes in rows and violated balls. The radius is adjusted
///    until the total weight exceeds k by what the proof is expected to remove.
/// 2. **Convergence.** The radius and the rows stay fixed and the step size falls, so that violated
///    balls are found faster than new ones arise.
/// 3. **Proof.** Weights are lowered until no ball is overloaded. If more than k remains, that is a
///    certificate.
final class StagedLpSearch {
  /// Small inputs reach these limits long before their time is up, and go on to the next stage.
  private static final int MAX_GENERATION_ROUNDS = 100;

  private static final int MAX_CONVERGENCE_ROUNDS = 30;
  private static final int MAX_STAGES = 100;
  private static final int MAX_PROOFS = 8;

  /// A stage makes this many of each even if it is late.
  private static final int MIN_GENERATION_ROUNDS = 4;

  private static final int MIN_PROOFS = 3;

  /// Generation may take this many times as long while the total weight is still too low.
  private static final double GENERATION_EXTENSION = 1.15;

  /// Convergence ends at this share of generation's step size.
  private static final double FINAL_STEP_SHARE = 0.03;

  /// A warm start begins at this share of the step size, and doubles it in each round.
  private static final double WARM_STEP_SHARE = 1.0 / 16;

  /// The most weight that is reserved for the proof to remove, as a share of k.
  private static final double MAX_RESERVE_SHARE = 0.003;

  /// While the expected loss is above this share of k, the total weight says nothing about the
  /// radius. The radius then stays fixed, for at most this many rounds.
  private static final double UNRELIABLE_LOSS_SHARE = 0.08;

  private static final int MAX_UNRELIABLE_ROUNDS = 8;

  /// A total this little above k may be no more than the solver's inaccuracy.
  private static final double MIN_SURPLUS = 0.003;

  private final int k;
  private final PackingLp lp;
  private final LpStrategy strategy;
  private final RadiusController controller;
  private final BestCertificate best;
  private final BoundSchedule schedule;
  private double stepSize;
  private double reserve;

  StagedLpSearch(
      int k,
      PackingLp lp,
      LpStrategy strategy,
      RadiusController controller,
      BestCertificate best,
      BoundSchedule schedule) {
    this.k = k;
    this.lp = lp;
    this.strategy = strategy;
    this.controller = controller;
    this.best = best;
    this.schedule = schedule;
    this.stepSize = strategy.stepSize();
    this.reserve = MAX_RESERVE_SHARE / 2 * k;
  }

  /// @param warm whether the programme holds weights that are worth keeping
  void run(boolean warm) {
    if (warm) {
      strategy.startWarm(controller.radius());
      stepSize *= WARM_STEP_SHARE;
    }
    for (int stage = 0;
        stage < MAX_STAGES && !best.isGapClosed() && !schedule.scheduler().isOver();
        stage++) {
      schedule.beginStage();
      int rows = lp.rows().size();
      strategy.beginStage(controller.radius());
      if (lp.rows().size() > 1.2 * rows) {
        controller.widenTrustRegion();
      }
      boolean hadAllRounds = generate();
      schedule.beginConvergence();
      converge();
      boolean proved = prove();
      boolean endedEarly = schedule.endStage();
      // If time cut the stage short, a failed proof says nothing about the radius.
      if (!proved && hadAllRounds && endedEarly) {
        controller.afterFailedStage(strategy.inflation());
      } else {
        controller.afterStage();
      }
    }
  }

  /// Returns whether it reached the limit on rounds, and not the one on time.
  private boolean generate() {
    double loss = 0;
    for (int round = 0; ; round++) {
      double before = lp.rows().total();
      double latestLoss = strategy.generate(controller.radius(), stepSize);
      stepSize = Math.min(strategy.stepSize(), 2 * stepSize);
      loss = round == 0 ? latestLoss : Math.min(1.5 * latestLoss, (loss + latestLoss) / 2);
      // A sudden gain is discounted: balls have lost rows, and no separation has seen that yet.
      double total = Math.min(before + latestLoss / 2, lp.rows().total());
      double ratio =
          total / (k + MIN_SURPLUS + reserve + Math.min(loss, UNRELIABLE_LOSS_SHARE * k));
      double progress =
          Math.max(schedule.generationProgress(), (double) round / MAX_GENERATION_ROUNDS);
      if (round + 1 >= MIN_GENERATION_ROUNDS && progress > (ratio > 1 ? 1 : GENERATION_EXTENSION)) {
        return round >= MAX_GENERATION_ROUNDS;
      }
      if (latestLoss < UNRELIABLE_LOSS_SHARE * k || round > MAX_UNRELIABLE_ROUNDS) {
        controller.update(ratio, strategy.inflation());
      }
    }
  }

  private void converge() {
    for (int round = 0; lp.rows().total() > k; round++) {
      double progress =
          Math.max(schedule.convergenceProgress(), (double) round / MAX_CONVERGENCE_ROUNDS);
      if (progress >= 1) {
        return;
      }
      Vectors violated = strategy.separate(controller.radius(), progress);
      lp.iterate(
          violated, controller.radius(), stepSize * StrictMath.pow(FINAL_STEP_SHARE, progress));
    }
  }

  /// A proof that falls short has found every overloaded ball, so the next one removes far less.
  private boolean prove() {
    double radius = controller.radius();
    strategy.rescaleWeights();
    for (int proof = 1; proof <= MAX_PROOFS && lp.rows().total() > k; proof++) {
      FeasibleWeights feasible = strategy.makeFeasible(radius);
      reserve = Math.min(MAX_RESERVE_SHARE * k, lp.rows().total() - feasible.rows().total());
      if (feasible.rows().total() > k) {
        best.offer(lp.drops(), feasible.rows(), radius / strategy.inflation());
        return true;
      }
      if (schedule.isStageOver() && proof >= MIN_PROOFS) {
        return false;
      }
      lp.iterate(feasible.balls(), radius, stepSize * FINAL_STEP_SHARE);
    }
    return false;
  }
}
