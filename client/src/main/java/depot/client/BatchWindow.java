package depot.client;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.CountDownLatch;

/// Lets batches begin in order of arrival, as many at once as a [DelayLimit] allows. The others
/// wait in their callers' threads, where they cost the cluster nothing.
final class BatchWindow {
  private final DelayLimit limit;
  private final SequencedSet<CountDownLatch> waiting = new LinkedHashSet<>();
  private int inFlight;
  private volatile long lastSavedNanos = System.nanoTime();

  BatchWindow(DelayLimit limit) {
    this.limit = limit;
  }

  /// One batch's place in the window, for one thread.
  final class Permit implements AutoCloseable {
    private final long grantedNanos = System.nanoTime();
    private final Duration attemptTimeout;
    private boolean released;

    private Permit(Duration attemptTimeout) {
      this.attemptTimeout = attemptTimeout;
    }

    /// To be called again at no effect.
    @Override
    public void close() {
      if (!released) {
        released = true;
        leave(System.nanoTime() - grantedNanos, attemptTimeout);
      }
    }
  }

  /// Waits for as long as the batches ahead are being saved.
  ///
  /// @throws IOException once none has been for the retry timeout
  Permit enter(long sinceNanos, Duration retryTimeout, Duration attemptTimeout) throws IOException {
    var turn = new CountDownLatch(1);
    synchronized (this) {
      waiting.addLast(turn);
      admit();
    }
    try {
      while (turn.getCount() > 0) {
        Duration left = retryTimeout.minusNanos(System.nanoTime() - stalledSince(sinceNanos));
        if (!turn.await(NANOSECONDS.convert(left), NANOSECONDS)
            && !left.isPositive()
            && withdraw(turn)) {
          throw new IOException(
              "the batch was not sent, since none of those ahead of it has been saved for %s s. See 'depot status', and send it again under the same id"
                  .formatted(retryTimeout.toSeconds()));
        }
      }
    } catch (InterruptedException interruption) {
      if (!withdraw(turn)) {
        new Permit(attemptTimeout).close();
      }
      throw ClusterConnection.interrupted();
    }
    return new Permit(attemptTimeout);
  }

  void noteSaved() {
    lastSavedNanos = System.nanoTime();
  }

  /// The later of that time and the last when a batch was saved.
  long stalledSince(long sinceNanos) {
    return sinceNanos + Math.max(0, lastSavedNanos - sinceNanos);
  }

  private synchronized boolean withdraw(CountDownLatch turn) {
    return waiting.remove(turn);
  }

  private synchronized void leave(long tookNanos, Duration timeout) {
    inFlight--;
    limit.note(tookNanos, timeout);
    admit();
  }

  private void admit() {
    for (; inFlight < limit.value() && !waiting.isEmpty(); inFlight++) {
      waiting.removeFirst().countDown();
    }
  }
}
