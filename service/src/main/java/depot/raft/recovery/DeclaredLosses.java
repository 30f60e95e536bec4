package depot.raft.recovery;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/// Which peers a starting replica need not wait for.
///
/// "X is lost" is a statement about one moment: X may return, and acknowledge entries together with
/// this node. So it covers a replica only if the replica has not run since that moment. Those
/// entries are then safe even if no withdrawal arrives, and no disk or cache can bring an old
/// declaration back.
public final class DeclaredLosses {
  private final Map<String, Long> lostAsOfNanos = new ConcurrentHashMap<>();
  private final Map<String, Long> stoppedAtNanos = new ConcurrentHashMap<>();

  public void declare(String peer, long asOfNanos) {
    lostAsOfNanos.merge(peer, asOfNanos, (old, given) -> given - old > 0 ? given : old);
  }

  public void withdraw(String peer) {
    lostAsOfNanos.remove(peer);
  }

  /// Call it whenever a group's replica has stopped running.
  public void noteStopped(String group) {
    stoppedAtNanos.put(group, System.nanoTime());
  }

  /// Whether the group's replica, which is not running, may start without hearing from the peer.
  public boolean covers(String group, String peer) {
    Long asOf = lostAsOfNanos.get(peer);
    Long stoppedAt = stoppedAtNanos.get(group);
    return asOf != null && (stoppedAt == null || asOf - stoppedAt > 0);
  }
}
