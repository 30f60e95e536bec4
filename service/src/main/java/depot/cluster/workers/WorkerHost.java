package depot.cluster.workers;

import depot.cluster.catalog.Topology;
import depot.cluster.rpc.HeaderAndPayload;
import depot.cluster.rpc.Peers;
import depot.cluster.rpc.RpcMethod;
import depot.cluster.workers.WorkerCalls.Address;
import depot.cluster.workers.WorkerCalls.Holder;
import depot.cluster.workers.WorkerCalls.Offer;
import depot.planner.WorkerTasks;
import depot.runtime.Threads;
import depot.search.Deadline;
import depot.search.schedule.TaskHost;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Leases some of this node's threads to one search at a time.
///
/// All that a search has sent belongs to its lease, and is forgotten with it: when the search ends,
/// or soon after its planner falls silent. So no drop is kept between plans, and none on the disk.
public final class WorkerHost implements AutoCloseable {
  private static final Logger log = LoggerFactory.getLogger(WorkerHost.class);

  /// A lease lapses after this long without a message. Call [#maintain] about as often.
  public static final Duration IDLE_LEASE = Duration.ofSeconds(2);

  private static final long ABANDON_CHECK_MILLIS = 10;

  /// With fewer, a node saves its memory and time until a search asks for it.
  private static final long MIN_DROPS_TO_REHEARSE = 500_000;

  private static final int MAX_THREADS = 8;
  private static final byte[] REFUSED = {};

  /// What the threads run: see [WorkerTasks].
  record Tasks(Supplier<TaskHost> newHost, Consumer<Runnable> rehearsal) {}

  private final class Lease {
    final Holder holder;
    final List<TaskHost> threads;
    final AtomicInteger running = new AtomicInteger();
    volatile long lastUseNanos;

    Lease(Holder holder) {
      this.holder = holder;
      threads = Stream.generate(tasks.newHost()).limit(threadCount).toList();
    }
  }

  private final WorkerPlacement placement;
  private final Tasks tasks;
  private final int threadCount;
  private final LongSupplier nanoClock;
  private final ExecutorService executor = Threads.cachedPool("search-worker");
  private @Nullable Lease lease;
  private volatile @Nullable Future<?> rehearsal;
  private volatile boolean wasAsked;

  public WorkerHost(Topology topology, Peers peers) {
    this(
        new WorkerPlacement(topology),
        peers,
        new Tasks(
            () -> WorkerTasks.newHost(System::nanoTime),
            checkpoint ->
                WorkerTasks.rehearse(topology.map().space(), System::nanoTime, checkpoint)),
        Runtime.getRuntime().availableProcessors(),
        System::nanoTime);
  }

  /// @param cores half of them are lent, so that the others are free for the node's own work
  WorkerHost(
      WorkerPlacement placement, Peers peers, Tasks tasks, int cores, LongSupplier nanoClock) {
    this.tasks = tasks;
    this.placement = placement;
    this.threadCount = Math.clamp(cores / 2, 1, MAX_THREADS);
    this.nanoClock = nanoClock;
    peers.serve(
        WorkerCalls.LEASE, (holder, _) -> new Offer(claim(holder).isPresent() ? threadCount : 0));
    peers.serve(WorkerCalls.STEP, this::step);
    peers.serve(WorkerCalls.RELEASE, (holder, _) -> release(holder));
  }

  /// Ends a lapsed lease, and starts the one rehearsal if a search may need this node. A node with
  /// one core cannot compile its code during a plan, so it lends nothing until that has ended.
  public void maintain(LongSupplier dropsHeld) {
    dropLapsedLease();
    if (rehearsal == null && (wasAsked || expectsSearch(dropsHeld))) {
      rehearsal = executor.submit(this::rehearse);
    }
  }

  private boolean expectsSearch(LongSupplier dropsHeld) {
    return placement.nodes().contains(placement.topology().self().id())
        && dropsHeld.getAsLong() >= MIN_DROPS_TO_REHEARSE;
  }

  private void rehearse() {
    try {
      tasks.rehearsal().accept(newCheckpoint());
      log.info("Ready to share searches with other nodes");
    } catch (CancellationException _) {
      // The node is stopping.
    } catch (RuntimeException e) {
      log.warn("The rehearsal of a shared search failed, so the first one may be slow", e);
    }
  }

  synchronized boolean isLeased() {
    return lease != null;
  }

  private synchronized void dropLapsedLease() {
    if (lease != null
        && lease.running.get() == 0
        && nanoClock.getAsLong() - lease.lastUseNanos > IDLE_LEASE.toNanos()) {
      lease = null;
    }
  }

  private synchronized Optional<Lease> claim(Holder holder) {
    wasAsked = true;
    if (rehearsal == null || !rehearsal.isDone()) {
      return Optional.empty();
    }
    if (lease != null && !lease.holder.equals(holder)) {
      dropLapsedLease();
    }
    if (lease == null || (holder.scheduled() && !lease.holder.scheduled())) {
      lease = new Lease(holder);
    }
    if (!lease.holder.equals(holder)) {
      return Optional.empty();
    }
    lease.lastUseNanos = nanoClock.getAsLong();
    return Optional.of(lease);
  }

  private synchronized RpcMethod.Empty release(Holder holder) {
    if (lease != null && lease.holder.equals(holder)) {
      lease = null;
    }
    return new RpcMethod.Empty();
  }

  /// The work runs on a platform thread: a virtual one would hold the node's only carrier.
  private byte[] step(HeaderAndPayload<Address> message, Deadline deadline)
      throws InterruptedException, ExecutionException {
    Lease held = claim(message.header().holder()).orElse(null);
    if (held == null || message.header().thread() >= threadCount) {
      return REFUSED;
    }
    TaskHost host = held.threads.get(message.header().thread());
    Future<byte[]> reply =
        executor.submit(() -> host.answer(message.copyOfPayload(), newCheckpoint()));
    held.running.incrementAndGet();
    try {
      do {
        try {
          return reply.get(ABANDON_CHECK_MILLIS, TimeUnit.MILLISECONDS);
        } catch (TimeoutException _) {
          // Poll the deadline, which passes when the planner stops waiting.
        }
      } while (!deadline.passed());
      return REFUSED;
    } finally {
      reply.cancel(true);
      held.lastUseNanos = nanoClock.getAsLong();
      held.running.decrementAndGet();
    }
  }

  /// A worker neither yields nor has a low priority, since the whole search would then wait for it
  /// whenever its node compiles or audits. The kernel already favours threads that have just woken.
  private static Runnable newCheckpoint() {
    Thread owner = Thread.currentThread();
    return () -> {
      if (owner.isInterrupted()) {
        throw new CancellationException("the task was abandoned");
      }
    };
  }

  @Override
  public void close() {
    executor.shutdownNow();
  }
}
