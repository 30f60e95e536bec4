package depot.cluster.jobs;

import depot.cluster.archive.Requester;
import depot.plan.Question;
import depot.search.Deadline;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/// Shares one planner's memory and cores among the plans that it works on. See
/// journal/sharing-a-planner.md.
///
/// A *seat* is the right to run one plan, with a share of the heap. Long plans share half of the
/// heap and short ones a quarter, in separate seats, so neither kind can starve the other. A plan
/// keeps within its seat's share by searching a coarser net. Among plans of one priority, cores are
/// shared in proportion to the time left.
///
/// A plan of higher priority, such as the nightly one, gets a long seat within a second, and all
/// the cores. It pre-empts the plans that are in its way, and others get one thread while it runs.
public final class PlannerCapacity {
  /// Enough for the finest net in four dimensions.
  private static final long LONG_SEAT_BYTES = 4L << 30;

  private static final long SHORT_SEAT_BYTES = 256L << 20;
  private static final int MAX_SEATS_PER_POOL = 4;

  /// A question with more seconds than this is long.
  private static final double LONG_SECONDS = 5;

  /// Even a plan with no time left has this much work to do.
  private static final double MIN_WORK_SECONDS = 0.5;

  /// A pre-empted plan has this long to free its memory before its seat is taken regardless. One
  /// that ends within this time anyway keeps its threads.
  private static final double PREEMPTION_GRACE_SECONDS = 1;

  /// How soon a queued plan notices that it was cancelled.
  private static final long POLL_MILLIS = 50;

  /// The seats of one kind, and the heap that goes with each.
  private static final class SeatPool {
    final int seats;
    final long heapBytes;

    SeatPool(long totalBytes, long wantedForEach) {
      this.seats = Math.clamp(totalBytes / wantedForEach, 1, MAX_SEATS_PER_POOL);
      this.heapBytes = totalBytes / seats;
    }
  }

  /// The right to work on one plan, or a place in the queue for it.
  final class Seat implements AutoCloseable {
    private final SeatPool pool;
    private final Requester requester;
    private final Deadline deadline;
    private int threads;
    private volatile boolean preempted;

    private Seat(SeatPool pool, Requester requester, Deadline deadline) {
      this.pool = pool;
      this.requester = requester;
      this.deadline = deadline;
    }

    int threads() {
      return threads;
    }

    long heapBytes() {
      return pool.heapBytes;
    }

    /// Whether its holder must stop work and close it.
    boolean isPreempted() {
      return preempted;
    }

    private boolean outranks(Seat other) {
      return requester.outranks(other.requester);
    }

    /// By priority, and then by the time of asking: so a pre-empted plan keeps its place.
    private boolean precedes(Seat other) {
      return requester == other.requester
          ? deadline.startNanos() - other.deadline.startNanos() < 0
          : outranks(other);
    }

    private double weight() {
      return Math.max(MIN_WORK_SECONDS, deadline.secondsLeft());
    }

    @Override
    public void close() {
      synchronized (PlannerCapacity.this) {
        running.remove(this);
        PlannerCapacity.this.notifyAll();
      }
    }
  }

  private final int cores;
  private final SeatPool longSeats;
  private final SeatPool shortSeats;

  /// In an outage the other pools fill with plans that wait for the missing partitions.
  private final SeatPool spareForPartialPlans;

  private final List<Seat> queued = new ArrayList<>();
  private final List<Seat> running = new ArrayList<>();

  public PlannerCapacity(int cores, long heapBytes) {
    this.cores = cores;
    this.longSeats = new SeatPool(heapBytes / 2, LONG_SEAT_BYTES);
    this.shortSeats = new SeatPool(heapBytes / 4, SHORT_SEAT_BYTES);
    this.spareForPartialPlans = new SeatPool(heapBytes / 16, Long.MAX_VALUE);
  }

  /// Waits for a seat; empty if none came free before the timeout.
  ///
  /// @param deadline the plan's own
  synchronized Optional<Seat> await(
      Question question, Requester requester, Deadline deadline, Deadline timeout)
      throws InterruptedException {
    var seat = new Seat(poolFor(question, requester), requester, deadline);
    Deadline grace = deadline.fromNow(PREEMPTION_GRACE_SECONDS);
    queued.add(seat);
    try {
      for (preemptFor(seat); !mayStart(seat, grace.passed()); preemptFor(seat)) {
        if (timeout.passed()) {
          return Optional.empty();
        }
        wait(POLL_MILLIS);
      }
      seat.threads = threadsFor(seat, question.threads() == 0 ? cores : question.threads());
      running.add(seat);
      return Optional.of(seat);
    } finally {
      queued.remove(seat);
      notifyAll();
    }
  }

  private SeatPool poolFor(Question question, Requester requester) {
    if (requester != Requester.USER) {
      return longSeats;
    }
    SeatPool usual = question.seconds() > LONG_SECONDS ? longSeats : shortSeats;
    boolean spare =
        question.allowPartial()
            && in(usual, running).count() >= usual.seats
            && in(spareForPartialPlans, queued).count() <= in(usual, queued).count();
    return spare ? spareForPartialPlans : usual;
  }

  /// Takes the cores from plans of lower priority and, if the pool is full, the seat of the one
  /// that has worked for the shortest time.
  private void preemptFor(Seat seat) {
    for (Seat other : running) {
      if (seat.outranks(other)
          && other.threads > 1
          && other.deadline.secondsLeft() > PREEMPTION_GRACE_SECONDS) {
        other.preempted = true;
      }
    }
    List<Seat> staying = in(seat.pool, running).filter(other -> !other.preempted).toList();
    if (staying.size() >= seat.pool.seats) {
      staying.stream()
          .filter(seat::outranks)
          .min(
              Comparator.<Seat, Requester>comparing(other -> other.requester)
                  .thenComparingDouble(other -> other.deadline.secondsElapsed()))
          .ifPresent(victim -> victim.preempted = true);
    }
  }

  private boolean mayStart(Seat seat, boolean graceIsOver) {
    long occupied =
        in(seat.pool, running)
            .filter(other -> !(graceIsOver && other.preempted && seat.outranks(other)))
            .count();
    long ahead =
        in(seat.pool, queued)
            .filter(other -> other.precedes(seat) && !waitsForHigherPriority(other))
            .count();
    return occupied + ahead < seat.pool.seats && !waitsForHigherPriority(seat);
  }

  /// A plan's threads are fixed when it starts. So it waits for the end of a plan of higher
  /// priority if that costs less than half of its time, instead of running on one thread
  /// throughout.
  private boolean waitsForHigherPriority(Seat seat) {
    return higherPriorityThan(seat)
        .anyMatch(higher -> seat.weight() > 2 * Math.max(higher.weight(), LONG_SECONDS));
  }

  private int threadsFor(Seat seat, int maxThreads) {
    if (higherPriorityThan(seat).findAny().isPresent()) {
      return 1;
    }
    double others =
        running.stream().filter(other -> !seat.outranks(other)).mapToDouble(Seat::weight).sum();
    double own = seat.weight();
    return Math.clamp(Math.round(cores * own / (own + others)), 1, maxThreads);
  }

  private Stream<Seat> higherPriorityThan(Seat seat) {
    return Stream.concat(running.stream(), queued.stream()).filter(other -> other.outranks(seat));
  }

  private static Stream<Seat> in(SeatPool pool, List<Seat> seats) {
    return seats.stream().filter(seat -> seat.pool == pool);
  }
}
