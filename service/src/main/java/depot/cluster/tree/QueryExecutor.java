package depot.cluster.tree;

import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Runs this node's queries in a fixed number of slots, by weighted fair queueing between their
/// owners: a free slot goes to the owner that has had the least time.
///
/// Scheduling is cooperative. A query calls its yield point as it reads, and there it gives up its
/// slot at the end of a time slice, or stops if it has been cancelled. An interrupt would not do,
/// since it closes any file that its thread is using.
///
/// This also tells a query that is slow from one that hangs. However heavy the query, slow the disk
/// or busy the machine, a thread that makes progress uses some processor time.
final class QueryExecutor {
  private static final Logger log = LoggerFactory.getLogger(QueryExecutor.class);

  private static final int MAX_WAITING_QUERIES = 1_024;
  private static final long TIME_SLICE_NANOS = Duration.ofMillis(5).toNanos();
  private static final long HUNG_AFTER_NANOS = Duration.ofSeconds(3).toNanos();

  /// How often a query's progress is sampled. Most queries end before the first sample.
  private static final long SAMPLE_INTERVAL_NANOS = Duration.ofMillis(250).toNanos();

  /// An owner's unfinished queries. Paused ones wait ahead of new ones, so an owner never has more
  /// threads than there are slots.
  private static final class OwnerQueue {
    final QueryOwner owner;
    final Deque<Job> waiting = new ArrayDeque<>();
    int unfinished;

    /// Time in slots, divided by the owner's weight.
    long virtualNanos;

    OwnerQueue(QueryOwner owner, long virtualNanos) {
      this.owner = owner;
      this.virtualNanos = virtualNanos;
    }
  }

  private final Executor threads;
  private final int slots;
  private final LongSupplier nanoClock;
  private final Map<QueryOwner, OwnerQueue> queues = new LinkedHashMap<>();
  private final Set<Job> running = ConcurrentHashMap.newKeySet();
  private final AtomicLong slicesBegun = new AtomicLong();
  private long chargedNanos;

  /// Whether owners compete for slots. While they do not, a yield point reads no clock.
  private volatile boolean contended;

  /// @param threads as many platform threads as are asked for: a query on a virtual one would delay
  ///   the replies to pings
  QueryExecutor(Executor threads, int slots, LongSupplier nanoClock) {
    this.threads = threads;
    this.slots = slots;
    this.nanoClock = nanoClock;
  }

  /// @param query is given its yield point, which may throw [CancellationException]
  /// @throws RejectedExecutionException if too many are waiting
  synchronized Job start(QueryOwner owner, Consumer<Runnable> query) {
    if (queues.values().stream().mapToInt(queue -> queue.waiting.size()).sum()
        >= MAX_WAITING_QUERIES) {
      throw new RejectedExecutionException(MAX_WAITING_QUERIES + " queries are waiting");
    }
    chargeRunning();
    long virtualNanos = virtualTime();
    var job =
        new Job(queues.computeIfAbsent(owner, _ -> new OwnerQueue(owner, virtualNanos)), query);
    job.queue.unfinished++;
    job.queue.waiting.addLast(job);
    fillSlots();
    return job;
  }

  /// Where a new owner starts: level with the next owner to run, so that neither starts with an
  /// advantage.
  private long virtualTime() {
    return nextOwner()
        .map(queue -> queue.virtualNanos)
        .orElseGet(
            () -> queues.values().stream().mapToLong(queue -> queue.virtualNanos).max().orElse(0));
  }

  private Optional<OwnerQueue> nextOwner() {
    return queues.values().stream()
        .filter(queue -> !queue.waiting.isEmpty())
        .min(Comparator.comparingLong(queue -> queue.virtualNanos));
  }

  private void chargeRunning() {
    long now = nanoClock.getAsLong();
    for (Job job : running) {
      job.queue.virtualNanos += (now - chargedNanos) / job.queue.owner.priority().weight();
    }
    chargedNanos = now;
  }

