package depot.server.http;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/// Bounds the bytes of the replies that each caller has not read yet. Callers are told apart by
/// their tokens, so they are few, and one that reads slowly takes nothing from the others.
final class UnsentReplies {
  /// A reply up to this size is not charged: the number of connections bounds those.
  private static final int MAX_UNCHARGED_BYTES = 16 << 10;

  /// A quarter of the memory in which plans are built and sent, which leaves enough for any plan.
  private static final long MAX_BYTES_PER_CALLER = 64 << 20;

  private static final int HEAP_DIVISOR = 16;

  private final long limitBytes;
  private final Map<Caller, Long> bytesByCaller = new HashMap<>();

  UnsentReplies(long heapBytes) {
    limitBytes = Math.min(MAX_BYTES_PER_CALLER, heapBytes / HEAP_DIVISOR);
  }

  /// The same reply, charged until it has been sent. Empty if there is no room for it, and then it
  /// has been given up. A caller always has room for one.
  ///
  /// @param hadEffect it reports something that was done, and so may use as much again
  Optional<HttpReply> charge(Caller caller, HttpReply reply, boolean hadEffect) {
    long bytes = reply.body().length;
    Runnable release = reply.whenSent();
    if (bytes <= MAX_UNCHARGED_BYTES) {
      return Optional.of(reply);
    }
    if (!take(caller, bytes, hadEffect ? 2 * limitBytes : limitBytes)) {
      release.run();
      return Optional.empty();
    }
    return Optional.of(
        reply.whenSent(() -> {
          giveBack(caller, bytes);
          release.run();
        }));
  }

  private synchronized boolean take(Caller caller, long bytes, long limit) {
    long held = bytesByCaller.getOrDefault(caller, 0L);
    boolean fits = held == 0 || held + bytes <= limit;
    if (fits) {
      bytesByCaller.put(caller, held + bytes);
    }
    return fits;
  }

  private synchronized void giveBack(Caller caller, long bytes) {
    bytesByCaller.merge(caller, -bytes, Long::sum);
  }
}
