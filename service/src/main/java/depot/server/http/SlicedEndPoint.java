package depot.server.http;

import depot.runtime.Threads;
import depot.runtime.Timing;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArraySet;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.LockSupport;
import org.eclipse.jetty.io.ManagedSelector;
import org.eclipse.jetty.io.SocketChannelEndPoint;
import org.eclipse.jetty.util.BufferUtil;
import org.eclipse.jetty.util.thread.Scheduler;
import org.jspecify.annotations.Nullable;

/// A socket whose reader gives its thread up after each [slice of time][Timing.Http#READ_SLICE].
///
/// Neither a virtual thread nor a step of a handshake is preempted. So a caller that sends faster
/// than the node parses, as with chunks of one byte, would keep a thread for as long as it liked.
final class SlicedEndPoint extends SocketChannelEndPoint {
  private static final long PAUSE_NANOS = 100_000;

  /// A handshake or a probe takes fewer. Its slice may end all the same, on a busy machine.
  private static final int MAX_STEPS_WITHOUT_QUEUEING = 32;

  private static final int BYTES_PER_STEP = 1 << 10;
  private static final int MAX_PROBE_CHARS = 2 << 10;

  /// Callers with no token pause one after another, so that together they take under one core.
  private final Lock strangersPause;

  /// Absent if the cluster has no secret, and so no strangers.
  private final Optional<StrangerTurns> turns;

  private final String address;

  /// Those known to be strangers queue apart from their address's new callers, who may be honest.
  private final String strangersAddress;

  /// Jetty's tasks that may be waiting for a turn. It has three for each socket.
  private final Set<Runnable> tasks = new CopyOnWriteArraySet<>();

  /// The reads, bytes, requests and pieces of bodies since the selector last found something to
  /// read.
  private final AtomicInteger steps = new AtomicInteger();

  private final long openedNanos = System.nanoTime();
  private final CompletableFuture<Void> admitted = new CompletableFuture<>();

  /// For how long this node has waited for the caller, apart from the current wait. Its first write
  /// begins the count anew.
  private final AtomicLong awaitedNanos = new AtomicLong();

  private volatile OptionalLong awaitedSinceNanos = OptionalLong.empty();
  private volatile boolean wasWrittenTo;
  private volatile OptionalLong firstRequestNanos = OptionalLong.empty();
  private volatile Caller caller = Caller.UNKNOWN;
  private volatile boolean sliceHasBegun;
  private volatile long sliceBeganNanos;
  private volatile long unhurriedFromNanos = System.nanoTime();

  SlicedEndPoint(
      SocketChannel channel,
      ManagedSelector selector,
      SelectionKey key,
      Scheduler scheduler,
      Lock strangersPause,
      Optional<StrangerTurns> turns) {
    super(channel, selector, key, scheduler);
    this.strangersPause = strangersPause;
    this.turns = turns;
    this.address = AccessLog.addressOf(getRemoteSocketAddress());
    this.strangersAddress = "strangers at " + address;
  }

  /// Nothing is read until the [ConnectionTable] has called this.
  void admit() {
    admitted.complete(null);
  }

  boolean isAdmitted() {
    return admitted.isDone();
  }

  /// Whether its first request has just begun, or its caller has not been slow to send one. Time
  /// for which the connection waited for this node does not count against the caller.
  boolean isOpening() {
    long now = System.nanoTime();
    if (firstRequestNanos.isPresent()) {
      return now - firstRequestNanos.getAsLong() < Timing.Http.FIRST_STEP_GRACE.toNanos();
    }
    Duration grace = wasWrittenTo ? Timing.Http.OPENING_GRACE : Timing.Http.FIRST_STEP_GRACE;
    return now - openedNanos < Timing.Http.OPENING_GRACE.toNanos()
        || awaitedNanos.get() + currentWaitNanos() < grace.toNanos();
  }

  private long currentWaitNanos() {
    OptionalLong since = awaitedSinceNanos;
    return since.isPresent() ? System.nanoTime() - since.getAsLong() : 0;
  }

  /// The calls of other nodes are read at once.
  void requestBegan(Caller caller) {
    this.caller = caller;
    if (firstRequestNanos.isEmpty()) {
      firstRequestNanos = OptionalLong.of(System.nanoTime());
    }
    if (caller.isAuthenticated()) {
      StrangerTurns.endCurrent();
    }
    giveWayIfDue();
  }

