package depot.client;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;

/// Saves many batches at once, in no order. A batch that the cluster turns away waits in its place,
/// so pressure slows the whole backfill down. Safe for any number of threads.
public final class BatchUploader implements AutoCloseable {
  /// Saves one batch, by [PartitionClient#save] or [LoadClient#save].
  public interface Upload {
    BatchAcknowledgment send() throws IOException;
  }

  private final int mostInFlight;
  private final Consumer<BatchAcknowledgment> onSaved;
  private final Semaphore places;
  private final ExecutorService senders = Executors.newVirtualThreadPerTaskExecutor();
  private final AtomicReference<Throwable> firstFailure = new AtomicReference<>();

  /// @param onSaved is called from many threads
  public BatchUploader(int mostInFlight, Consumer<BatchAcknowledgment> onSaved) {
    if (mostInFlight < 1) {
      throw new IllegalArgumentException("at least 1 batch must be in flight, not " + mostInFlight);
    }
    this.mostInFlight = mostInFlight;
    this.onSaved = onSaved;
    this.places = new Semaphore(mostInFlight);
  }

  /// Waits for a place, and returns once the batch is on its way.
  ///
  /// @param upload is called on a thread of its own
  /// @throws IOException if an earlier batch has failed for good
  public void add(Upload upload) throws IOException {
    acquire(1);
    senders.execute(() -> {
      try {
        onSaved.accept(upload.send());
      } catch (IOException | RuntimeException | Error failure) {
        firstFailure.compareAndSet(null, failure);
      } finally {
        places.release();
      }
    });
  }

  /// Returns once every batch added so far is acknowledged.
  public void finish() throws IOException {
    acquire(mostInFlight);
    places.release(mostInFlight);
  }

  /// Abandons whatever is still in flight; it may or may not be saved.
  @Override
  public void close() {
    senders.shutdownNow();
  }

  private void acquire(int count) throws IOException {
    try {
      places.acquire(count);
    } catch (InterruptedException interruption) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while batches were in flight");
    }
    Throwable failure = firstFailure.get();
    if (failure != null) {
      places.release(count);
      throw failure instanceof IOException known ? known : new IOException(failure);
    }
  }
}
