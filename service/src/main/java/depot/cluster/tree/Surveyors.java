package depot.cluster.tree;

import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/// Runs this node's surveys, and tells one that is slow from one that hangs. However heavy the
/// survey, slow the disk or busy the machine, a thread that gets anywhere uses some processor time.
final class Surveyors {
  private static final long HUNG_NANOS = Duration.ofSeconds(3).toNanos();

  /// Most surveys end before anybody needs to look.
  private static final long LOOK_GAP_NANOS = Duration.ofMillis(250).toNanos();

  private final Executor threads;
  private final LongSupplier nanoClock;
  private final Set<Thread> running = ConcurrentHashMap.newKeySet();
  private final AtomicLong started = new AtomicLong();

  /// @param threads platform threads: a survey on a virtual one would keep pings from their answer
  Surveyors(Executor threads, LongSupplier nanoClock) {
    this.threads = threads;
    this.nanoClock = nanoClock;
  }

  /// Returns what says, to one thread that keeps asking, whether the survey hangs.
  BooleanSupplier start(Runnable survey) {
    var job = new Job(survey);
    threads.execute(job::run);
    return job::hangs;
  }

  private static long processorNanos(Thread thread) {
    return ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.threadId());
  }

  private final class Job {
    private final Runnable survey;
    private volatile @Nullable Thread thread;
    private long lookedNanos = nanoClock.getAsLong();
    private long progress;
    private long stillNanos;

    Job(Runnable survey) {
      this.survey = survey;
    }

    void run() {
      started.incrementAndGet();
      thread = Thread.currentThread();
      running.add(Thread.currentThread());
      try {
        survey.run();
      } finally {
        running.remove(Thread.currentThread());
      }
    }

    /// A long gap between looks counts little: the whole process may have been paused.
    boolean hangs() {
      long gapNanos = nanoClock.getAsLong() - lookedNanos;
      if (gapNanos >= LOOK_GAP_NANOS) {
        long before = progress;
        lookedNanos += gapNanos;
        progress = progress();
        stillNanos = progress == before ? stillNanos + Math.min(gapNanos, 2 * LOOK_GAP_NANOS) : 0;
      }
      return stillNanos >= HUNG_NANOS;
    }

    /// A job in the queue gets on as long as those ahead of it do.
    private long progress() {
      Thread own = thread;
      return own != null
          ? processorNanos(own)
          : started.get() + running.stream().mapToLong(Surveyors::processorNanos).sum();
    }
  }
}
