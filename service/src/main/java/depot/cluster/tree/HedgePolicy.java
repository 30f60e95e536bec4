package depot.cluster.tree;

/// Decides how long a call to a live node may take before it is hedged, from how long the other
/// calls of the operation took.
///
/// No call is hedged until one has ended: the operation is heavy or the cluster is overloaded, and
/// to repeat the work would make either worse.
final class HedgePolicy {
  private static final double FIRST_CALL_SLACK_SECONDS = 0.3;
  private static final double LATER_CALL_SLACK_SECONDS = 3;
  private static final double TYPICAL_TIME_FACTOR = 3;

  /// Among so many tasks some are always on slow machines. The last of them are hedged soon after
  /// the rest are done, as MapReduce does.
  private static final int MIN_TASKS_FOR_TAIL = 100;

  private static final double TAIL_SHARE = 0.06;
  private static final double TAIL_TIME_FACTOR = 1.2;

  private double tailSeconds = Double.POSITIVE_INFINITY;
  private double anyDoneSeconds = Double.POSITIVE_INFINITY;
  private double halfDoneSeconds = Double.POSITIVE_INFINITY;

  /// @param alone there is only one call, so there will never be another to compare it with
  void note(double seconds, int tasksDone, int tasks, boolean alone) {
    if (tasksDone > 0 || alone) {
      anyDoneSeconds = Math.min(anyDoneSeconds, seconds);
    }
    if (tasks >= MIN_TASKS_FOR_TAIL && tasks - tasksDone <= TAIL_SHARE * tasks) {
      tailSeconds = Math.min(tailSeconds, seconds);
    }
    if (2 * tasksDone >= tasks) {
      halfDoneSeconds = Math.min(halfDoneSeconds, seconds);
    }
  }

  /// A hedge gets more slack, since a partition that is slow on two replicas is probably large. An
  /// inner node gets twice a leaf's time, in which to hedge for itself.
  double hedgeAfterSeconds(TreeBranch branch, boolean firstCall) {
    double typical = Double.isFinite(halfDoneSeconds) ? halfDoneSeconds : 2 * anyDoneSeconds;
    boolean comparable = firstCall && Double.isFinite(halfDoneSeconds);
    double slack = comparable ? FIRST_CALL_SLACK_SECONDS : LATER_CALL_SLACK_SECONDS;
    double usual = (branch.leaf() ? 1 : 2) * (slack + TYPICAL_TIME_FACTOR * typical);
    // A hedge in the tail may meet a slow machine too, and then goes to the third replica.
    return branch.leaf()
        ? Math.min(usual, (firstCall ? 1 : 2) * TAIL_TIME_FACTOR * tailSeconds)
        : usual;
  }
}
