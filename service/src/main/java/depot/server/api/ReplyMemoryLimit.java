package depot.server.api;

import depot.runtime.Timing;
import depot.server.http.HttpReply;
import depot.server.http.ProblemException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/// Bounds the heap used by large replies, from when they are built until a slow client has received
/// them.
final class ReplyMemoryLimit {
  private final int capacityBytes;

  /// Not fair, so that a plan need not queue behind certificates.
  private final Semaphore free;

  ReplyMemoryLimit(int capacityBytes) {
    this.capacityBytes = capacityBytes;
    this.free = new Semaphore(capacityBytes);
  }

  /// @param peakBytes the approximate peak heap needed to build the reply
  /// @throws ProblemException 429 if that much is not available in time
  HttpReply withReservation(long peakBytes, Callable<HttpReply> builder) throws Exception {
    return tryWithReservation(peakBytes, Timing.Http.CAPACITY_WAIT, builder)
        .orElseThrow(() ->
            new ProblemException(429, "this node is busy sending other plans; ask again later"));
  }

  /// The same, but empty if the memory is not available in time.
  Optional<HttpReply> tryWithReservation(
      long peakBytes, Duration timeout, Callable<HttpReply> builder) throws Exception {
    int share = Math.clamp(peakBytes, 0, capacityBytes / 4 * 3);
    if (!free.tryAcquire(share, timeout.toNanos(), TimeUnit.NANOSECONDS)) {
      return Optional.empty();
    }
    int kept = 0;
    try {
      HttpReply reply = builder.call();
      int untilSent = Math.min(share, reply.body().length);
      kept = untilSent;
      return Optional.of(reply.whenSent(() -> free.release(untilSent)));
    } finally {
      free.release(share - kept);
    }
  }
}
