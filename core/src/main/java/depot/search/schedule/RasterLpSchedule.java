package depot.search.schedule;

import java.util.Optional;

/// The timing of a linear programme on a raster. Its *work* is time as a multiple of what the
/// shortest useful stage takes.
public final class RasterLpSchedule {
  /// About the processor time for each site that such a stage takes.
  private static final double MIN_STAGE_SECONDS_PER_SITE = 0.005;

  /// The work of a *quick stage*, which has few rows and a coarse raster, and ends about 3% lower.
  private static final double QUICK_WORK = 0.2;

  /// With this much, such a stage has only two rounds, and ends about 6% lower.
  private static final double MIN_WORK = 0.12;

  /// A map of holes that has just been fetched has computed nothing yet, and the code may be cold.
  private static final double MIN_WORK_TO_SWITCH = 0.9;

  /// A stage with less work is a quick one, and has no use for a fine net.
  public static final double MIN_FULL_WORK = 0.95;

  /// With this much work and time left, the finest summaries are worth fetching. They are abandoned
  /// after a share of that time.
  private static final double MIN_WORK_FOR_FINEST = 20;

  private static final double MIN_SECONDS_FOR_FINEST = 25;
  private static final double FINEST_WAIT_SHARE = 0.5;

  /// With this much work in all, the first stage, which is a safeguard, need not be a quick one.
  private static final double MIN_WORK_FOR_TWO_STAGES = 3.5;

  /// With this much, the raster matches the sweep on drops alone, even on cores half as fast.
  private static final double MIN_WORK_OF_LONG_SEARCH = 6.5;

  /// The last stage has at least this many times the work of the one before.
  private static final double STAGE_RATIO = 8;

  /// A remembered map of holes is ready within this share of the time.
  private static final double HOLE_WAIT_SHARE = 0.02;

  /// A proof on a raster with this many lines takes as long as a round of generation, and with more
  /// lines it grows to this power. On a coarser raster it is assumed to be no quicker.
  private static final double PROOF_LINES_PER_ROUND = 420;

  private static final double PROOF_TIME_EXPONENT = 1.6;

  /// Rounds grow so fast at first that a quick stage keeps this many for its one of convergence.
  private static final double QUICK_CONVERGENCE_ROUNDS = 1.5;

  /// In a quick stage it takes this share of a round.
  private static final double QUICK_PROOF_ROUNDS = 0.4;

  /// Convergence gets this share of a stage, or the time of this many proofs if that is more.
  private static final double CONVERGENCE_SHARE = 0.24;

  private static final double MIN_CONVERGENCE_PROOFS = 3;

  /// The time that is kept for the proof, which is worth nothing if it is late.
  private static final double RESERVED_PROOFS = 2;

  /// A short search has little or nothing to fall back on, and a plan may be twice this late.
  private static final double MIN_OVERTIME_SECONDS = 0.1;

  /// Workers cannot take this share of a stage's work: pricing, and their messages.
  private static final double UNSHARED_WORK_SHARE = 0.35;

  /// A smaller shard would spend most of a round on messages.
  private static final int MIN_SITES_PER_SHARD = 25;

  private final BoundSchedule stages;
  private final double minStageSeconds;
  private Scheduler stage;
  private boolean quick;
  private boolean converging;
  private double stageSeconds;
  private double roundSeconds;
  private double proofSeconds;

  public RasterLpSchedule(Scheduler scheduler, int k) {
    this.stages = new BoundSchedule(scheduler, MIN_OVERTIME_SECONDS);
    this.stage = scheduler;
    this.minStageSeconds =
        MIN_STAGE_SECONDS_PER_SITE
            * k
            * (UNSHARED_WORK_SHARE / scheduler.threads()
                + (1 - UNSHARED_WORK_SHARE) / WorkerGroup.expectedThreads(scheduler, maxShards(k)));
  }

  /// The most parts into which a round is divided among threads and workers.
  public static int maxShards(int k) {
    return k / MIN_SITES_PER_SHARD;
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

  /// With less work left, another stage could not match the one before.
  public boolean hasTimeForStageAfter(double previousWork) {
    return workLeft() > Math.max(previousWork / 2, 2 * QUICK_WORK);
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

  public boolean hasTimeForFullStage() {
    return workLeft() >= MIN_FULL_WORK;
  }

  /// The span in which the finest summaries should arrive, if there is time to use them.
  public Optional<Scheduler> waitForFinestSummaries() {
    return workLeft() >= MIN_WORK_FOR_FINEST && scheduler().secondsLeft() >= MIN_SECONDS_FOR_FINEST
        ? Optional.of(scheduler().share(FINEST_WAIT_SHARE))
        : Optional.empty();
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
    double work = STAGE_RATIO * Math.max(previousWork, safeguarded ? 1 : 0);
    if (work == 0 && left > 3 * QUICK_WORK) {
      work = left < MIN_WORK_FOR_TWO_STAGES ? QUICK_WORK : 1;
    } else if (work == 0 || left < STAGE_RATIO * work / 2) {
      work = left;
    }
    converging = false;
    quick = work < MIN_FULL_WORK;
    stageSeconds = work * minStageSeconds;
    stage = scheduler().forSeconds(stageSeconds);
    stages.grantOvertime(false);
    return work;
  }

  /// Runs a round, and estimates from its time how long the next and a proof would take.
  public void timeRound(Runnable round, int proofLines) {
    roundSeconds = Math.max(1e-9, stage.time(round));
    double rounds =
        Math.max(1, StrictMath.pow(proofLines / PROOF_LINES_PER_ROUND, PROOF_TIME_EXPONENT));
    if (quick) {
      proofSeconds = QUICK_PROOF_ROUNDS * roundSeconds;
    } else {
      proofSeconds = converging ? Math.max(proofSeconds, roundSeconds) : rounds * roundSeconds;
    }
  }

  /// How many more rounds of generation fit.
  public double generationRoundsLeft() {
    double convergence =
        quick
            ? QUICK_CONVERGENCE_ROUNDS * roundSeconds
            : Math.max(CONVERGENCE_SHARE * stageSeconds, MIN_CONVERGENCE_PROOFS * proofSeconds);
    return (stage.secondsLeft() - convergence - RESERVED_PROOFS * proofSeconds) / roundSeconds;
  }

  /// From here on, the stage may run into overtime.
  public void beginConvergence() {
    converging = true;
    stages.grantOvertime(true);
  }

  /// How many more rounds of convergence fit. They slow down to about the time of a proof.
  public double convergenceRoundsLeft() {
    return (stage.secondsLeft() - RESERVED_PROOFS * proofSeconds)
        / Math.max(roundSeconds, (roundSeconds + proofSeconds) / 2);
  }

  /// Whether most of the stage's time is left.
  public boolean isEarly() {
    return stage.progress() < 0.5;
  }
}
