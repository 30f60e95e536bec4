package depot.planner;

import java.util.ArrayDeque;
import java.util.Deque;

/// What one planner has measured of the work that follows its searches, so that the next can end in
/// time for it. These are hints: a wrong one costs time or quality, and never truth. Safe for any
/// number of threads. See journal/decisions/last-step.md.
public final class LastStepTimes {
  private static final int MAX_COMMITS = 9;
  private static final int MAX_PLANS = 32;
  private static final int MAX_SIMILAR_PLANS = 5;

  /// Saving a body on another machine takes no longer than a commit, apart from its bytes.
  private static final int COMMITS_TO_PUBLISH = 2;

  /// Reading the catalog's clock takes up to half a commit, and a reservation takes one.
  private static final double COMMITS_BESIDE_PIN = 1.5;

  /// A slower pin or commit waited for an election or for cold code, which the next will not.
  private static final double MAX_TYPICAL_SECONDS = 0.4;

  /// With no similar plan to go by, the code of the last step may not be compiled yet.
  private static final double FIRST_PLAN_SHARE = 0.04;

  /// A plan that was very late met a failure. It may cost later plans only this share of their
  /// time.
  private static final double MAX_OVERRUN_SHARE = 0.1;

  private static final double MAX_OVERRUN_SECONDS = 2;

  /// @param neededSeconds from the end of its search's time until it was published
  private record TimedPlan(double askedSeconds, double neededSeconds) {}

  private final Deque<Double> commits = new ArrayDeque<>();
  private final Deque<TimedPlan> plans = new ArrayDeque<>();

  /// Notes how long this planner waited for one commit of the catalog.
  public synchronized void noteCommit(double seconds) {
    keepLatest(commits, seconds, MAX_COMMITS);
  }

  synchronized void notePlan(double askedSeconds, double neededSeconds) {
    keepLatest(plans, new TimedPlan(askedSeconds, neededSeconds), MAX_PLANS);
  }

  /// How long it should take to read the clock, pin and reserve.
  ///
  /// @param pinSeconds the time of the plan's first pin
  synchronized double finalCutSeconds(double pinSeconds) {
    return commits.isEmpty()
        ? 0
        : Math.min(pinSeconds, MAX_TYPICAL_SECONDS) + COMMITS_BESIDE_PIN * commitSeconds();
  }

  /// How long before a question's end its search should have finished the final audit.
  synchronized double marginSeconds(double askedSeconds) {
    if (commits.isEmpty()) {
      return 0;
    }
    double trips = COMMITS_TO_PUBLISH * commitSeconds();
    double[] needed =
        plans.stream()
            .filter(plan ->
                plan.askedSeconds() <= 2 * askedSeconds && askedSeconds <= 2 * plan.askedSeconds())
            .limit(MAX_SIMILAR_PLANS)
            .mapToDouble(TimedPlan::neededSeconds)
            .sorted()
            .toArray();
    // The lower median: cold plans, and those that met a failure, come several in a row.
    double overrun =
        needed.length == 0
            ? FIRST_PLAN_SHARE * askedSeconds
            : needed[(needed.length - 1) / 2] - trips;
    return trips
        + Math.clamp(overrun, 0, Math.min(MAX_OVERRUN_SECONDS, MAX_OVERRUN_SHARE * askedSeconds));
  }

  private double commitSeconds() {
    return Math.min(
        commits.stream().sorted().toList().get((commits.size() - 1) / 2), MAX_TYPICAL_SECONDS);
  }

  private static <T> void keepLatest(Deque<T> latestFirst, T value, int limit) {
    latestFirst.addFirst(value);
    if (latestFirst.size() > limit) {
      latestFirst.removeLast();
    }
  }
}
