package depot.search.schedule;

/// The timing of one search for a bound. It runs in stages, each several times as long as the last.
/// A stage has a generation phase, a convergence phase, and a proof.
public final class BoundSchedule {
  private static final double STAGE_RATIO = 6;
  private static final double MIN_STAGE_SECONDS = 0.35;

  /// The share of a stage for generation, and of the rest for convergence.
  private static final double GENERATION_SHARE = 0.62;

  private static final double CONVERGENCE_SHARE = 0.7;

  /// Convergence stops with time left for this many proofs.
  private static final double PROOFS_AFTER_CONVERGENCE = 2.6;

  /// A stage without its proof adds nothing, and one pause of the machine can make a proof late. So
  /// a proof may overrun the deadline by this share of the search's time.
  static final double MAX_OVERTIME_SHARE = 0.06;

  /// But only if its stage has had at least this share of all the time so far.
  private static final double MIN_STAGE_SHARE_FOR_OVERTIME = 1.0 / 8;

  private final Scheduler scheduler;
  private final Overtime overtime;
  private Scheduler stage;
  private Scheduler convergence;
  private double stageSeconds;
  private double minStageSeconds = MIN_STAGE_SECONDS;
  private double proofSeconds;
  private double proofsAfterGeneration;

  public BoundSchedule(Scheduler scheduler) {
    this.scheduler = scheduler;
    this.overtime = new Overtime(scheduler, MAX_OVERTIME_SHARE * scheduler.secondsLeft());
    this.stage = scheduler;
    this.convergence = scheduler;
  }

  /// The span by which the search plans.
  public Scheduler scheduler() {
    return scheduler;
  }

  /// The same span, except that it lasts a little longer while a stage is concluding.
  public Scheduler withOvertime() {
    return overtime.span();
  }

  /// Begins the first of as many stages as fit, the last of which ends at the deadline.
  public void beginStage() {
    double left = scheduler.secondsLeft();
    double stages =
        1
            + Math.floor(
                Math.max(0, StrictMath.log(left / minStageSeconds) / StrictMath.log(STAGE_RATIO)));
    stage =
        scheduler.forSeconds(left * (STAGE_RATIO - 1) / (StrictMath.pow(STAGE_RATIO, stages) - 1));
    stageSeconds = stage.secondsLeft();
    minStageSeconds = (STAGE_RATIO - 1) * stageSeconds;
  }

  /// Reaches 1 when generation has used its time.
  public double generationProgress() {
    return Math.max(
        stage.progress() / GENERATION_SHARE,
        proofsAfterGeneration * proofSeconds / stage.secondsLeft());
  }

  /// Ends generation. From here to [#endStage], the stage may run into overtime.
  public void beginConvergence() {
    overtime.grant(
        stage.secondsElapsed() > MIN_STAGE_SHARE_FOR_OVERTIME * scheduler.secondsElapsed());
    convergence = stage.share(1);
  }

  /// Reaches 1 when it is time for the proof.
  public double convergenceProgress() {
    return convergence.secondsLeft() < PROOFS_AFTER_CONVERGENCE * proofSeconds
        ? 1
        : convergence.progress() / CONVERGENCE_SHARE;
  }

  public boolean isStageOver() {
    return stage.isOver();
  }

  /// Returns whether the whole stage took less time than was planned for its generation.
  public boolean endStage() {
    overtime.grant(false);
    return stage.progress() < GENERATION_SHARE;
  }

  double stageSeconds() {
    return stageSeconds;
  }

  double proofSeconds() {
    return proofSeconds;
  }

  /// @param reserved generation stops with time left for this many such proofs
  void expectProof(double seconds, double reserved) {
    proofSeconds = seconds;
    proofsAfterGeneration = reserved;
  }

  void requireStageOf(double seconds) {
    minStageSeconds = Math.max(minStageSeconds, seconds);
  }
}
