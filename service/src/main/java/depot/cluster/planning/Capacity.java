package depot.cluster.planning;

import depot.plan.Question;
import depot.search.Deadline;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/// Shares one planner's memory and cores among the plans that it works on.
///
/// Memory sets the number of seats. Long plans and short ones queue for separate seats, so neither
/// kind can shut the other out. Cores go by time left: a what-if that arrives during the nightly
/// plan gets a thread or two, and a nightly plan that arrives among what-ifs gets nearly all.
public final class Capacity {
  private static final long HEAP_BYTES_FOR_EACH_PLAN = 512L << 20;
  private static final int MOST_SEATS_OF_A_KIND = 4;
  private static final double LONG_SECONDS = 5;

  /// Even a plan with no time left has this much work to do.
  private static final double LEAST_SECONDS = 0.5;

  /// The right to work on one plan.
  final class Seat implements AutoCloseable {
    private final Semaphore kind;
    private final Deadline deadline;
    private final int threads;

    private Seat(Semaphore kind, Deadline deadline, int threads) {
      this.kind = kind;
      this.deadline = deadline;
      this.threads = threads;
    }

    int threads() {
      return threads;
    }

    @Override
    public void close() {
      synchronized (taken) {
        taken.remove(this);
      }
      kind.release();
    }
  }

  private final int cores;
  private final Semaphore longSeats;
  private final Semaphore shortSeats;
  private final List<Seat> taken = new ArrayList<>();

  public Capacity(int cores, long heapBytes) {
    int seats = Math.clamp(heapBytes / HEAP_BYTES_FOR_EACH_PLAN / 2, 1, MOST_SEATS_OF_A_KIND);
    this.cores = cores;
    this.longSeats = new Semaphore(seats, true);
    this.shortSeats = new Semaphore(seats, true);
  }

  /// Waits, first come first served; empty if no seat came free within `patience`.
  Optional<Seat> await(Question question, Deadline deadline, Deadline patience)
      throws InterruptedException {
    Semaphore kind = question.seconds() > LONG_SECONDS ? longSeats : shortSeats;
    if (!kind.tryAcquire(patience.timeLeft().toNanos(), TimeUnit.NANOSECONDS)) {
      return Optional.empty();
    }
    synchronized (taken) {
      double others = taken.stream().mapToDouble(seat -> weight(seat.deadline)).sum();
      double own = weight(deadline);
      int most = question.threads() == 0 ? cores : question.threads();
      int threads = Math.clamp(Math.round(cores * own / (own + others)), 1, most);
      taken.add(new Seat(kind, deadline, threads));
      return Optional.of(taken.getLast());
    }
  }

  private static double weight(Deadline deadline) {
    return Math.max(LEAST_SECONDS, deadline.secondsLeft());
  }
}
