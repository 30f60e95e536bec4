package depot.server.http;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/// Bounds the bytes of request bodies that a node holds at once, in memory and in temporary files.
final class BodyMemoryLimit {
  private final int memoryBytes;
  private final Semaphore freeMemory;
  private final int diskBytes;
  private final Semaphore freeDisk;

  /// What is left of one caller's part of the disk.
  private final Semaphore callersFreeDisk;

  private final Map<Caller, BodyMemoryLimit> byCaller = new ConcurrentHashMap<>();

  BodyMemoryLimit(int memoryBytes, int diskBytes) {
    this.memoryBytes = memoryBytes;
    this.freeMemory = new Semaphore(memoryBytes, true);
    this.diskBytes = diskBytes;
    this.freeDisk = new Semaphore(diskBytes);
    this.callersFreeDisk = new Semaphore(diskBytes);
  }

  private BodyMemoryLimit(BodyMemoryLimit whole) {
    this.memoryBytes = whole.memoryBytes;
    this.freeMemory = whole.freeMemory;
    this.diskBytes = whole.diskBytes / 2;
    this.freeDisk = whole.freeDisk;
    this.callersFreeDisk = new Semaphore(diskBytes);
  }

  /// The same budget, of whose disk one token gets half: a slow body may stay there for minutes.
  BodyMemoryLimit usedBy(Caller caller) {
    return caller.unrestricted()
        ? this
        : byCaller.computeIfAbsent(caller, _ -> new BodyMemoryLimit(this));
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
    if (!callersFreeDisk.tryAcquire(bytes)) {
      return false;
    }
    boolean taken = freeDisk.tryAcquire(bytes);
    if (!taken) {
      callersFreeDisk.release(bytes);
    }
    return taken;
  }

  void releaseMemory(int bytes) {
    freeMemory.release(bytes);
  }

  void releaseDisk(int bytes) {
    freeDisk.release(bytes);
    callersFreeDisk.release(bytes);
  }
}
