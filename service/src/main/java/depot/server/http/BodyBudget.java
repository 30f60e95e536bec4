package depot.server.http;

import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/// Bounds the bytes of request bodies that a node holds at once.
final class BodyBudget {
  private static final long PATIENCE_MILLIS = 500;

  private final int capacityBytes;
  private final Semaphore free;

  BodyBudget(int capacityBytes) {
    this.capacityBytes = capacityBytes;
    this.free = new Semaphore(capacityBytes, true);
  }

  /// Raises one request's share from `held` to `wanted` bytes, and returns the new share. A body
  /// larger than the whole budget takes all of it, and so is served alone.
  ///
  /// @throws ProblemException 429 if there is no room
  int grow(int held, int wanted) throws InterruptedException {
    int share = Math.min(wanted, capacityBytes);
    if (!free.tryAcquire(share - held, PATIENCE_MILLIS, TimeUnit.MILLISECONDS)) {
      throw new ProblemException(
          429, "this node has no room for a body of %s bytes now".formatted(wanted));
    }
    return share;
  }

  void release(int held) {
    free.release(held);
  }
}
