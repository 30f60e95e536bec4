package depot.cluster.jobs;

import depot.search.Deadline;
import java.util.HashMap;
import java.util.Map;

/// Tracks which clients still wait for a request that a planner has taken. Each waiting client's
/// [PlanJobClient] holds a lease, which it renews with every call and releases when its client
/// leaves. If its node dies, the lease expires. Once there is no lease, the request is abandoned
/// for good.
final class Leases {
  /// A client polls four times a second.
  private static final double LEASE_SECONDS = 5;

  private final Deadline clock;
  private final Map<String, Deadline> byClient = new HashMap<>();

  /// A search asks often whether it should stop, so no lock is taken until this, the latest lease,
  /// has expired.
  private volatile Deadline latest;

  private volatile boolean detached;
  private volatile boolean abandoned;

  /// @param clock only its clock is used
  Leases(Deadline clock) {
    this.clock = clock;
    this.latest = clock.fromNow(LEASE_SECONDS);
  }

  /// @param detach the request goes on from now whether or not anybody waits for it
  /// @return false if it is too late: the request is abandoned
  synchronized boolean renew(String client, boolean detach) {
    if (abandoned) {
      return false;
    }
    if (detach) {
      detached = true;
    } else {
      latest = clock.fromNow(LEASE_SECONDS);
      byClient.put(client, latest);
    }
    return true;
  }

  synchronized void release(String client) {
    byClient.remove(client);
    expire();
  }

  /// Ends the request on this planner, even if it is detached.
  synchronized void abandon() {
    abandoned = true;
  }

  boolean isAbandoned() {
    if (!abandoned && !detached && latest.passed()) {
      expire();
    }
    return abandoned;
  }

  private synchronized void expire() {
    byClient.values().removeIf(Deadline::passed);
    abandoned |= !detached && byClient.isEmpty();
  }
}
