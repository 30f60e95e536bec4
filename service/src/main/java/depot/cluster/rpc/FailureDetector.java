package depot.cluster.rpc;

import depot.raft.AdaptiveTimeout;
import depot.runtime.Starvation;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;

/// Tells a dead or paused node from a busy one, by pinging it, and remembers the result.
///
/// A plan makes dozens of round trips, and only the first should wait for a paused node. No ping is
/// sent unless someone is waiting on a node or wants to use a suspected one, so an idle cluster is
/// quiet. A wrong suspicion costs some repeated work and never a wrong answer.
public final class FailureDetector {
  private static final Duration MIN_PING_INTERVAL = Duration.ofMillis(200);

  /// Sends one ping, and waits for its reply.
  interface Pinger {
    void ping(String node, Duration timeout) throws RpcException;
  }

  /// The latest ping to a node.
  ///
  /// @param failed whether the latest ping or long call to have ended went unanswered
  /// @param repeatedNanos when it was last [repeated][#repeatIfDue], or else sent
  private record Ping(long sentNanos, boolean inFlight, boolean failed, long repeatedNanos) {
    Ping(long sentNanos, boolean inFlight, boolean failed) {
      this(sentNanos, inFlight, failed, sentNanos);
    }

    Ping withFailed(boolean failed) {
      return new Ping(sentNanos, inFlight, failed, repeatedNanos);
    }
  }

  private final String self;
  private final Pinger pinger;
  private final LongSupplier nanoClock;
  private final AdaptiveTimeout adaptiveTimeout;
  private final Map<String, Ping> pings = new ConcurrentHashMap<>();
  private final Map<String, Long> lastReplyNanos = new ConcurrentHashMap<>();

  FailureDetector(String self, Pinger pinger, LongSupplier nanoClock) {
    this.self = self;
    this.pinger = pinger;
    this.nanoClock = nanoClock;
    this.adaptiveTimeout = new AdaptiveTimeout(nanoClock);
  }

  /// Whether a node should be avoided for now. If so it is pinged again, so that it can return.
  public boolean isSuspected(String node) {
    Ping ping = pings.get(node);
    boolean suspected =
        ping != null
            && (ping.failed()
                || (ping.inFlight()
                    && nanoClock.getAsLong() - ping.sentNanos() > suspectAfter().toNanos()));
    if (suspected) {
      probe(node);
    }
    return suspected;
  }

  /// Whether a node is more than slow: its latest ping or long call ended with no reply, or another
  /// node has said so and it has not answered since.
  public boolean hasFailed(String node) {
    Ping ping = pings.get(node);
    return ping != null && ping.failed();
  }

  /// Those of the nodes that are not suspected, in the same order.
  public List<String> unsuspected(List<String> nodes) {
    return nodes.stream().filter(node -> !isSuspected(node)).toList();
  }

  /// Pings a node in the background, unless that has just been done.
  public void probe(String node) {
    long now = nanoClock.getAsLong();
    Ping last = pings.get(node);
    if (last != null && last.inFlight()) {
      repeatIfDue(node, last, now);
      return;
    }
    if (node.equals(self) || (last != null && now - last.sentNanos() < pingIntervalNanos())) {
      return;
    }
    var next = new Ping(now, true, last != null && last.failed());
    if (last == null ? pings.putIfAbsent(node, next) == null : pings.replace(node, last, next)) {
      Thread.startVirtualThread(() -> end(node, next, !answersPing(node, next.failed())));
    }
  }

  /// A ping may be given many times the usual time. One that was lost must not keep a node
  /// suspected for all of it: the partitions there would count as unavailable.
  private void repeatIfDue(String node, Ping slow, long now) {
    if (now - slow.repeatedNanos() > Timeouts.SLOW_CALL.toNanos()
        && pings.replace(node, slow, new Ping(slow.sentNanos(), true, slow.failed(), now))) {
      Thread.startVirtualThread(() -> {
        try {
          pinger.ping(node, Timeouts.SLOW_CALL);
          end(node, slow, false);
        } catch (RpcException _) {
          // The first has longer, and decides.
        }
      });
    }
  }

  /// Has no effect if the ping has ended already, by the answer to a repeat.
  private void end(String node, Ping ping, boolean failed) {
    pings.computeIfPresent(
        node,
        (_, last) ->
            last.inFlight() && last.sentNanos() == ping.sentNanos()
                ? new Ping(ping.sentNanos(), false, failed)
                : last);
  }

  /// The same for a call that is slow. A node that has just answered another call needs no ping.
  public void probeIfQuiet(String node) {
    Long repliedNanos = lastReplyNanos.get(node);
    Duration quietAfter = stretchIfStarved(Timeouts.PING_AFTER, Timeouts.CALL);
    if (repliedNanos == null || nanoClock.getAsLong() - repliedNanos >= quietAfter.toNanos()) {
      probe(node);
    }
  }

  /// Any reply shows that a node is back.
  void noteReply(String node) {
    lastReplyNanos.put(node, nanoClock.getAsLong());
    Ping last = pings.get(node);
    if (last != null && last.failed()) {
      pings.replace(node, last, last.withFailed(false));
    }
  }

  /// After a long call that got no reply, the node is suspected until it answers the ping.
  /// Otherwise the caller's next attempt would wait for the same paused node again.
  void noteFailure(String node, RpcException.Kind kind, Duration timeout) {
    if (kind == RpcException.Kind.OVERLOADED || node.equals(self)) {
      return;
    }
    if (kind == RpcException.Kind.NO_REPLY && timeout.compareTo(suspectAfter()) > 0) {
      suspect(node);
    } else {
      probe(node);
    }
  }

  /// Suspects a node until it answers a ping, as when another node has found it silent.
  public void suspect(String node) {
    if (!node.equals(self)) {
      var due = new Ping(nanoClock.getAsLong() - pingIntervalNanos(), false, true);
      pings.merge(node, due, (last, _) -> last.inFlight() ? last.withFailed(true) : due);
      probe(node);
    }
  }

  /// Lengthens a wait after which a node is given up, if live nodes have lately been slow.
  public Duration stretch(Duration usual) {
    return adaptiveTimeout.stretchForFailover(usual);
  }

  /// The same, and further if this process lacks processor time, up to a limit.
  public Duration stretchIfStarved(Duration usual, Duration limit) {
    Duration stretched = Starvation.OF_PROCESS.stretch(stretch(usual));
    return stretched.compareTo(limit) < 0 ? stretched : limit;
  }

  /// For attempts that begin now.
  public Backoff backoff() {
    return new Backoff(Starvation.OF_PROCESS::stretch, nanoClock);
  }

  private static long pingIntervalNanos() {
    return Starvation.OF_PROCESS.stretch(MIN_PING_INTERVAL).toNanos();
  }

  private Duration suspectAfter() {
    return stretch(Timeouts.PING);
  }

  private boolean answersPing(String node, boolean failedBefore) {
    try {
      long sentNanos = nanoClock.getAsLong();
      pinger.ping(node, adaptiveTimeout.stretch(Timeouts.SLOW_CALL));
      adaptiveTimeout.noteArrival(sentNanos, failedBefore);
      return true;
    } catch (RpcException e) {
      return e.kind() == RpcException.Kind.OVERLOADED;
    }
  }
}
