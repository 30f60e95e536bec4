package depot.search.schedule;

import java.util.function.Supplier;

/// The timing of the search for a bound in a solid volume. Each stage fits weights and proves them.
/// The first is small, and gives an early certificate. Each later one has as many rows as fit.
public final class SoftBallSchedule {
  /// With less processor time than this for each site, even the first stage might not end.
  private static final double MIN_SECONDS_PER_SITE = 0.004;

  /// The processor time of a fit for each node of the rows' lattice, on a typical core.
  private static final double TYPICAL_SECONDS_PER_NODE = 30e-6;

  /// A small fit takes up to this many times as long for each node, on cold code and beside the
  /// fetch of a net. Only a slower one shows that the machine is slow.
  private static final double MAX_START_UP_SLOWDOWN = 4;

  /// The share of the time left that a fit should take, and that after which it begins no round.
  private static final double FIT_SHARE = 0.29;

  private static final double MAX_FIT_SHARE = 0.35;

  /// The proof of any stage but the last should take this many times as long as its fit.
  private static final double EARLY_PROOF_FITS = 0.4;

  /// The share of the time left for which a stage may wait for a finer net.
  private static final double NET_WAIT_SHARE = 0.25;

  private final Scheduler scheduler;
  private final Overtime overtime;
  private double fitSeconds;
  private double secondsPerNode = TYPICAL_SECONDS_PER_NODE;

  public SoftBallSchedule(Scheduler scheduler) {
    this.scheduler = scheduler;
    this.overtime =
        new Overtime(scheduler, BoundSchedule.MAX_OVERTIME_SHARE * scheduler.secondsLeft());
  }

  /// The span by which the search plans.
  public Scheduler scheduler() {
    return scheduler;
  }

  /// The same span, except that it lasts a little longer during the last proof.
  public Scheduler withOvertime() {
    return overtime.span();
  }

  public boolean hasTimeForStage(int k) {
    return processorSecondsLeft() >= MIN_SECONDS_PER_SITE * k;
  }

  /// The span in which a fit may begin more rounds than the fewest.
  public Scheduler fitRounds(boolean first) {
    return scheduler.share(first ? 0 : MAX_FIT_SHARE);
  }

  public <T> T timeFit(double nodes, Supplier<T> fit) {
    Scheduler timer = scheduler.forSeconds(0);
    T result = fit.get();
    fitSeconds = timer.secondsElapsed();
    secondsPerNode =
        Math.max(
            TYPICAL_SECONDS_PER_NODE,
            fitSeconds * scheduler.threads() / nodes / MAX_START_UP_SLOWDOWN);
    return result;
  }

  /// How many nodes suit a stage that takes all the time left.
  public double affordableNodes() {
    return FIT_SHARE * processorSecondsLeft() / secondsPerNode;
  }

  /// The span for the proof of the latest fit.
  public Scheduler proof(boolean last) {
    overtime.grant(last);
    return last ? scheduler : scheduler.forSeconds(EARLY_PROOF_FITS * fitSeconds);
  }

  public Scheduler netWait() {
    return scheduler.share(NET_WAIT_SHARE);
  }

  private double processorSecondsLeft() {
    return scheduler.secondsLeft() * scheduler.threads();
  }
}
