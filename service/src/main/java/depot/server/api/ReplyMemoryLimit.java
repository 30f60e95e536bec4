package depot.server.api;

import depot.runtime.Timing;
import depot.server.http.HttpReply;
import depot.server.http.ProblemException;
import java.util.concurrent.Callable;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/// Bounds the heap used by large replies, from when they are built until a slow client has received
/// them.
final class ReplyMemoryLimit {
  private static final int CAPACITY_BYTES = 256 << 20;

  /// Not fair, so that a plan need not queue behind certificates.
  private final Semaphore free = new Semaphore(CAPACITY_BYTES);

  /// @param peakBytes the approximate peak heap needed to build the reply
  /// @throws ProblemException 429 if that much is not available in time
  HttpReply withReservation(long peakBytes, Callable<HttpReply> builder) throws Exception {
    int share = Math.clamp(peakBytes, 0, CAPACITY_BYTES * 3 / 4);
    if (!free.tryAcquire(share, Timing.Http.CAPACITY_WAIT.toSeconds(), TimeUnit.SECONDS)) {
      throw new ProblemException(429, "this node is busy sending other plans; ask again later");
    }
    int kept = 0;
    try {
      HttpReply reply = builder.call();
      int untilSent = Math.min(share, reply.body().length);
      kept = untilSent;
      return reply.whenSent(() -> free.release(untilSent));
    } finally {
      free.release(share - kept);
    }
  }
}
