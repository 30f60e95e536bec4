package depot.search.schedule;

import depot.search.Deadline;

/// Lets a search outlast its span while it concludes. A stage that is stopped before its proof or
/// its audit adds nothing. Safe to share between threads.
final class Overtime {
  private final Scheduler scheduler;
  private final double maxSeconds;
  private volatile Deadline granted;

  Overtime(Scheduler scheduler, double maxSeconds) {
    this.scheduler = scheduler;
    this.maxSeconds = maxSeconds;
    this.granted = scheduler.deadline();
  }

  /// The search's span, and as much more as is granted at any moment.
  Scheduler span() {
    return scheduler.with(scheduler.deadline().extendedBy(maxSeconds).orWhen(this::isUsedUp));
  }

  /// Grants all of it, or none.
  void grant(boolean all) {
    grantUpTo(all ? maxSeconds : 0);
  }

  void grantUpTo(double seconds) {
    granted = scheduler.deadline().extendedBy(seconds);
  }

  private boolean isUsedUp() {
    return granted.passed();
  }
}
