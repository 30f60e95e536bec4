package depot.search.schedule;

import java.util.function.DoubleSupplier;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;

/// The timing of a linear programme with an exact separation oracle: how many rows it can afford.
public final class ExactLpSchedule {
  /// More rows are worth more than more rounds, down to about this many rounds in a stage of one
  /// second. Longer stages do best with slightly more.
  private static final double ROUNDS_PER_STAGE = 23;

  private static final double ROUND_TIME_EXPONENT = 0.9;

  /// This leaves six rounds for convergence. With fewer, the proof removes more than the surplus.
  private static final double PROOFS_AFTER_GENERATION = 7.5;

  /// A warm start's first stage lasts at least this many proofs. A shorter one could not afford the
  /// rows that it starts with.
  private static final double MIN_WARM_STAGE_PROOFS = 4 * ROUNDS_PER_STAGE;

  /// The number of rows follows the spare time with this exponent, within these factors a round.
  private static final double ROW_GAIN = 0.3;

  private static final double MIN_ROW_GROWTH = 0.93;
  private static final double MAX_ROW_GROWTH = 1.2;

  private final BoundSchedule stages;

  public ExactLpSchedule(BoundSchedule stages) {
    this.stages = stages;
  }

  /// Runs a separation, and estimates from its time how long a proof would take.
  ///
  /// @param shareOfProof what share of a proof's work the separation did
  public <T> T timeSeparation(Supplier<T> separation, ToDoubleFunction<T> shareOfProof) {
    Scheduler timer = stages.scheduler().forSeconds(0);
    T found = separation.get();
    stages.expectProof(
        timer.secondsElapsed() / shareOfProof.applyAsDouble(found), PROOFS_AFTER_GENERATION);
    return found;
  }

  /// Call after the first separation of a warm start.
  public void startWarm() {
    stages.requireStageOf(MIN_WARM_STAGE_PROOFS * stages.proofSeconds());
  }

  /// Starts to time a round. After the round, the result gives the factor by which the number of
  /// rows should change.
  public DoubleSupplier timeRound() {
    Scheduler timer = stages.scheduler().forSeconds(0);
    double target = StrictMath.pow(stages.stageSeconds(), ROUND_TIME_EXPONENT) / ROUNDS_PER_STAGE;
    return () ->
        Math.clamp(
            StrictMath.pow(target / Math.max(1e-9, timer.secondsElapsed()), ROW_GAIN),
            MIN_ROW_GROWTH,
            MAX_ROW_GROWTH);
  }
}
