package depot.lab.simulation;

import depot.runtime.Timing;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;

/// The time that a machine spends on calls and TLS handshakes. It stands in for the server's queues
/// too: calls, the handshakes of hubs and those of others take turns, and a connection that would
/// wait too long is refused.
final class SimulatedProcessor {
  /// Measured on a node that has just started, for either end.
  private static final Duration HANDSHAKE = Duration.ofMillis(15);

  private static final Duration CALL = Duration.ofNanos(500_000);
  private static final Duration REFUSAL = Duration.ofNanos(100_000);

  private record Work(String name, Duration cost, BooleanSupplier isWanted, Runnable done) {}

  private final EventLoop loop;
  private final double cores;
  private final Queue<Work> calls = new ArrayDeque<>();
  private final Queue<Work> hubsHandshakes = new ArrayDeque<>();
  private final Queue<Work> handshakes = new ArrayDeque<>();
  private final List<Queue<Work>> queues = List.of(calls, hubsHandshakes, handshakes);
  private int turn;
  private boolean busy;
  private final Map<String, Long> spentNanos = new TreeMap<>();

  SimulatedProcessor(EventLoop loop, double cores) {
    this.loop = loop;
    this.cores = cores;
  }

  /// The nanoseconds of one core since the last call, by the kind of work and the call's method.
  Map<String, Long> takeSpent() {
    var all = new TreeMap<>(spentNanos);
    spentNanos.clear();
    return all;
  }

  void serveCall(String method, Runnable done) {
    add(calls, new Work(method, CALL, () -> true, done));
  }

  void beginHandshake(String method, Runnable done) {
    add(hubsHandshakes, new Work("own handshake for " + method, HANDSHAKE, () -> true, done));
  }

  /// @param isOpen a connection that is closed while it waits costs nothing
  void acceptHandshake(
      String method, boolean ofHub, BooleanSupplier isOpen, Runnable done, Runnable refused) {
    double waitNanos = handshakes.size() * HANDSHAKE.toNanos() / cores;
    if (!ofHub && waitNanos > 2.0 * Timing.Http.MAX_HANDSHAKE_TURN_WAIT.toNanos()) {
      add(calls, new Work("refusal", REFUSAL, () -> true, refused));
    } else {
      add(
          ofHub ? hubsHandshakes : handshakes,
          new Work("handshake for " + method, HANDSHAKE, isOpen, done));
    }
  }

  private void add(Queue<Work> queue, Work work) {
    queue.add(work);
    if (!busy) {
      next();
    }
  }

  /// A queue's turn lasts as long as one handshake, as with threads that share the cores.
  private void next() {
    busy = queues.stream().anyMatch(queue -> !queue.isEmpty());
    if (!busy) {
      return;
    }
    Queue<Work> queue = queues.get(turn++ % queues.size());
    long nanos = 0;
    while (nanos < HANDSHAKE.toNanos() && !queue.isEmpty()) {
      Work work = queue.remove();
      if (work.isWanted.getAsBoolean()) {
        spentNanos.merge(work.name, work.cost.toNanos(), Long::sum);
        nanos += work.cost.toNanos();
        loop.after((long) (nanos / cores), work.done);
      }
    }
    loop.after((long) (nanos / cores), this::next);
  }
}
