package depot.search.schedule;

import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/// A clock that advances only as the searches count work. A plan whose deadline is on this clock
/// gets a fixed amount of work, and on one thread it is the same plan for the same seed, whatever
/// the speed of the machine.
///
/// Work is counted in *operations*. Each algorithm estimates its own from the sizes of its loops,
/// so that an operation takes very roughly a nanosecond, and the clock reports it as one.
public final class WorkClock implements LongSupplier {
  private final AtomicLong operations = new AtomicLong();

  @Override
  public long getAsLong() {
    return operations.get();
  }

  /// Also for a simulated cluster, to charge for the latency of a query.
  public void advance(long count) {
    operations.addAndGet(count);
  }
}
