package depot.lab.faults.rig;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;

/// Writes each packet to a socket a fixed time after it was sent. As on a long cable, packets keep
/// their order and do not wait for each other.
final class DelayLine implements AutoCloseable {
  private final ExecutorService writer =
      Executors.newSingleThreadExecutor(Thread.ofVirtual().factory());
  private final Socket to;
  private final Duration latency;
  private CompletableFuture<Void> written = CompletableFuture.allOf();

  DelayLine(Socket to, Duration latency) {
    this.to = to;
    this.latency = latency;
  }

  void send(byte[] packet, int length) throws IOException, InterruptedException {
    if (latency.isZero()) {
      to.getOutputStream().write(packet, 0, length);
      return;
    }
    if (written.isCompletedExceptionally()) {
      drain();
    }
    long dueNanos = System.nanoTime() + latency.toNanos();
    byte[] copy = Arrays.copyOf(packet, length);
    written = written.thenRunAsync(() -> writeAt(dueNanos, copy), writer);
  }

  /// Returns once every packet is written.
  void drain() throws IOException, InterruptedException {
    try {
      written.get();
    } catch (ExecutionException broken) {
      throw new IOException(broken);
    }
  }

  @Override
  public void close() {
    writer.shutdownNow();
  }

  private void writeAt(long dueNanos, byte[] packet) {
    while (dueNanos - System.nanoTime() > 0) {
      LockSupport.parkNanos(dueNanos - System.nanoTime());
    }
    try {
      to.getOutputStream().write(packet);
    } catch (IOException broken) {
      throw new UncheckedIOException(broken);
    }
  }
}