  /// For a request with no token. It waits for nobody if it is short, and the connection's first
  /// for a while, as a probe is. A long one may have cost a whole slice, and so queues.
  void paceStranger(int headChars, Runnable pacer) {
    if (headChars > MAX_PROBE_CHARS) {
      pauseAmongStrangers();
      renewSlice();
    } else if (System.nanoTime() - unhurriedFromNanos < 0) {
      StrangerTurns.endCurrent();
      pacer.run();
    }
    unhurriedFromNanos = System.nanoTime() + Timing.Http.MIN_PROBE_GAP.toNanos();
  }

  /// Once the slice is over, there seems to be nothing to read. Jetty then waits for the selector,
  /// which finds the rest.
  @Override
  public int fill(ByteBuffer buffer) throws IOException {
    int bytes = sliceIsOver() ? 0 : super.fill(buffer);
    steps.addAndGet(1 + bytes / BYTES_PER_STEP);
    return bytes;
  }

  @Override
  public boolean flush(ByteBuffer... buffers) throws IOException {
    if (!wasWrittenTo && BufferUtil.remaining(buffers) > 0) {
      awaitedNanos.set(0);
      wasWrittenTo = true;
    }
    return super.flush(buffers);
  }

  /// For input that never reaches a request, such as empty TLS records. The caller of this may hold
  /// a lock, or be a thread of the handshakes, and so must not pause itself.
  @Override
  protected void needsFillInterest() {
    if (!isAdmitted()) {
      var _ = admitted.thenRun(this::needsFillInterest);
      return;
    }
    awaitedSinceNanos = OptionalLong.of(System.nanoTime());
    if (mustQueue() && sliceIsOver()) {
      Threads.virtual("http-pause")
          .start(() -> {
            pauseAmongStrangers();
            super.needsFillInterest();
          });
    } else {
      super.needsFillInterest();
    }
  }

  @Override
  public @Nullable Runnable onSelected() {
    long waitedNanos = currentWaitNanos();
    awaitedSinceNanos = OptionalLong.empty();
    awaitedNanos.addAndGet(waitedNanos);
    steps.set(0);
    renewSlice();
    Runnable task = super.onSelected();
    if (task == null || caller.isAuthenticated() || turns.isEmpty()) {
      return task;
    }
    tasks.add(task);
    turns.get().add(firstRequestNanos.isPresent() ? strangersAddress : address, task);
    return null;
  }

  /// Closing fails the read and the write for which a task was waiting.
  @Override
  public void onClose(@Nullable Throwable cause) {
    turns.ifPresent(queue ->
        tasks.forEach(task -> {
          queue.remove(address, task);
          queue.remove(strangersAddress, task);
        }));
    super.onClose(cause);
  }

  /// For a virtual thread that works through what has been read already.
  void giveWayIfDue() {
    steps.incrementAndGet();
    if (!sliceIsOver()) {
      return;
    }
    if (mustQueue()) {
      pauseAmongStrangers();
    } else {
      // After a mere yield, the carrier would run its own queue, and take no new thread.
      LockSupport.parkNanos(PAUSE_NANOS);
    }
    renewSlice();
  }

  private boolean mustQueue() {
    return !caller.isAuthenticated() && steps.get() > MAX_STEPS_WITHOUT_QUEUEING;
  }

  private void pauseAmongStrangers() {
    StrangerTurns.endCurrent();
    strangersPause.lock();
    try {
      // Closed connections would otherwise lengthen the queue without limit.
      if (isOpen()) {
        LockSupport.parkNanos(2 * Timing.Http.READ_SLICE.toNanos());
      }
    } finally {
      strangersPause.unlock();
    }
  }

  void renewSlice() {
    sliceHasBegun = false;
  }

  private boolean sliceIsOver() {
    if (!sliceHasBegun) {
      sliceBeganNanos = System.nanoTime();
      sliceHasBegun = true;
      return false;
    }
    return !caller.unrestricted()
        && System.nanoTime() - sliceBeganNanos > Timing.Http.READ_SLICE.toNanos();
  }
}
