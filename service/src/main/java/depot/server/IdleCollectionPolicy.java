package depot.server;

/// Decides, at the end of each period, whether a [HeapTrimmer] collects the garbage of earlier
/// work. On a one-core machine that stops a node for up to half a second. See
/// journal/decisions/one-core-machines.md.
final class IdleCollectionPolicy {
  /// A long search asks nothing for a while, and one question often follows another.
  private static final int QUIET_PERIODS_AFTER_PLAN = 6;

  /// It collects in the first of these and in the last. Raft logs are trimmed and release their
  /// cache half a minute after the work ends.
  private static final int IDLE_PERIODS_AFTER_WORK = 5;

  private int quietPeriodsDue;
  private int idlePeriodsDue;

  /// @param grown whether the heap has grown since the last such collection
  /// @param idle whether the period took little processor time
  /// @param planned whether it had a pin or a query
  boolean collectsAfter(boolean grown, boolean idle, boolean planned) {
    idlePeriodsDue = grown ? IDLE_PERIODS_AFTER_WORK : idlePeriodsDue;
    quietPeriodsDue = planned ? QUIET_PERIODS_AFTER_PLAN : Math.max(0, quietPeriodsDue - 1);
    if (!idle || quietPeriodsDue > 0 || idlePeriodsDue == 0) {
      return false;
    }
    idlePeriodsDue--;
    return idlePeriodsDue == IDLE_PERIODS_AFTER_WORK - 1 || idlePeriodsDue == 0;
  }
}
