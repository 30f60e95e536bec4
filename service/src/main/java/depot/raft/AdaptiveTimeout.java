package depot.raft;

import depot.runtime.Timing;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/// Lengthens timeouts by a factor that follows how late this node's live peers have recently been.
///
/// Timeouts must be well above the delays of live peers. On overloaded machines, fixed timeouts
/// discard every answer, and the elections and retries that follow add to the overload. A *stall*
/// is a long wait that ended in an answer. The two longest of the last minute are ignored, so the
/// death or pause of one peer lengthens no timeout.
///
/// The short timeouts of a failover ignore more. A starved machine has dozens of stalls a minute,
/// most of them short, whereas a frozen node has one long one. So a few long stalls, or *pauses*,
/// leave those timeouts alone, and the fifth failure in a row is noticed as soon as the first.
public final class AdaptiveTimeout {
  private static final long WINDOW_NANOS = Duration.ofMinutes(1).toNanos();
  private static final long MIN_STALL_NANOS = Timing.Raft.TAKEOVER_AFTER.toNanos();
  private static final long MIN_PAUSE_NANOS = Duration.ofMillis(1_500).toNanos();
  private static final int IGNORED_PAUSES = 8;
  private static final int IGNORED_STALLS = 2;
  private static final int MAX_FACTOR = 8;

  /// A timeout's multiple of the stall that it follows. It is less for a failover, where a mistake
  /// costs one election and no work is discarded.
  private static final double MARGIN = 2;

  private static final double FAILOVER_MARGIN = 1.25;

  private record Stall(long endNanos, long nanos, boolean pause) {}

  private final LongSupplier nanoClock;

  /// Stalls do not overlap, so a minute holds 200 at most.
  private final Deque<Stall> stalls = new ArrayDeque<>();

  private double factor = 1;
  private double failoverFactor = 1;
  private double fenceFactor = 1;

  public AdaptiveTimeout(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
  }

  /// Records that a message has just arrived that was due at `expectedNanos`. Waits that overlap
  /// count once.
  public void noteArrival(long expectedNanos) {
    noteArrival(expectedNanos, false);
  }

  /// @param afterTimeout whether the message before it was given up, so that the peer's silence was
  ///   longer than this wait
  public void noteArrival(long expectedNanos, boolean afterTimeout) {
    long now = nanoClock.getAsLong();
    long nanos = now - expectedNanos;
    if (nanos >= MIN_STALL_NANOS) {
      add(new Stall(now, nanos, afterTimeout || nanos >= MIN_PAUSE_NANOS));
    }
  }

  private synchronized void add(Stall stall) {
    Stall last = stalls.peekLast();
    if (last != null && stall.endNanos - stall.nanos - last.endNanos < 0) {
      stalls.removeLast();
      stalls.addLast(
          new Stall(last.endNanos, Math.max(last.nanos, stall.nanos), last.pause || stall.pause));
    } else {
      stalls.addLast(stall);
    }
    updateFactor();
  }

  /// The usual timeout, or two to eight times that.
  public synchronized Duration stretch(Duration usual) {
    dropExpired();
    return Duration.ofNanos((long) (usual.toNanos() * factor));
  }

  /// Likewise, but by less, for a timeout after which another node takes over.
  public synchronized Duration stretchForFailover(Duration usual) {
    dropExpired();
    return Duration.ofNanos((long) (usual.toNanos() * failoverFactor));
  }

  /// Whether a failover's timeouts have at least doubled.
  public synchronized boolean isOverloaded() {
    dropExpired();
    return failoverFactor >= 2;
  }

  /// The silence after which a member is fenced. It ignores pauses and grows half as fast as other
  /// timeouts, since a fence is of use only if it is set before the next failure.
  public synchronized Duration fenceAfter() {
    dropExpired();
    return Duration.ofNanos((long) (Timing.Replicas.FENCE_AFTER.toNanos() * fenceFactor));
  }

  private void dropExpired() {
    if (!stalls.isEmpty() && isExpired(stalls.getFirst())) {
      updateFactor();
    }
  }

  private void updateFactor() {
    stalls.removeIf(this::isExpired);
    factor = factorFor(stalls.stream(), MARGIN);
    failoverFactor = factorFor(withoutFirstPauses(), FAILOVER_MARGIN);
    fenceFactor = Math.max(1, factorFor(withoutFirstPauses(), MARGIN) / 2);
  }

  private Stream<Stall> withoutFirstPauses() {
    return Stream.concat(
        stalls.stream().filter(stall -> !stall.pause),
        stalls.stream().filter(Stall::pause).skip(IGNORED_PAUSES));
  }

  private static double factorFor(Stream<Stall> counted, double margin) {
    long[] sorted = counted.mapToLong(Stall::nanos).sorted().toArray();
    int longestCounted = sorted.length - 1 - IGNORED_STALLS;
    return longestCounted < 0
        ? 1
        : Math.min(margin * sorted[longestCounted] / MIN_STALL_NANOS, MAX_FACTOR);
  }

  private boolean isExpired(Stall stall) {
    return nanoClock.getAsLong() - stall.endNanos > WINDOW_NANOS;
  }
}
