package depot.raft;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.LongSupplier;

/// Lengthens timeouts by a factor that follows how late this node's live peers have recently been.
///
/// Timeouts must be well above the delays of live peers. On overloaded machines, fixed timeouts
/// discard every answer, and the elections and retries that follow add to the overload. A *stall*
/// is a long wait that ended in an answer. The two longest of the last minute are ignored, so the
/// death or pause of one peer lengthens no timeout.
public final class AdaptiveTimeout {
  private static final long WINDOW_NANOS = Duration.ofMinutes(1).toNanos();
  private static final long MIN_STALL_NANOS = Duration.ofMillis(300).toNanos();
  private static final int IGNORED_STALLS = 2;
  private static final int MAX_FACTOR = 8;

  private record Stall(long endNanos, long nanos) {}

  private final LongSupplier nanoClock;

  /// Stalls do not overlap, so a minute holds 200 at most.
  private final Deque<Stall> stalls = new ArrayDeque<>();

  private double factor = 1;

  public AdaptiveTimeout(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
  }

  /// Records that a message has just arrived that was due at `expectedNanos`. Waits that overlap
  /// count once.
  public void noteArrival(long expectedNanos) {
    long now = nanoClock.getAsLong();
    if (now - expectedNanos >= MIN_STALL_NANOS) {
      add(new Stall(now, now - expectedNanos));
    }
  }

  private synchronized void add(Stall stall) {
    Stall last = stalls.peekLast();
    if (last != null && stall.endNanos - stall.nanos - last.endNanos < 0) {
      stalls.removeLast();
      stalls.addLast(new Stall(last.endNanos, Math.max(last.nanos, stall.nanos)));
    } else {
      stalls.addLast(stall);
    }
    updateFactor();
  }

  /// The usual timeout, or two to eight times that.
  public synchronized Duration stretch(Duration usual) {
    if (!stalls.isEmpty() && isExpired(stalls.getFirst())) {
      updateFactor();
    }
    return Duration.ofNanos((long) (usual.toNanos() * factor));
  }

  private void updateFactor() {
    stalls.removeIf(this::isExpired);
    long[] sorted = stalls.stream().mapToLong(Stall::nanos).sorted().toArray();
    int longestCounted = sorted.length - 1 - IGNORED_STALLS;
    factor =
        longestCounted < 0
            ? 1
            : Math.min(2.0 * sorted[longestCounted] / MIN_STALL_NANOS, MAX_FACTOR);
  }

  private boolean isExpired(Stall stall) {
    return nanoClock.getAsLong() - stall.endNanos > WINDOW_NANOS;
  }
}
