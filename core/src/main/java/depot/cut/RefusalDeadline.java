package depot.cut;

import depot.search.Deadline;

/// The moment at which a question that still lacks something is refused. No wait reaches far past
/// it, or a few faults in a row would add their waits up.
public record RefusalDeadline(Deadline deadline) {
  /// A cluster answers or refuses a question at most this long after its seconds have passed.
  public static final double PROMISED_GRACE_SECONDS = 10;

  /// How long past the question's seconds a partition may be unreachable. The rest of the promised
  /// time is for the reason to reach the client.
  private static final double GRACE_SECONDS = PROMISED_GRACE_SECONDS - 0.3;

  /// Even the last try must have time to be answered.
  private static final double MIN_WAIT_SECONDS = 1;

  /// A plan that is far overdue was hard to compute, so a wait may last this share of the time that
  /// it is overdue.
  private static final double OVERDUE_WAIT_SHARE = 0.25;

  /// @param asked began with the request, however it was lengthened since for a late start
  public static RefusalDeadline of(Deadline asked, double seconds) {
    return new RefusalDeadline(asked.endingAfter(seconds + GRACE_SECONDS));
  }

  public boolean passed() {
    return deadline.passed();
  }

  /// A wait of this many seconds, or what is left.
  public Deadline allow(double seconds) {
    double left = (deadline.endNanos() - deadline.clock().getAsLong()) / 1e9;
    double least = MIN_WAIT_SECONDS + OVERDUE_WAIT_SHARE * Math.max(0, -left);
    return deadline.fromNow(Math.min(seconds, Math.max(left, least)));
  }

  /// A wait for all that is left.
  public Deadline allowAll() {
    return allow(Math.max(deadline.secondsLeft(), PROMISED_GRACE_SECONDS));
  }
}
