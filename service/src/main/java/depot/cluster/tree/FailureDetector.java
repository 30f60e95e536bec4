package depot.cluster.tree;

import depot.cluster.catalog.Member;
import depot.cluster.catalog.Topology;
import depot.cluster.rpc.RpcException;
import depot.cluster.rpc.RpcTransport;
import depot.raft.AdaptiveTimeout;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;

/// Tells a silent node from a busy one, by pinging it, and remembers the silent.
///
/// A plan makes dozens of round trips, and only the first should wait for a paused node. Nothing is
/// sent unless someone is waiting on a node or wants to use a suspect, so an idle cluster is quiet.
/// A wrong verdict costs some repeated work and never a wrong answer.
public final class FailureDetector {
  private static final String METHOD = "tree.ping";
  private static final Duration SILENCE = Duration.ofMillis(500);
  private static final long PING_GAP_NANOS = Duration.ofMillis(200).toNanos();
  private static final Duration PING_TIMEOUT = Duration.ofSeconds(3);

  /// The latest ping to a node.
  ///
  /// @param failed whether the latest one to have ended went unanswered
  private record Ping(long sentNanos, boolean underWay, boolean failed) {}

  private final Topology topology;
  private final RpcTransport wire;
  private final LongSupplier nanoClock;
  private final AdaptiveTimeout tempo;
  private final Map<String, Ping> pings = new ConcurrentHashMap<>();

  public FailureDetector(Topology topology, RpcTransport wire, LongSupplier nanoClock) {
    this.topology = topology;
    this.wire = wire;
    this.nanoClock = nanoClock;
    this.tempo = new AdaptiveTimeout(nanoClock);
    wire.handle(METHOD, request -> request);
  }

  /// Whether a node is best left alone for now. If so it is pinged again, so that it can return.
  public boolean contains(String node) {
    Ping ping = pings.get(node);
    boolean suspect =
        ping != null
            && (ping.failed()
                || (ping.underWay()
                    && nanoClock.getAsLong() - ping.sentNanos()
                        > tempo.stretch(SILENCE).toNanos()));
    if (suspect) {
      check(node);
    }
    return suspect;
  }

  /// Pings a node in the background, unless that has just been done.
  public void check(String node) {
    long now = nanoClock.getAsLong();
    Ping last = pings.get(node);
    if (node.equals(topology.self().id())
        || (last != null && (last.underWay() || now - last.sentNanos() < PING_GAP_NANOS))) {
      return;
    }
    var next = new Ping(now, true, last != null && last.failed());
    if (last == null ? pings.putIfAbsent(node, next) == null : pings.replace(node, last, next)) {
      Thread.startVirtualThread(() -> pings.put(node, new Ping(now, false, !answers(node))));
    }
  }

  private boolean answers(String node) {
    Optional<Member> member = topology.map().member(node);
    if (member.isEmpty()) {
      topology.doubt();
      return false;
    }
    try {
      long sentNanos = nanoClock.getAsLong();
      wire.call(member.get().endpoint(), METHOD, new byte[0], tempo.stretch(PING_TIMEOUT));
      tempo.noteArrival(sentNanos);
      return true;
    } catch (RpcException e) {
      return e.kind() == RpcException.Kind.OVERLOADED;
    }
  }
}
