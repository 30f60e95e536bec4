package depot.server.http;

import depot.runtime.Threads;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Runs the steps of the API port's TLS handshakes, which anybody can cause, on a few threads of
/// their own, and for each address in turn. So a flood of them takes neither the threads that
/// answer requests, nor the turns of other addresses.
///
/// The addresses of hubs have every other turn, since the catalog cannot start until they have
/// heard each other. [HandshakeAdmission] bounds the queue.
final class FairHandshakes implements AutoCloseable {
  private static final Logger log = LoggerFactory.getLogger(FairHandshakes.class);

  /// Until steps have been timed. It is what they take in a process that has just started.
  private static final Duration FIRST_STEP_TIME = Duration.ofMillis(10);

  private static final int STEPS_AVERAGED = 64;

  private final int maxWorkers;
  private final Predicate<String> isHub;
  private final ExecutorService threads;
  private final AddressQueue waiting = new AddressQueue();
  private final AddressQueue waitingHubs = new AddressQueue();
  private boolean isHubsTurn;
  private int workers;
  private long stepNanos = FIRST_STEP_TIME.toNanos();

  FairHandshakes(int maxWorkers, Predicate<String> isHub) {
    this.maxWorkers = maxWorkers;
    this.isHub = isHub;
    threads = Threads.cachedPool("http-handshakes");
  }

  synchronized void add(String address, Runnable step) {
    (waiting.addresses() > 0 && isHub.test(address) ? waitingHubs : waiting).add(address, step);
    if (workers < maxWorkers && !threads.isShutdown()) {
      threads.execute(this::work);
      workers++;
    }
  }

  /// For a connection that has closed, so that the number of connections bounds the queue.
  synchronized void remove(String address, Runnable step) {
    waiting.remove(address, step);
    waitingHubs.remove(address, step);
  }

  synchronized int addressesWaiting() {
    return waiting.addresses();
  }

  /// How many steps the workers have lately finished in such a time.
  synchronized long stepsIn(Duration time) {
    return maxWorkers * time.toNanos() / Math.max(1, stepNanos);
  }

  private synchronized void noteStep(long nanos) {
    stepNanos += (nanos - stepNanos) / STEPS_AVERAGED;
  }

  private void work() {
    for (Optional<Runnable> step = next(); step.isPresent(); step = next()) {
      long startNanos = System.nanoTime();
      try {
        step.get().run();
      } catch (RuntimeException | Error failure) {
        log.warn("a TLS handshake failed", failure);
      }
      noteStep(System.nanoTime() - startNanos);
    }
  }

  /// If there is none, the worker must end.
  private synchronized Optional<Runnable> next() {
    isHubsTurn = !isHubsTurn;
    Optional<Runnable> step =
        isHubsTurn ? waitingHubs.poll().or(waiting::poll) : waiting.poll().or(waitingHubs::poll);
    if (step.isEmpty()) {
      workers--;
    }
    return step;
  }

  @Override
  public synchronized void close() {
    threads.shutdown();
  }
}
