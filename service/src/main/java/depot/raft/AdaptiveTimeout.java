package depot.raft;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.LongSupplier;

/// How late this node's live peers have been, and so how long to wait for them.
///
/// Timeouts must be well above the delays of live peers. On starved machines fixed ones throw every
/// answer away, and the elections and retries that follow starve them further. Only a wait that
/// ended in an answer counts, and only from the third in a minute: a death or a pause stretches
/// nothing.
public final class AdaptiveTimeout {
  private static final long MEMORY_NANOS = Duration.ofMinutes(1).toNanos();
  private static final long MIN_STALL_NANOS = Duration.ofMillis(300).toNanos();
  private static final int STALLS_FORGIVEN = 2;
  private static final int MAX_STRETCH = 8;

  private record Stall(long endNanos, long nanos) {}

  private final LongSupplier nanoClock;

  /// They do not overlap, so a minute holds 200 at most.
  private final Deque<Stall> stalls = new ArrayDeque<>();

  private double times = 1;

  public AdaptiveTimeout(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
  }

  /// What was expected from that moment on has just come. Waits that overlap count once.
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
    review();
  }

  /// The usual timeout, or two to eight times that.
  public synchronized Duration stretch(Duration usual) {
    if (!stalls.isEmpty() && forgotten(stalls.getFirst())) {
      review();
    }
    return Duration.ofNanos((long) (usual.toNanos() * times));
  }

  private void review() {
    stalls.removeIf(this::forgotten);
    long[] sorted = stalls.stream().mapToLong(Stall::nanos).sorted().toArray();
    int telling = sorted.length - 1 - STALLS_FORGIVEN;
    times = telling < 0 ? 1 : Math.min(2.0 * sorted[telling] / MIN_STALL_NANOS, MAX_STRETCH);
  }

  private boolean forgotten(Stall stall) {
    return nanoClock.getAsLong() - stall.endNanos > MEMORY_NANOS;
  }
}
