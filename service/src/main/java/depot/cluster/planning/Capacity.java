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
/// Long plans share half of the heap and short ones a quarter, in separate seats, so neither kind
/// can shut the other out. A plan keeps within its seat's share by searching a coarser net.
///
/// Cores go by time left: a what-if that arrives during the nightly plan gets a thread or two, and
/// a nightly plan that arrives among what-ifs gets nearly all.
public final class Capacity {
  /// Enough for the finest net in four dimensions.
  private static final long LONG_SEAT_BYTES = 4L << 30;

  private static final long SHORT_SEAT_BYTES = 256L << 20;
  private static final int MOST_SEATS_OF_A_KIND = 4;
  private static final double LONG_SECONDS = 5;

  /// Even a plan with no time left has this much work to do.
  private static final double LEAST_SECONDS = 0.5;

  /// The seats of one kind, and the heap that goes with each.
  private record Row(Semaphore free, long heapBytes) {
    static Row sharing(long heapBytes, long wantedForEach) {
      int seats = Math.clamp(heapBytes / wantedForEach, 1, MOST_SEATS_OF_A_KIND);
      return new Row(new Semaphore(seats, true), heapBytes / seats);
    }
  }

  /// The right to work on one plan.
  final class Seat implements AutoCloseable {
    private final Row kind;
    private final Deadline deadline;
    private final int threads;

    private Seat(Row kind, Deadline deadline, int threads) {
      this.kind = kind;
      this.deadline = deadline;
      this.threads = threads;
    }

    int threads() {
      return threads;
    }

    long heapBytes() {
      return kind.heapBytes();
    }

    @Override
    public void close() {
      synchronized (taken) {
        taken.remove(this);
      }
      kind.free().release();
    }
  }

  private final int cores;
  private final Row longSeats;
  private final Row shortSeats;

  /// In an outage the others fill with plans that wait for the missing partitions.
  private final Row spareForPartialPlans;

  private final List<Seat> taken = new ArrayList<>();

  public Capacity(int cores, long heapBytes) {

    this.cores = cores;
    this.longSeats = Row.sharing(heapBytes / 2, LONG_SEAT_BYTES);
    this.shortSeats = Row.sharing(heapBytes / 4, SHORT_SEAT_BYTES);
    this.spareForPartialPlans = new Row(new Semaphore(1, true), heapBytes / 16);
  }

  /// Waits, first come first served; empty if no seat came free within `patience`.
  Optional<Seat> await(Question question, Deadline deadline, Deadline patience)
      throws InterruptedException {
    Row kind = question.seconds() > LONG_SECONDS ? longSeats : shortSeats;
    if (question.allowPartial() && kind.free().availablePermits() == 0) {
      kind = shorterQueue(spareForPartialPlans, kind);
    }
    if (!kind.free().tryAcquire(patience.timeLeft().toNanos(), TimeUnit.NANOSECONDS)) {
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

  private static Row shorterQueue(Row preferred, Row other) {
    return preferred.free().getQueueLength() <= other.free().getQueueLength() ? preferred : other;
  }

  private static double weight(Deadline deadline) {
    return Math.max(LEAST_SECONDS, deadline.secondsLeft());
  }
}
