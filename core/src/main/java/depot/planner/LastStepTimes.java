package depot.planner;

import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.List;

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

  /// About two round trips between zones.
  private static final double GUESSED_COMMIT_SECONDS = 0.1;

  /// With no similar plan to go by, the code of the last step may not be compiled yet.
  private static final double FIRST_PLAN_SHARE = 0.04;

  /// A plan that was very late met a failure. It may cost later plans only this share of their
  /// time.
  private static final double MAX_OVERRUN_SHARE = 0.1;

  private static final double MAX_OVERRUN_SECONDS = 2;

  /// From this many seconds on, a second less of search costs under 0.001 of the factor. So a plan
  /// leaves the time that the slowest of the last few needed, and not the median. See
  /// journal/decisions/several-planners.md.
  private static final double MIN_LONG_SECONDS = 8;

  private static final int MAX_SIMILAR_LONG_PLANS = 8;
  private static final double FIRST_LONG_PLAN_SECONDS = 1;
  private static final double LONG_PLAN_SLACK_SECONDS = 0.3;
  private static final double MAX_LONG_OVERRUN_SHARE = 0.15;

  /// A final cut that is begun sooner would keep other plans waiting.
  private static final double MAX_FINAL_CUT_SECONDS = 1.5;

  /// @param neededSeconds from the end of its search's time until it was published
  private record TimedPlan(double askedSeconds, double neededSeconds) {}

  private final Deque<Double> commits = new ArrayDeque<>();
  private final Deque<TimedPlan> plans = new ArrayDeque<>();
  private final Deque<Double> finalCuts = new ArrayDeque<>();
  private final Deque<Double> publications = new ArrayDeque<>();

  /// Notes how long this planner waited for one commit of the catalog.
  public synchronized void noteCommit(double seconds) {
    keepLatest(commits, seconds, MAX_COMMITS);
  }

  /// For a planner that will publish through a catalog, and may not have timed a commit yet.
  public synchronized void expectCommits() {
    if (commits.isEmpty()) {
      noteCommit(GUESSED_COMMIT_SECONDS);
    }
  }

  synchronized void notePlan(double askedSeconds, double neededSeconds) {
    keepLatest(plans, new TimedPlan(askedSeconds, neededSeconds), MAX_PLANS);
  }

  synchronized void notePublication(double seconds) {
    keepLatest(publications, seconds, MAX_SIMILAR_LONG_PLANS);
  }

  /// How long it may take to save and list a plan whose certificate was not sent ahead.
  synchronized double publicationSeconds() {
    return publications.isEmpty()
        ? FIRST_LONG_PLAN_SECONDS
        : Math.min(Collections.max(publications), FIRST_LONG_PLAN_SECONDS);
  }

  synchronized void noteFinalCut(double seconds) {
    keepLatest(finalCuts, seconds, MAX_SIMILAR_PLANS);
  }

  /// How long it should take to read the clock, pin, reserve and ask for the cut's ancestry.
  ///
  /// @param pinSeconds the time of the plan's first pin
  synchronized double finalCutSeconds(double pinSeconds) {
    if (commits.isEmpty()) {
      return 0;
    }
    // Thousands of shards take about a second. A pin that took much longer has met a failure.
    double pin = pinSeconds <= MAX_FINAL_CUT_SECONDS ? pinSeconds : MAX_TYPICAL_SECONDS;
    return Math.max(
        pin + COMMITS_BESIDE_PIN * commitSeconds(),
        finalCuts.isEmpty() ? 0 : Math.min(lowerMedian(finalCuts), MAX_FINAL_CUT_SECONDS));
  }

  /// How long before a question's end its search should have finished the final audit.
  synchronized double marginSeconds(double askedSeconds) {
    if (commits.isEmpty()) {
      return 0;
    }
    double trips = COMMITS_TO_PUBLISH * commitSeconds();
    boolean isLong = askedSeconds >= MIN_LONG_SECONDS;
    List<Double> needed =
        plans.stream()
            .filter(plan ->
                plan.askedSeconds() <= 2 * askedSeconds && askedSeconds <= 2 * plan.askedSeconds())
            .limit(isLong ? MAX_SIMILAR_LONG_PLANS : MAX_SIMILAR_PLANS)
            .map(TimedPlan::neededSeconds)
            .toList();
    double overrun =
        needed.isEmpty()
            ? Math.max(FIRST_PLAN_SHARE * askedSeconds, isLong ? FIRST_LONG_PLAN_SECONDS : 0)
            : (isLong ? Collections.max(needed) + LONG_PLAN_SLACK_SECONDS : lowerMedian(needed))
                - trips;
    double share = isLong ? MAX_LONG_OVERRUN_SHARE : MAX_OVERRUN_SHARE;
    return trips + Math.clamp(overrun, 0, Math.min(MAX_OVERRUN_SECONDS, share * askedSeconds));
  }

  private double commitSeconds() {
    return Math.min(lowerMedian(commits), MAX_TYPICAL_SECONDS);
  }

  /// The lower one, since cold steps, and those that met a failure, come several in a row.
  private static double lowerMedian(Collection<Double> seconds) {
    return seconds.stream().sorted().toList().get((seconds.size() - 1) / 2);
  }

  private static <T> void keepLatest(Deque<T> latestFirst, T value, int limit) {
    latestFirst.addFirst(value);
    if (latestFirst.size() > limit) {
      latestFirst.removeLast();
    }
  }
}
