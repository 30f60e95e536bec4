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
/// journal/decisions/sharing-a-planner.md.
///
/// A *slot* is the right to run one plan, with a share of the heap. Long plans share half of the
/// heap and short ones a quarter, in separate slots, so neither kind can starve the other. A plan
/// keeps within its slot's share by searching a coarser net. Among plans of one priority, cores are
/// shared in proportion to the time left.
///
/// A plan of higher priority, such as the nightly one, gets a long slot within a second, and all
/// the cores. It pre-empts the plans that are in its way, and others get one thread while it runs.
public final class PlannerCapacity {
  /// Enough for the finest net in four dimensions.
  private static final long LONG_SLOT_BYTES = 4L << 30;

  private static final long SHORT_SLOT_BYTES = 256L << 20;
  private static final int MAX_SLOTS_PER_POOL = 4;

  /// A question with more seconds than this is long.
  static final double LONG_SECONDS = 5;

  /// Even a plan with no time left has this much work to do.
  private static final double MIN_WORK_SECONDS = 0.5;

  /// A pre-empted plan has this long to free its memory before its slot is taken regardless. One
  /// that ends within this time anyway keeps its threads.
  private static final double PREEMPTION_GRACE_SECONDS = 1;

  /// How soon a queued plan notices that it was cancelled.
  private static final long POLL_MILLIS = 50;

  /// The slots of one kind, and the heap that goes with each.
  private static final class SlotPool {
    final int slots;
    final long heapBytes;

    SlotPool(long totalBytes, long wantedForEach) {
      this.slots = Math.clamp(totalBytes / wantedForEach, 1, MAX_SLOTS_PER_POOL);
      this.heapBytes = totalBytes / slots;
    }
  }

  /// The right to work on one plan, or a place in the queue for it.
  final class Slot implements AutoCloseable {
    private final SlotPool pool;
    private final Requester requester;
    private final boolean queuesAhead;
    private final Deadline deadline;
    private int threads;
    private volatile boolean preempted;

