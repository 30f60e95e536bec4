package depot.search.schedule;

/// The timing of a linear programme on a raster. Its *work* is time as a multiple of what the
/// shortest useful stage takes.
public final class RasterLpSchedule {
  /// About the processor time for each site that such a stage takes.
  private static final double MIN_STAGE_SECONDS_PER_SITE = 0.005;

  /// Other methods do better with less work than this.
  private static final double MIN_WORK = 1.5;

  /// A map of holes that has just been fetched has computed nothing yet, and the code may be cold.
  private static final double MIN_WORK_TO_SWITCH = 2.4;

  /// With this much work in all, the shortest stage runs first, as a safeguard.
  private static final double MIN_WORK_FOR_TWO_STAGES = 3.5;

  /// With this much, the raster matches the sweep on drops alone, even on cores half as fast.
  private static final double MIN_WORK_OF_LONG_SEARCH = 6.5;

  /// The last stage has at least this many times the work of the one before.
  private static final double STAGE_RATIO = 8;

  /// A remembered map of holes is ready within this share of the time.
  private static final double HOLE_WAIT_SHARE = 0.02;

  /// A proof takes at least as long as a round of generation, and at least this much work on a
  /// raster with 1,024 lines. That falls as the square of the lines.
  private static final double MIN_FINEST_PROOF_WORK = 1;

  /// Convergence gets this share of a stage, or the time of this many proofs if that is more.
  private static final double CONVERGENCE_SHARE = 0.24;

  private static final double MIN_CONVERGENCE_PROOFS = 4;

  /// The time that is kept for the proof. With the overtime, it is enough for a second attempt.
  private static final double RESERVED_PROOFS = 2;

  private final BoundSchedule stages;
  private final double minStageSeconds;
  private Scheduler stage;
  private double stageSeconds;
  private double roundSeconds;
  private double proofSeconds;

  public RasterLpSchedule(Scheduler scheduler, int k) {
    this.stages = new BoundSchedule(scheduler);
    this.stage = scheduler;
    this.minStageSeconds = MIN_STAGE_SECONDS_PER_SITE * k / scheduler.threads();
  }

  /// The whole span.
  public Scheduler scheduler() {
    return stages.scheduler();
  }

  /// See [BoundSchedule#withOvertime].
  public Scheduler withOvertime() {
    return stages.withOvertime();
  }

  public double workLeft() {
    return scheduler().secondsLeft() / minStageSeconds;
  }

  public boolean hasTimeForStage() {
    return workLeft() >= MIN_WORK;
  }

  public boolean hasTimeToSwitch() {
    return workLeft() >= MIN_WORK_TO_SWITCH;
  }

  public boolean hasTimeForTwoStages() {
    return workLeft() >= MIN_WORK_FOR_TWO_STAGES;
  }

  public boolean isLong() {
    return workLeft() >= MIN_WORK_OF_LONG_SEARCH;
  }

  /// How long to wait for a map of holes before doing something else.
  public Scheduler waitForHoles() {
    return scheduler().share(Math.min(HOLE_WAIT_SHARE, HOLE_WAIT_SHARE * STAGE_RATIO / workLeft()));
  }

  /// Begins a stage, and returns its work.
  ///
  /// @param previousWork that of the stage before, or 0
  /// @param safeguarded whether a certificate with discs is at hand, so that none is needed early
  public double beginStage(double previousWork, boolean safeguarded) {
    double left = workLeft();
    double work = previousWork > 0 || safeguarded ? STAGE_RATIO * Math.max(1, previousWork) : 1;
    if (left < (work == 1 ? MIN_WORK_FOR_TWO_STAGES : STAGE_RATIO * work / 2)) {
      work = left;
    }
    stageSeconds = work * minStageSeconds;
    stage = scheduler().forSeconds(stageSeconds);
    stages.grantOvertime(false);
    return work;
  }

  /// Runs a round, and estimates from its time how long the next and a proof would take.
  public void timeRound(Runnable round, int proofLines) {
    double fineness = proofLines / 1024.0;
    roundSeconds = Math.max(1e-9, stage.time(round));
    proofSeconds =
        Math.max(roundSeconds, MIN_FINEST_PROOF_WORK * fineness * fineness * minStageSeconds);
  }

  /// How many more rounds of generation fit.
  public double generationRoundsLeft() {
    double convergence =
        Math.max(CONVERGENCE_SHARE * stageSeconds, MIN_CONVERGENCE_PROOFS * proofSeconds);
    return (stage.secondsLeft() - convergence - RESERVED_PROOFS * proofSeconds) / roundSeconds;
  }

  /// From here on, the stage may run into overtime.
  public void beginConvergence() {
    stages.grantOvertime(true);
  }

  /// How many more rounds of convergence fit. They slow down to about the time of a proof.
  public double convergenceRoundsLeft() {
    return (stage.secondsLeft() - RESERVED_PROOFS * proofSeconds)
        / ((roundSeconds + proofSeconds) / 2);
  }

  /// Whether most of the stage's time is left.
  public boolean isEarly() {
    return stage.progress() < 0.5;
  }
}
