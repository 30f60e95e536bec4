package depot.bound;

import depot.search.Deadline;

/// Lets a proof that is under way end a little late. A stage without its proof adds nothing, and
/// one pause of the machine is enough to make the first attempt fall short.
final class Overtime {
  /// As a part of the time that was left at the start.
  private static final double MOST = 0.06;

  private final Deadline due;
  private final Deadline latest;
  private volatile boolean granted;

  Overtime(Deadline due) {
    this.due = due;
    this.latest = due.extendedBy(MOST * due.secondsLeft());
  }

  /// The deadline by which to plan.
  Deadline due() {
    return due;
  }

  /// The deadline at which to abandon work.
  Deadline limit() {
    return latest.orWhen(() -> !granted && due.passed());
  }

  void grant(boolean wanted) {
    granted = wanted;
  }
}
