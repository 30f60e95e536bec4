package depot.solver;

/// By how much of itself a [Descent] tries to lower the radius next, and for how long.
///
/// A step should take a fortieth of the time: much less, and counting covers afresh takes it all;
/// much more, and the last step, which fails, wastes too much.
final class Stride {
  static final double LONGEST = 0.04;

  /// Below this the search is near its end, where every step is hard and a shorter one is hardly
  /// easier. Steps shrink further only as they fail, so that an optimum is closed in on.
  static final double SHORT = 7e-4;

  private static final double SHORTEST = 1e-6;
  static final int STEPS = 40;

  private final double secondsForAStep;
  private double length;
  private int failures;

  Stride(double length, double secondsInAll) {
    this.length = Math.clamp(length, SHORT, LONGEST);
    secondsForAStep = secondsInAll / STEPS;
  }

  double length() {
    return length;
  }

  /// @param overhead the seconds that it takes to set up a step
  double patienceSeconds(double overhead) {
    return pace(overhead) * (1 + failures);
  }

  void succeeded(double seconds, double overhead) {
    failures = 0;
    if (seconds < pace(overhead) / 4) {
      length = Math.min(LONGEST, (seconds < overhead ? 2 : 1.4) * length);
    } else if (seconds > pace(overhead) / 2 && length > SHORT) {
      length = Math.max(SHORT, 0.7 * length);
    }
  }

  /// The seconds that a step should take.
  private double pace(double overhead) {
    return Math.max(secondsForAStep, 10 * overhead);
  }

  void failed() {
    if (length > SHORT) {
      length = Math.max(SHORT, length / 2);
    } else if (failures++ > 0) {
      length = Math.max(SHORTEST, length / 2);
    }
  }
}
