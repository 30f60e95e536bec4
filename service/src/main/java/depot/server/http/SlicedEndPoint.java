package depot.server.http;

import depot.runtime.Threads;
import depot.runtime.Timing;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.SocketChannel;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArraySet;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.LockSupport;
import org.eclipse.jetty.io.ManagedSelector;
import org.eclipse.jetty.io.SocketChannelEndPoint;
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

  private volatile boolean hadRequest;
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

  /// The calls of other nodes are read at once.
  void requestBegan(Caller caller) {
    this.caller = caller;
    hadRequest = true;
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

  /// For input that never reaches a request, such as empty TLS records. The caller of this may hold
  /// a lock, or be a thread of the handshakes, and so must not pause itself.
  @Override
  protected void needsFillInterest() {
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
    steps.set(0);
    renewSlice();
    Runnable task = super.onSelected();
    if (task == null || caller.isAuthenticated() || turns.isEmpty()) {
      return task;
    }
    tasks.add(task);
    turns.get().add(hadRequest ? strangersAddress : address, task);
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
