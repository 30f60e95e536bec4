package depot.server.http;

import depot.runtime.Starvation;
import depot.runtime.Threads;
import depot.runtime.Timing;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/// Bounds the bytes of the batches that a node works on while it is short of processor time.
///
/// Virtual threads run in order of arrival, so every step of a plan waits behind all the batches
/// that are under way. That wait is measured, as the lag of a thread that wakes. While it is long,
/// the allowance halves, and further batches wait their turn, which costs nothing. While it is
/// short, the allowance grows until it binds nobody.
///
/// Each partition may always have one small batch under way, and the node one large one. A batch
/// that has [taken long][Timing.Http#BATCH_STUCK_AFTER] is likely to be waiting for its replicas,
/// so it counts only against its own partition.
final class BatchAllowance {
  /// What a small batch counts as.
  private static final int MIN_BATCH_BYTES = 16 << 10;

  private static final int MAX_SMALL_BATCH_BYTES = 64 << 10;
  private static final int MIN_BYTES = 16 * MIN_BATCH_BYTES;
  private static final long MAX_BYTES = 128 << 20;

  /// What one partition has under way.
  private static final class Share {
    int batches;
    long stuckBytes;
  }

  /// One batch's place, in the queue and then in the allowance.
  final class Turn {
    private final Share share;
    private final int bytes;
    private final CountDownLatch admitted = new CountDownLatch(1);
    private long admittedNanos;

    private Turn(Share share, int bytes) {
      this.share = share;
      this.bytes = bytes;
    }

    private boolean isSmall() {
      return bytes <= MAX_SMALL_BATCH_BYTES;
    }

    /// To be called once.
    void end() {
      BatchAllowance.this.end(this);
    }
  }

  private final Supplier<Duration> nextLag;
  private final LongSupplier nanoClock;
  private final SequencedSet<Turn> waiting = new LinkedHashSet<>();

  /// Those that are under way and not stuck, the oldest first.
  private final SequencedSet<Turn> working = new LinkedHashSet<>();

  private final Map<String, Share> shares = new HashMap<>();
  private long allowedBytes = MAX_BYTES;
  private long workingBytes;
  private int workingLarge;
  private boolean measuring;
  private long adjustedNanos;

  BatchAllowance() {
    this(Starvation::measureLag, System::nanoTime);
  }

  /// @param nextLag blocks for one measurement
  BatchAllowance(Supplier<Duration> nextLag, LongSupplier nanoClock) {
    this.nextLag = nextLag;
    this.nanoClock = nanoClock;
  }

  /// Empty if the batch's turn does not come in time.
  ///
  /// @param partition one that exists
  Optional<Turn> take(String partition, int bodyBytes, Duration timeout)
      throws InterruptedException {
    Turn turn = enter(partition, Math.max(bodyBytes, MIN_BATCH_BYTES));
    boolean admitted = false;
    try {
      admitted = turn.admitted.await(timeout.toNanos(), TimeUnit.NANOSECONDS);
      return admitted ? Optional.of(turn) : Optional.empty();
    } finally {
      if (!admitted) {
        turn.end();
      }
    }
  }

  private synchronized Turn enter(String partition, int bytes) {
    var turn = new Turn(shares.computeIfAbsent(partition, _ -> new Share()), bytes);
    // The measuring thread waits behind the flood too, so its report may come far too late.
    Duration overdue =
        Duration.ofNanos(nanoClock.getAsLong() - adjustedNanos).minus(Timing.Http.LAG_CHECK_DELAY);
    if (measuring && overdue.compareTo(Timing.Http.MAX_LAG) > 0) {
      followLag(overdue);
    }
    if (!tryAdmit(turn)) {
      waiting.addLast(turn);
    }
    if (!measuring) {
      measuring = true;
      adjustedNanos = nanoClock.getAsLong();
      Threads.virtual("batch-allowance").start(this::adjustWhileInUse);
    }
    return turn;
  }

  private synchronized void end(Turn turn) {
    if (waiting.remove(turn)) {
      return;
    }
    if (working.contains(turn)) {
      stopCounting(turn);
    } else {
      turn.share.stuckBytes -= turn.bytes;
    }
    turn.share.batches--;
    waiting.removeIf(this::tryAdmit);
  }

  /// A batch of any size is admitted while some of the allowance is left.
  private boolean tryAdmit(Turn turn) {
    Share share = turn.share;
    boolean alone =
        turn.isSmall() ? share.batches == 0 : workingLarge == 0 && share.stuckBytes == 0;
    if (!alone && workingBytes + share.stuckBytes >= allowedBytes) {
      return false;
    }
    share.batches++;
    working.addLast(turn);
    workingBytes += turn.bytes;
    workingLarge += turn.isSmall() ? 0 : 1;
    turn.admittedNanos = nanoClock.getAsLong();
    turn.admitted.countDown();
    return true;
  }

  private void stopCounting(Turn turn) {
    working.remove(turn);
    workingBytes -= turn.bytes;
    workingLarge -= turn.isSmall() ? 0 : 1;
  }

  private void setStuckOnesAside() {
    long limitNanos = nanoClock.getAsLong() - Timing.Http.BATCH_STUCK_AFTER.toNanos();
    while (!working.isEmpty() && working.getFirst().admittedNanos - limitNanos <= 0) {
      Turn stuck = working.getFirst();
      stopCounting(stuck);
      stuck.share.stuckBytes += stuck.bytes;
    }
  }

  private void adjustWhileInUse() {
    boolean inUse = true;
    while (inUse) {
      inUse = adjust(nextLag.get());
    }
  }

  /// Says whether any batch is being worked on, or the allowance has yet to recover.
  private synchronized boolean adjust(Duration lag) {
    followLag(lag);
    setStuckOnesAside();
    waiting.removeIf(this::tryAdmit);
    measuring = !working.isEmpty() || allowedBytes < MAX_BYTES;
    return measuring;
  }

  private void followLag(Duration lag) {
    allowedBytes =
        lag.compareTo(Timing.Http.MAX_LAG) > 0
            ? Math.max(MIN_BYTES, Math.min(allowedBytes, workingBytes) / 2)
            : Math.min(MAX_BYTES, allowedBytes + allowedBytes / 8);
    adjustedNanos = nanoClock.getAsLong();
  }
}
