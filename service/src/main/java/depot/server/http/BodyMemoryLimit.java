package depot.server.http;

import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/// Bounds the bytes of request bodies that a node holds at once, in memory and in temporary files.
final class BodyMemoryLimit {
  private final int memoryBytes;
  private final Semaphore freeMemory;
  private final Semaphore freeDisk;

  BodyMemoryLimit(int memoryBytes, int diskBytes) {
    this.memoryBytes = memoryBytes;
    this.freeMemory = new Semaphore(memoryBytes, true);
    this.freeDisk = new Semaphore(diskBytes);
  }

  /// What a buffer is charged. One larger than the whole budget takes all of it, and so is served
  /// alone.
  int shareFor(int bufferBytes) {
    return Math.min(bufferBytes, memoryBytes);
  }

  boolean takeMemory(int bytes, Duration timeout) throws InterruptedException {
    return bytes == 0 || freeMemory.tryAcquire(bytes, timeout.toNanos(), TimeUnit.NANOSECONDS);
  }

  boolean takeDisk(int bytes) {
    return freeDisk.tryAcquire(bytes);
  }

  void releaseMemory(int bytes) {
    freeMemory.release(bytes);
  }

  void releaseDisk(int bytes) {
    freeDisk.release(bytes);
  }
}
