package depot.cluster.rpc;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Logs peers whose TLS, secret, version or cluster does not fit this node's. Callers treat such a
/// peer as down and retry without logging, but only an operator can fix it. There may be thousands,
/// so the log is rate limited.
final class RejectedPeerLog {
  private static final Logger log = LoggerFactory.getLogger(RejectedPeerLog.class);
  private static final long MIN_LOG_INTERVAL_NANOS = Duration.ofSeconds(30).toNanos();

  private final AtomicLong quietUntilNanos = new AtomicLong(System.nanoTime());

  void note(RpcEndpoint node, String reason) {
    note("the node at " + node.address(), reason);
  }

  void note(String peer, String reason) {
    long now = System.nanoTime();
    long until = quietUntilNanos.get();
    if (now - until >= 0 && quietUntilNanos.compareAndSet(until, now + MIN_LOG_INTERVAL_NANOS)) {
      log.warn("Cannot work with {}: {}", peer, reason);
    }
  }
}