    private Slot(SlotPool pool, Requester requester, boolean queuesAhead, Deadline deadline) {
      this.pool = pool;
      this.requester = requester;
      this.queuesAhead = queuesAhead;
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

    private boolean outranks(Slot other) {
      return requester.outranks(other.requester);
    }

    /// By priority, and then by the time of asking: so a pre-empted plan keeps its place.
    private boolean precedes(Slot other) {
      if (requester != other.requester) {
        return outranks(other);
      }
      return queuesAhead == other.queuesAhead
          ? deadline.startNanos() - other.deadline.startNanos() < 0
          : queuesAhead;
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
  private final SlotPool longSlots;
  private final SlotPool shortSlots;

  /// In an outage the other pools fill with plans that wait for the missing partitions.
  private final SlotPool spareForPartialPlans;

  private final List<Slot> queued = new ArrayList<>();
  private final List<Slot> running = new ArrayList<>();

  public PlannerCapacity(int cores, long heapBytes) {
    this.cores = cores;
    this.longSlots = new SlotPool(heapBytes / 2, LONG_SLOT_BYTES);
    this.shortSlots = new SlotPool(heapBytes / 4, SHORT_SLOT_BYTES);
    this.spareForPartialPlans = new SlotPool(heapBytes / 16, Long.MAX_VALUE);
  }

  int cores() {
    return cores;
  }

  long longSlotBytes() {
    return longSlots.heapBytes;
  }

  Optional<Slot> await(Question question, Requester requester, Deadline deadline, Deadline timeout)
      throws InterruptedException {
    return await(question, requester, false, deadline, timeout);
  }

  /// Waits for a slot; empty if none came free before the timeout.
  ///
  /// @param queuesAhead of the others of its priority
  /// @param deadline the plan's own
  synchronized Optional<Slot> await(
      Question question,
      Requester requester,
      boolean queuesAhead,
      Deadline deadline,
      Deadline timeout)
      throws InterruptedException {
    var slot = new Slot(poolFor(question, requester), requester, queuesAhead, deadline);
    Deadline grace = deadline.fromNow(PREEMPTION_GRACE_SECONDS);
    queued.add(slot);
    try {
      for (preemptFor(slot); !mayStart(slot, grace.passed()); preemptFor(slot)) {
        if (timeout.passed()) {
          return Optional.empty();
        }
        wait(POLL_MILLIS);
      }
      slot.threads = threadsFor(slot, question.threads() == 0 ? cores : question.threads());
      running.add(slot);
      return Optional.of(slot);
    } finally {
      queued.remove(slot);
      notifyAll();
    }
  }

  /// Whether a plan with these seconds would get a slot without waiting for another to end.
  synchronized boolean hasSlotFor(double seconds, Requester requester) {
    SlotPool pool = usualPool(seconds);
    return requester != Requester.USER
        || in(pool, running).count() + in(pool, queued).count() < pool.slots;
  }

  /// The threads that a plan with these seconds would get now; 0 if it would wait for a slot.
  synchronized int spareThreads(double seconds, Requester requester) {
    var slot = new Slot(usualPool(seconds), requester, false, Deadline.after(seconds, () -> 0));
    return hasSlotFor(seconds, requester) ? threadsFor(slot, cores) : 0;
  }

  private SlotPool usualPool(double seconds) {
    return seconds > LONG_SECONDS ? longSlots : shortSlots;
  }

  private SlotPool poolFor(Question question, Requester requester) {
    if (requester != Requester.USER) {
      return longSlots;
    }
    SlotPool usual = usualPool(question.seconds());
    boolean spare =
        question.allowPartial()
            && in(usual, running).count() >= usual.slots
            && in(spareForPartialPlans, queued).count() <= in(usual, queued).count();
    return spare ? spareForPartialPlans : usual;
  }

  /// Takes the cores from plans of lower priority and, if the pool is full, the slot of the one
  /// that has worked for the shortest time.
  private void preemptFor(Slot slot) {
    for (Slot other : running) {
      if (slot.outranks(other)
          && other.threads > 1
          && other.deadline.secondsLeft() > PREEMPTION_GRACE_SECONDS) {
        other.preempted = true;
      }
    }
    List<Slot> staying = in(slot.pool, running).filter(other -> !other.preempted).toList();
    if (staying.size() >= slot.pool.slots) {
      staying.stream()
          .filter(slot::outranks)
          .min(
              Comparator.<Slot, Requester>comparing(other -> other.requester)
                  .thenComparingDouble(other -> other.deadline.secondsElapsed()))
          .ifPresent(victim -> victim.preempted = true);
    }
  }

  private boolean mayStart(Slot slot, boolean graceIsOver) {
    long occupied =
        in(slot.pool, running)
            .filter(other -> !(graceIsOver && other.preempted && slot.outranks(other)))
            .count();
    long ahead =
        in(slot.pool, queued)
            .filter(other -> other.precedes(slot) && !waitsForHigherPriority(other))
            .count();
    return occupied + ahead < slot.pool.slots && !waitsForHigherPriority(slot);
  }

  /// A plan's threads are fixed when it starts. So it waits for the end of a plan of higher
  /// priority if that costs less than half of its time, instead of running on one thread
  /// throughout.
  private boolean waitsForHigherPriority(Slot slot) {
    return higherPriorityThan(slot)
        .anyMatch(higher -> slot.weight() > 2 * Math.max(higher.weight(), LONG_SECONDS));
  }

  private int threadsFor(Slot slot, int maxThreads) {
    if (higherPriorityThan(slot).findAny().isPresent()) {
      return 1;
    }
    double others =
        running.stream().filter(other -> !slot.outranks(other)).mapToDouble(Slot::weight).sum();
    double own = slot.weight();
    return Math.clamp(Math.round(cores * own / (own + others)), 1, maxThreads);
  }

  private Stream<Slot> higherPriorityThan(Slot slot) {
    return Stream.concat(running.stream(), queued.stream()).filter(other -> other.outranks(slot));
  }

  private static Stream<Slot> in(SlotPool pool, List<Slot> slots) {
    return slots.stream().filter(slot -> slot.pool == pool);
  }
}
