package depot.search.schedule;

import depot.search.Deadline;

/// The timing of an assignment under capacities. It cannot stop early, so one that is overdue grows
/// less exact.
public final class AssignmentSchedule {
  public static final AssignmentSchedule UNTIMED = new AssignmentSchedule(Deadline.NEVER);

  private static final double LATE_SECONDS_PER_DOUBLING = 0.4;

  /// Even a search that is late gives its assignment this long.
  private static final double MIN_SECONDS_IN_SEARCH = 3;

  /// The final cut ages meanwhile.
  private static final double SECONDS_ON_LATER_CUT = 0.6;

  private final Deadline due;

  private AssignmentSchedule(Deadline due) {
    this.due = due;
  }

  public static AssignmentSchedule inSearch(Deadline search) {
    return new AssignmentSchedule(
        search.fromNow(Math.max(MIN_SECONDS_IN_SEARCH, search.secondsLeft())));
  }

  public static AssignmentSchedule onLaterCut(Deadline clock) {
    return new AssignmentSchedule(clock.fromNow(SECONDS_ON_LATER_CUT));
  }

  /// How often the tolerance should have doubled by now.
  public double doublings() {
    return Math.max(0, due.clock().getAsLong() - due.endNanos()) / 1e9 / LATE_SECONDS_PER_DOUBLING;
  }
}