  private void fillSlots() {
    Optional<OwnerQueue> next = nextOwner();
    for (; next.isPresent() && running.size() < slots; next = nextOwner()) {
      Job job = next.get().waiting.removeFirst();
      running.add(job);
      slicesBegun.incrementAndGet();
      job.sliceEndNanos = chargedNanos + TIME_SLICE_NANOS;
      try {
        job.resume();
      } catch (RejectedExecutionException | OutOfMemoryError noThread) {
        // This thread may be another query's, which must neither end nor keep the slot taken.
        log.warn("A query was refused for want of a thread: {}", noThread.toString());
        release(job);
        job.refused.complete(null);
      }
    }
    contended = next.isPresent() && queues.size() > 1;
  }

  private synchronized void requeue(Job job) {
    chargeRunning();
    running.remove(job);
    if (job.cancelled) {
      job.resume();
    } else {
      job.queue.waiting.addFirst(job);
    }
    fillSlots();
  }

  /// A paused query is woken without a slot, since all that it does is to stop.
  private synchronized void withdraw(Job job) {
    job.cancelled = true;
    if (job.queue.waiting.remove(job)) {
      if (job.begun) {
        job.resume();
      } else {
        finish(job);
      }
    }
  }

  private synchronized void finish(Job job) {
    chargeRunning();
    release(job);
    fillSlots();
  }

  private void release(Job job) {
    running.remove(job);
    if (--job.queue.unfinished == 0) {
      queues.remove(job.queue.owner);
    }
  }

  /// One query of one partition.
  final class Job {
    private final OwnerQueue queue;
    private final Consumer<Runnable> query;
    private final Semaphore resumed = new Semaphore(0);
    private final CompletableFuture<Void> refused = new CompletableFuture<>();
    private boolean begun;
    private volatile long sliceEndNanos;
    private volatile boolean cancelled;
    private volatile @Nullable Thread thread;
    private long sampledNanos = nanoClock.getAsLong();
    private long progress;
    private long stalledNanos;

    private Job(OwnerQueue queue, Consumer<Runnable> query) {
      this.queue = queue;
      this.query = query;
    }

    /// Runs an action, which must not block, if no thread can be had. The query then never begins.
    void whenRefused(Runnable action) {
      var _ = refused.thenRun(action);
    }

    /// The query stops at its next yield point, or never begins.
    void cancel() {
      withdraw(this);
    }

    /// Whether the query has made no progress for too long. One thread calls this repeatedly. A
    /// long interval between samples counts little: the whole process may have been paused.
    boolean hangs() {
      long gapNanos = nanoClock.getAsLong() - sampledNanos;
      if (gapNanos >= SAMPLE_INTERVAL_NANOS) {
        long before = progress;
        sampledNanos += gapNanos;
        progress = progress();
        stalledNanos =
            progress == before ? stalledNanos + Math.min(gapNanos, 2 * SAMPLE_INTERVAL_NANOS) : 0;
      }
      return stalledNanos >= HUNG_AFTER_NANOS;
    }

    private void resume() {
      if (begun) {
        resumed.release();
      } else {
        begun = true;
        threads.execute(this::run);
      }
    }

    private void run() {
      thread = Thread.currentThread();
      try {
        query.accept(this::yieldPoint);
      } finally {
        finish(this);
      }
    }

    private void yieldPoint() {
      if (contended && !cancelled && nanoClock.getAsLong() - sliceEndNanos >= 0) {
        requeue(this);
        resumed.acquireUninterruptibly();
      }
      if (cancelled) {
        throw new CancellationException("the query was cancelled");
      }
    }

    /// A counter that grows while the job makes progress. A queued job makes progress as long as
    /// those ahead of it do.
    private long progress() {
      return running.contains(this)
          ? processorNanos()
          : slicesBegun.get() + running.stream().mapToLong(Job::processorNanos).sum();
    }

    private long processorNanos() {
      Thread own = thread;
      return own == null ? 0 : ManagementFactory.getThreadMXBean().getThreadCpuTime(own.threadId());
    }
  }
}
