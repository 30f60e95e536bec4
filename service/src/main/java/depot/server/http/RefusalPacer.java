package depot.server.http;

import depot.runtime.Timing;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntSupplier;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/// Bounds the processor time that a node spends on answering 429, or on callers with no token.
///
/// Reading and refusing a request costs about a sixth as much as saving a small batch, so a flood
/// of them could take all the time. Up to a rate, refusals leave at once. Beyond it they are held
/// for a while, which costs nothing and keeps their connections from bringing more. The rate is
/// enforced by the generic cell rate algorithm. See journal/decisions/overload.md.
final class RefusalPacer {
  static final int PER_CORE_SECOND = 1_000;

  /// After a quiet time, the refusals of so long may leave together.
  private static final long BURST_NANOS = 1_000_000_000;

  /// Held refusals leave at multiples of this, so that many share one wake of a thread.
  private static final long TICK_NANOS = 10_000_000;

  private final Semaphore held;
  private final IntSupplier cores;
  private final LongSupplier nanoClock;
  private final LongConsumer sleeper;
  private long nextTurnNanos;
  private long turnsGiven;

  /// @param maxHeld further refusals leave at once, so that connections remain for other requests
  RefusalPacer(int maxHeld) {
    this(
        maxHeld,
        Runtime.getRuntime()::availableProcessors,
        System::nanoTime,
        LockSupport::parkNanos);
  }

  RefusalPacer(int maxHeld, IntSupplier cores, LongSupplier nanoClock, LongConsumer sleeper) {
    this.held = new Semaphore(maxHeld);
    this.cores = cores;
    this.nanoClock = nanoClock;
    this.sleeper = sleeper;
    this.nextTurnNanos = nanoClock.getAsLong() - BURST_NANOS;
  }

  /// Returns when one more refusal may be sent.
  void awaitTurn() {
    long delayNanos = reserveTurn();
    if (delayNanos > 0 && held.tryAcquire()) {
      try {
        sleeper.accept(delayNanos);
      } finally {
        held.release();
      }
    }
  }

  synchronized long turnsGiven() {
    return turnsGiven;
  }

  private synchronized long reserveTurn() {
    turnsGiven++;
    long now = nanoClock.getAsLong();
    long delayNanos =
        Math.clamp(nextTurnNanos - now, -BURST_NANOS, Timing.Http.MAX_REFUSAL_DELAY.toNanos());
    nextTurnNanos = now + delayNanos + 1_000_000_000L / PER_CORE_SECOND / cores.getAsInt();
    return delayNanos <= 0 ? 0 : delayNanos + Math.floorMod(-(now + delayNanos), TICK_NANOS);
  }
}
