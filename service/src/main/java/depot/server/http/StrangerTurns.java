package depot.server.http;

import depot.runtime.Threads;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Runs the reads and writes of connections that have shown no token, a few at once, and for each
/// address in turn. Virtual threads get their cores in order of arrival, so otherwise thousands of
/// them could be ahead of every step of every other request.
///
/// None is refused. A step has a virtual thread of its own, and must [end its turn][#endCurrent]
/// before it waits for its caller or is held back.
final class StrangerTurns {
  /// Each takes about a slice of time. With fewer, new callers would queue on a busy machine.
  static final int MAX_AT_ONCE = 64;

  private static final Logger log = LoggerFactory.getLogger(StrangerTurns.class);
  private static final ScopedValue<Turn> CURRENT = ScopedValue.newInstance();

  /// Only its own thread uses it.
  private final class Turn {
    private boolean ended;

    void end() {
      if (!ended) {
        ended = true;
        passOn();
      }
    }
  }

  private final AddressQueue waiting = new AddressQueue();
  private int underWay;

  void add(String address, Runnable step) {
    if (enqueue(address, step)) {
      passOn();
    }
  }

  /// For a connection that has closed, so that the number of connections bounds the queue.
  synchronized void remove(String address, Runnable step) {
    waiting.remove(address, step);
  }

  synchronized int addressesWaiting() {
    return waiting.addresses();
  }

  /// Lets the next step begin while this thread goes on. It does nothing on a thread with no turn.
  static void endCurrent() {
    if (CURRENT.isBound()) {
      CURRENT.get().end();
    }
  }

  /// Returns whether a turn was free.
  private synchronized boolean enqueue(String address, Runnable step) {
    waiting.add(address, step);
    if (underWay == MAX_AT_ONCE) {
      return false;
    }
    underWay++;
    return true;
  }

  private void passOn() {
    next().ifPresent(step -> Threads.virtual("http-request").start(() -> run(step)));
  }

  private synchronized Optional<Runnable> next() {
    Optional<Runnable> step = waiting.poll();
    if (step.isEmpty()) {
      underWay--;
    }
    return step;
  }

  private void run(Runnable step) {
    var turn = new Turn();
    try {
      ScopedValue.where(CURRENT, turn).run(step);
    } catch (RuntimeException | Error failure) {
      log.warn("a connection with no token failed", failure);
    } finally {
      turn.end();
    }
  }
}
