package depot.client;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.net.URI;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.concurrent.CountDownLatch;

/// Bounds the connections and handshakes of batches. The JDK's client opens a connection for every
/// request that finds none idle, without a limit. So this class keeps count of what that one holds,
/// and a request is given to it only with a [Lease]. A wrong count costs one handshake.
///
/// See journal/decisions/senders-under-overload.md.
final class ConnectionPool {
  static final int MAX_CONNECTIONS_PER_NODE = 256;
  static final int MAX_CONNECTIONS = 4_096;
  static final int MIN_HANDSHAKES = 8;
  static final int MAX_HANDSHAKES = 64;

  /// As long as both the JDK and a node keep an idle connection.
  private static final long IDLE_NANOS = Duration.ofSeconds(30).toNanos();

  /// A handshake with a dead machine takes no processor time, and must not keep others waiting. If
  /// it is this machine that is slow, the limit shrinks instead.
  private static final long HANDSHAKE_COUNTS_NANOS = Duration.ofMillis(500).toNanos();

  private static final long SWEEP_NANOS = Duration.ofSeconds(1).toNanos();

  private static final class Node {
    /// When each idle connection was last used, the oldest first.
    final Deque<Long> idleSinceNanos = new ArrayDeque<>();

    final SequencedSet<Lease> waiting = new LinkedHashSet<>();
    int leased;
    int connecting;

    /// Its connections can at most double in one round trip, so a dead node gets one handshake.
    boolean mayConnect() {
      return leased < MAX_CONNECTIONS_PER_NODE && connecting < Math.max(1, leased - connecting);
    }
  }

  private enum State {
    WAITING,
    CONNECTING,
    CONNECTED,
    ENDED
  }

  /// The use of one connection, for one exchange.
  final class Lease {
    private final Node node;
    private final CountDownLatch granted = new CountDownLatch(1);
    private State state = State.WAITING;
    private long grantedNanos;

    private Lease(Node node) {
      this.node = node;
    }

    boolean await(Duration time) throws InterruptedException {
      if (!granted.await(time.toNanos(), NANOSECONDS)) {
        grantHandshakes();
      }
      return granted.getCount() == 0;
    }

    void connected() {
      noteConnected(this);
    }

    /// After a whole reply, which leaves the connection open.
    void release() {
      noteConnected(this);
      end(this, true);
    }

    /// After a failure, which closes the connection.
    void discard() {
      end(this, false);
    }

    /// For a lease that has not been used, whether or not it has been granted.
    void withdraw() {
      end(this, true);
    }
  }

  private final Duration connectTimeout;
  private final Map<URI, Node> nodes = new HashMap<>();
  private final DelayLimit handshakeLimit =
      new DelayLimit(MIN_HANDSHAKES, MIN_HANDSHAKES, MAX_HANDSHAKES);

  /// The oldest first.
  private final SequencedSet<Lease> handshakes = new LinkedHashSet<>();

  /// They take turns.
  private final SequencedSet<Node> wantingConnections = new LinkedHashSet<>();

  private int connections;
  private long sweptNanos = System.nanoTime();

  ConnectionPool(Duration connectTimeout) {
    this.connectTimeout = connectTimeout;
  }

  /// Granted at once if a connection is idle, or else with the first that is returned or may be
  /// opened.
  synchronized Lease request(URI url) {
    var lease = new Lease(nodes.computeIfAbsent(url, _ -> new Node()));
    lease.node.waiting.addLast(lease);
    serve(lease.node);
    return lease;
  }

  synchronized Optional<Lease> tryLease(URI url) {
    Lease lease = request(url);
    if (lease.state == State.WAITING) {
      lease.withdraw();
      return Optional.empty();
    }
    return Optional.of(lease);
  }

  synchronized boolean hasIdleConnection(URI url) {
    Node node = nodes.get(url);
    if (node != null) {
      expire(node);
    }
    return node != null && !node.idleSinceNanos.isEmpty();
  }

  /// The exchanges that are under way at a node, or wait for it.
  synchronized int demandAt(URI url) {
    Node node = nodes.get(url);
    return node == null ? 0 : node.leased + node.waiting.size();
  }

  private synchronized void noteConnected(Lease lease) {
    if (lease.state == State.CONNECTING) {
      handshakeLimit.note(System.nanoTime() - lease.grantedNanos, connectTimeout);
      endHandshake(lease);
      lease.state = State.CONNECTED;
      serve(lease.node);
    }
  }

  private synchronized void end(Lease lease, boolean sound) {
    Node node = lease.node;
    switch (lease.state) {
      case WAITING -> node.waiting.remove(lease);
      case CONNECTING -> {
        endHandshake(lease);
        node.leased--;
        connections--;
      }
      case CONNECTED -> {
        node.leased--;
        if (sound) {
          node.idleSinceNanos.addLast(System.nanoTime());
        } else {
          // The node may have restarted, which has closed the idle ones too.
          connections -= 1 + node.idleSinceNanos.size();
          node.idleSinceNanos.clear();
        }
      }
      case ENDED -> {}
    }
    lease.state = State.ENDED;
    serve(node);
  }

  private void endHandshake(Lease lease) {
    handshakes.remove(lease);
    lease.node.connecting--;
  }

  private void serve(Node node) {
    expire(node);
    while (!node.waiting.isEmpty() && !node.idleSinceNanos.isEmpty()) {
      node.idleSinceNanos.removeFirst();
      grant(node.waiting.removeFirst(), State.CONNECTED);
    }
    if (!node.waiting.isEmpty()) {
      wantingConnections.add(node);
    }
    grantHandshakes();
  }

  private synchronized void grantHandshakes() {
    long now = System.nanoTime();
    while (!handshakes.isEmpty()
        && now - handshakes.getFirst().grantedNanos > HANDSHAKE_COUNTS_NANOS) {
      handshakes.removeFirst();
    }
    if (now - sweptNanos > SWEEP_NANOS) {
      sweptNanos = now;
      nodes.values().forEach(this::expire);
    }
    while (!wantingConnections.isEmpty()
        && handshakes.size() < handshakeLimit.value()
        && connections < MAX_CONNECTIONS) {
      Node node = wantingConnections.removeFirst();
      if (!node.waiting.isEmpty() && node.mayConnect()) {
        Lease lease = node.waiting.removeFirst();
        node.connecting++;
        connections++;
        handshakes.addLast(lease);
        grant(lease, State.CONNECTING);
        wantingConnections.addLast(node);
      }
    }
  }

  private static void grant(Lease lease, State state) {
    lease.state = state;
    lease.grantedNanos = System.nanoTime();
    lease.node.leased++;
    lease.granted.countDown();
  }

  private void expire(Node node) {
    long now = System.nanoTime();
    while (!node.idleSinceNanos.isEmpty() && now - node.idleSinceNanos.getFirst() > IDLE_NANOS) {
      node.idleSinceNanos.removeFirst();
      connections--;
    }
  }
}
