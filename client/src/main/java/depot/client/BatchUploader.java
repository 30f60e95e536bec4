package depot.client;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;

/// Saves many batches at once, in no order. A batch that the cluster throttles keeps its permit
/// while it is retried, so backpressure slows the whole upload. Safe for any number of threads.
public final class BatchUploader implements AutoCloseable {
  /// Saves one batch, by [PartitionClient#save] or [LoadClient#save].
  public interface Upload {
    BatchAcknowledgment send() throws IOException;
  }

  private final int maxInFlight;
  private final Consumer<BatchAcknowledgment> onSaved;
  private final Semaphore permits;
  private final ExecutorService senders = Executors.newVirtualThreadPerTaskExecutor();
  private final AtomicReference<Throwable> firstFailure = new AtomicReference<>();

  /// @param onSaved is called from many threads
  public BatchUploader(int maxInFlight, Consumer<BatchAcknowledgment> onSaved) {
    if (maxInFlight < 1) {
      throw new IllegalArgumentException("at least 1 batch must be in flight, not " + maxInFlight);
    }
    this.maxInFlight = maxInFlight;
    this.onSaved = onSaved;
    this.permits = new Semaphore(maxInFlight);
  }

  /// Waits until fewer than the maximum are in flight, and then starts the upload.
  ///
  /// @param upload is called on a thread of its own
  /// @throws IOException if an earlier batch has failed and will not be retried
  public void add(Upload upload) throws IOException {
    acquire(1);
    senders.execute(() -> {
      try {
        onSaved.accept(upload.send());
      } catch (IOException | RuntimeException | Error failure) {
        firstFailure.compareAndSet(null, failure);
      } finally {
        permits.release();
      }
    });
  }

  /// Returns once every batch added so far is acknowledged.
  public void finish() throws IOException {
    acquire(maxInFlight);
    permits.release(maxInFlight);
  }

  /// Abandons whatever is still in flight; it may or may not be saved.
  @Override
  public void close() {
    senders.shutdownNow();
  }

  private void acquire(int count) throws IOException {
    try {
      permits.acquire(count);
    } catch (InterruptedException interruption) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while batches were in flight");
    }
    Throwable failure = firstFailure.get();
    if (failure != null) {
      permits.release(count);
      throw failure instanceof IOException known ? known : new IOException(failure);
    }
  }
}
