package depot.cluster.jobs;

import depot.search.Deadline;
import java.util.HashMap;
import java.util.Map;

/// Who still wants a request that a planner has taken. Each waiting client's [PlanJobClient] holds
/// a lease, which it renews with every call and releases when its client leaves. If its node dies,
/// the lease runs out. Once there is no lease, the request is abandoned for good.
final class Leases {
  /// A follower calls four times a second.
  private static final double LEASE_SECONDS = 5;

  private final Deadline clock;
  private final Map<String, Deadline> byFollower = new HashMap<>();

  /// A search asks often whether it should stop, so that takes no lock until this has passed.
  private volatile Deadline longest;

  private volatile boolean detached;
  private volatile boolean abandoned;

  /// @param clock only its clock is used
  Leases(Deadline clock) {
    this.clock = clock;
    this.longest = clock.fromNow(LEASE_SECONDS);
  }

  /// @param detach the request goes on from now whether or not anybody waits for it
  /// @return false if it is too late: the request is abandoned
  synchronized boolean renew(String follower, boolean detach) {
    if (abandoned) {
      return false;
    }
    if (detach) {
      detached = true;
    } else {
      longest = clock.fromNow(LEASE_SECONDS);
      byFollower.put(follower, longest);
    }
    return true;
  }

  synchronized void release(String follower) {
    byFollower.remove(follower);
    expire();
  }

  boolean isAbandoned() {
    if (!abandoned && !detached && longest.passed()) {
      expire();
    }
    return abandoned;
  }

  private synchronized void expire() {
    byFollower.values().removeIf(Deadline::passed);
    abandoned |= !detached && byFollower.isEmpty();
  }
}
