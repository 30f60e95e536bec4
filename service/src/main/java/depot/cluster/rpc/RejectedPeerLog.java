package depot.cluster.rpc;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Logs peers whose TLS, secret, version or cluster does not fit this node's. Callers take such a
/// peer for one that is down, and keep trying in silence, but only an operator can put it right.
/// There may be thousands, so there is one line now and then.
final class RejectedPeerLog {
  private static final Logger log = LoggerFactory.getLogger(RejectedPeerLog.class);
  private static final long QUIET_NANOS = Duration.ofSeconds(30).toNanos();

  private final AtomicLong quietUntilNanos = new AtomicLong(System.nanoTime());

  void note(RpcEndpoint node, String trouble) {
    note("the node at " + node.address(), trouble);
  }

  void note(String peer, String trouble) {
    long now = System.nanoTime();
    long until = quietUntilNanos.get();
    if (now - until >= 0 && quietUntilNanos.compareAndSet(until, now + QUIET_NANOS)) {
      log.warn("Cannot work with {}: {}", peer, trouble);
    }
  }
}
