package depot.search.schedule;

import java.util.concurrent.Executor;
import java.util.concurrent.atomic.DoubleAdder;
import java.util.function.Function;

/// The timing of a linear programme in three or four dimensions, where the proof is the main cost.
public final class VolumeLpSchedule {
  /// The share of a stage that a proof should take.
  private static final double PROOF_SHARE = 0.28;

  /// An incremental proof can end in this share of its estimated time, at little cost in radius.
  private static final double PROOF_COMPRESSION = 0.75;

  private static final double PROOFS_AFTER_GENERATION = 1.8;

  /// A stage should last as long as this many rounds would without their separation.
  private static final double ROUNDS_PER_STAGE = 28;

  /// A round's time grows a little faster than its rows.
  private static final double ROW_GROWTH_EXPONENT = 0.85;

  /// The share of a stage for which it may wait for a finer net.
  private static final double NET_WAIT_SHARE = 0.2;

  /// The share of the regions that is sampled before anything has been timed.
  private static final double INITIAL_SAMPLE_SHARE = 0.03;

  /// Separation takes this many times as long as the rest of a round, in each phase.
  private static final double SEPARATION_IN_GENERATION = 0.7;

  private static final double SEPARATION_IN_CONVERGENCE = 2;

  private final BoundSchedule stages;
  private final Scheduler scheduler;
  private double roundSeconds;
  private double proofSeconds;

  public VolumeLpSchedule(BoundSchedule stages) {
    this.stages = stages;
    this.scheduler = stages.scheduler();
  }

  /// By what factor the rows could grow for this stage.
  public double affordableRowGrowth() {
    return StrictMath.pow(
        stages.stageSeconds() / (ROUNDS_PER_STAGE * roundSeconds), ROW_GROWTH_EXPONENT);
  }

  public Scheduler netWait() {
    return scheduler.forSeconds(NET_WAIT_SHARE * stages.stageSeconds());
  }

  /// Forgets the timings of the old rows.
  public void rowsReplaced() {
    roundSeconds = 0;
    proofSeconds = 0;
  }

  /// Runs the part of a round that follows separation, and times it.
  public void timeRound(Runnable round) {
    double seconds = scheduler.time(round);
    // The estimate falls at once, because the first rounds of a process run on cold code.
    roundSeconds = Math.min(smoothed(roundSeconds, seconds), seconds);
  }

  /// The share of the regions that the next separation should search.
  public double sampleShare(boolean converging) {
    double ratio = converging ? SEPARATION_IN_CONVERGENCE : SEPARATION_IN_GENERATION;
    return proofSeconds == 0 ? INITIAL_SAMPLE_SHARE : ratio * roundSeconds / proofSeconds;
  }

  /// Runs a search of some regions, and estimates from it how long a proof would take. The search
  /// runs each region through the executor that it is given, so that idle threads do not count.
  ///
  /// @param scale the number of all regions over the number searched
  public <T> T timeSample(double scale, Function<Executor, T> search) {
    var busySeconds = new DoubleAdder();
    T found = search.apply(region -> busySeconds.add(scheduler.time(region)));
    proofSeconds = smoothed(proofSeconds, scale * (busySeconds.sum() / scheduler.threads()));
    stages.expectProof(PROOF_COMPRESSION * proofSeconds, PROOFS_AFTER_GENERATION);
    return found;
  }

  /// The estimated time of a proof over the time that it should take.
  public double proofTimeRatio() {
    return proofSeconds / (PROOF_SHARE * stages.stageSeconds());
  }

  private static double smoothed(double earlier, double latest) {
    return earlier == 0 ? latest : (earlier + latest) / 2;
  }
}
