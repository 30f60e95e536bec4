package depot.server.api;

import depot.server.http.ProblemException;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/// Parses large questions one at a time. Each may take a second and 100 MB, and a virtual thread is
/// never preempted, so a few at once would hold up every other request of the node.
final class ParseLimiter {
  static final int MAX_UNLIMITED_BYTES = 8 << 10;

  private final Semaphore turn = new Semaphore(1, true);
  private final Duration timeout;

  ParseLimiter(Duration timeout) {
    this.timeout = timeout;
  }

  /// @throws ProblemException 429 if its turn does not come in time
  <T> T parse(byte[] body, Function<byte[], T> parser) throws InterruptedException {
    if (body.length <= MAX_UNLIMITED_BYTES) {
      return parser.apply(body);
    }
    if (!turn.tryAcquire(timeout.toNanos(), TimeUnit.NANOSECONDS)) {
      throw new ProblemException(
          429, "this node is busy reading other large questions; ask again later");
    }
    try {
      return parser.apply(body);
    } finally {
      turn.release();
    }
  }
}
