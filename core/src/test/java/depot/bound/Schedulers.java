package depot.bound;

import depot.search.Deadline;
import depot.search.schedule.ParallelLoop;
import depot.search.schedule.Scheduler;
import java.util.concurrent.atomic.AtomicLong;

/// Schedulers that are counted in work done, so that no test depends on the machine's speed.
public final class Schedulers {
  private Schedulers() {}

  /// Lasts one second on a clock that advances only when it is read, this many times in all.
  static Scheduler ofTicks(int ticks, int threads, long seed) {
    var nanos = new AtomicLong();
    return new Scheduler(
        threads, Deadline.after(1, () -> nanos.addAndGet(1_000_000_000L / ticks)), seed);
  }

  /// One thread, the caller's, on a clock that stands still.
  public static ParallelLoop unlimitedLoop(long seed) {
    return Scheduler.unlimited(1, seed).compute(loop -> loop);
  }
}
