package depot.server.http;

import depot.runtime.Threads;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Runs the steps of the API port's TLS handshakes, which anybody can cause, on a few threads of
/// their own, and for each address in turn. So a flood of them takes neither the threads that
/// answer requests, nor the turns of other addresses.
///
/// None is refused: behind a proxy or on loopback, a stranger shares its address with honest
/// callers, and could use up their allowance.
final class FairHandshakes implements AutoCloseable {
  private static final Logger log = LoggerFactory.getLogger(FairHandshakes.class);

  private final int maxWorkers;
  private final ExecutorService threads;
  private final AddressQueue waiting = new AddressQueue();
  private int workers;

  FairHandshakes(int maxWorkers) {
    this.maxWorkers = maxWorkers;
    threads = Threads.cachedPool("http-handshakes");
  }

  synchronized void add(String address, Runnable step) {
    waiting.add(address, step);
    if (workers < maxWorkers && !threads.isShutdown()) {
      threads.execute(this::work);
      workers++;
    }
  }

  /// For a connection that has closed, so that the number of connections bounds the queue.
  synchronized void remove(String address, Runnable step) {
    waiting.remove(address, step);
  }

  private void work() {
    for (Optional<Runnable> step = next(); step.isPresent(); step = next()) {
      try {
        step.get().run();
      } catch (RuntimeException | Error failure) {
        log.warn("a TLS handshake failed", failure);
      }
    }
  }

  /// If there is none, the worker must end.
  private synchronized Optional<Runnable> next() {
    Optional<Runnable> step = waiting.poll();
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
