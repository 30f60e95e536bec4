package depot.search.schedule;

/// By what share a descent tries to lower the radius next, and how long the attempt may take.
///
/// The size adapts so that a step takes about a fortieth of the time. With much shorter steps,
/// their set-up takes all the time. With much longer ones the last step, which fails, wastes too
/// much.
public final class StepSize {
  public static final double MAX = 0.04;

  /// At this size the search is near its end, where a smaller step is hardly easier. Steps shrink
  /// further only after repeated failures, so that the search can converge to an optimum.
  public static final double SMALL = 7e-4;

  private static final double MIN = 1e-6;
  static final int TARGET_STEPS = 40;

  /// A step may always take this many times as long as its set-up.
  private static final int MIN_STEP_IN_SETUPS = 10;

  private final double secondsPerStep;
  private double share;
  private double setupSeconds;
  private int failures;

  public StepSize(double share, Scheduler span) {
    this.share = Math.clamp(share, SMALL, MAX);
    secondsPerStep = span.secondsLeft() / TARGET_STEPS;
  }

  public double share() {
    return share;
  }

  /// Runs the set-up of a step, and returns the part of a span that the attempt may take.
  public Scheduler beginAttempt(Scheduler span, Runnable setup) {
    setupSeconds = span.time(setup);
    return span.forSeconds(Math.min(span.secondsLeft(), targetSeconds() * (1 + failures)));
  }

  public void succeeded(Scheduler attempt) {
    double seconds = attempt.secondsElapsed();
    failures = 0;
    if (seconds < targetSeconds() / 4) {
      share = Math.min(MAX, (seconds < setupSeconds ? 2 : 1.4) * share);
    } else if (seconds > targetSeconds() / 2 && share > SMALL) {
      share = Math.max(SMALL, 0.7 * share);
    }
  }

  public void failed() {
    if (share > SMALL) {
      share = Math.max(SMALL, share / 2);
    } else if (failures++ > 0) {
      share = Math.max(MIN, share / 2);
    }
  }

  private double targetSeconds() {
    return Math.max(secondsPerStep, MIN_STEP_IN_SETUPS * setupSeconds);
  }
}
