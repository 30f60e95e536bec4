package depot.lab.simulation;

import depot.lab.simulation.jdk.JdkHooks;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// Simulated time, and the one thread that carries all the virtual threads of a simulation.
///
/// An event is a timer, a message's arrival, or a virtual thread's run until it next blocks. Events
/// run one at a time, so the simulation's own state needs no locks. Every delay is drawn from one
/// seeded generator, which thus decides how threads interleave.
final class EventLoop implements JdkHooks.Simulator {
  private static final Class<?> VIRTUAL_THREAD = Thread.ofVirtual().unstarted(() -> {}).getClass();
  private static final Field QUEUED_TO_UNBLOCK = field("onWaitingList");
  private static final Field NEXT_TO_UNBLOCK = field("next");
  private static final Field STATE = field("state");
  private static final Set<Object> MONITOR_STATES =
      Stream.of("BLOCKED", "WAIT", "TIMED_WAIT")
          .map(name -> read(field(name), null))
          .collect(Collectors.toUnmodifiableSet());

  private static volatile @Nullable EventLoop current;

  private record Event(long nanos, long serial, Runnable action) implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      return nanos == other.nanos
          ? Long.compare(serial, other.serial)
          : Long.compare(nanos, other.nanos);
    }
  }

  private final Thread carrier = Thread.currentThread();
  private final SplittableRandom random;
  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private final List<Thread> onMonitors = new ArrayList<>();
  private @Nullable SimulatedProcess running;
  private volatile @Nullable Thread mounted;
  private final AtomicLong steps = new AtomicLong();
  private long nowNanos;
  private long serials;
  private long trace;

  /// Replaces the JVM's earlier simulation, whose threads never run again.
  @SuppressWarnings("StaticAssignmentInConstructor")
  EventLoop(long seed) {
    random = new SplittableRandom(seed);
    current = this;
    JdkHooks.install(this);
  }

  static EventLoop current() {
    return Objects.requireNonNull(current, "no simulation is running");
  }

  SplittableRandom random() {
    return random;
  }

  /// The process of the calling thread.
  SimulatedProcess running() {
    return Objects.requireNonNull(running, "the caller is not a simulated thread");
  }

  /// A hash of when each process ran, and of whatever was [noted][#note].
  long trace() {
    return trace;
  }

  void note(long value) {
    trace = Long.rotateLeft((trace ^ value) * 0x9E3779B97F4A7C15L, 29);
  }

  long steps() {
    return steps.get();
  }

  /// The action runs on the carrier, so it must not block.
  void after(long delayNanos, Runnable action) {
    if (Thread.currentThread() != carrier && Thread.currentThread() != mounted) {
      abort("a thread outside the simulation woke one inside it");
    }
    long nanos = nowNanos + Math.min(delayNanos, Long.MAX_VALUE / 2);
    events.add(new Event(nanos, serials++, action));
  }

  void runUntil(BooleanSupplier done) {
    while (!done.getAsBoolean()) {
      Event next = events.remove();
      nowNanos = Math.max(nowNanos, next.nanos);
      next.action.run();
    }
  }

  /// Runs a virtual thread until it blocks.
  void step(SimulatedProcess process, Runnable continuation) {
    steps.incrementAndGet();
    note(nowNanos + process.name().hashCode());
    running = process;
    continuation.run();
    running = null;
    Thread thread = Objects.requireNonNull(mounted);
    if (waitsForMonitor(thread) && !onMonitors.contains(thread)) {
      onMonitors.add(thread);
    }
    if (!onMonitors.isEmpty()) {
      unblockSuccessors();
    }
  }

  /// When a monitor is released, the JVM queues its next owner for a background thread to wake. The
  /// patched JDK has no such thread, since its timing is not repeatable.
  private void unblockSuccessors() {
    onMonitors.removeIf(thread -> !waitsForMonitor(thread));
    if (onMonitors.stream().noneMatch(thread -> (boolean) read(QUEUED_TO_UNBLOCK, thread))) {
      return;
    }
    try {
      Object thread = method("takeVirtualThreadListToUnblock").invoke(null);
      while (thread != null) {
        Object next = NEXT_TO_UNBLOCK.get(thread);
        NEXT_TO_UNBLOCK.set(thread, null);
        QUEUED_TO_UNBLOCK.set(thread, false);
        method("unblock").invoke(thread);
        thread = next;
      }
    } catch (ReflectiveOperationException e) {
      throw unknownJdk(e);
    }
  }

  private static boolean waitsForMonitor(Thread thread) {
    return MONITOR_STATES.contains(read(STATE, thread));
  }

  /// No two readings by a process are equal, so no measured duration is zero.
  long tick() {
    return ++nowNanos;
  }

  @Override
  public long nowNanos() {
    return nowNanos;
  }

  @Override
  public long timeOfDayNanos() {
    return nowNanos + (running == null ? 0 : running.machine().clockOffsetNanos);
  }

  @Override
  public long nextRandom() {
    return random.nextLong();
  }

  @Override
  public Future<?> schedule(Runnable timeout, long delayNanos) {
    var timer = new FutureTask<>(timeout, true);
    after(delayNanos, timer);
    return timer;
  }

  @Override
  public void mounted(Thread thread) {
    mounted = thread;
  }

  /// Ends the JVM, since the simulated code might catch an exception.
  @Override
  public void abort(String reason) {
    Thread thread = Objects.requireNonNullElse(mounted, carrier);
    System.out.printf("The simulation cannot go on: %s. %s is at%n", reason, thread);
    Arrays.stream(thread.getStackTrace()).forEach(frame -> System.out.println("\t" + frame));
    Runtime.getRuntime().halt(2);
  }

  private static Field field(String name) {
    try {
      Field field = VIRTUAL_THREAD.getDeclaredField(name);
      field.setAccessible(true);
      return field;
    } catch (NoSuchFieldException e) {
      throw unknownJdk(e);
    }
  }

  private static Method method(String name) throws NoSuchMethodException {
    Method method = VIRTUAL_THREAD.getDeclaredMethod(name);
    method.setAccessible(true);
    return method;
  }

  private static Object read(Field field, @Nullable Object owner) {
    try {
      return field.get(owner);
    } catch (IllegalAccessException e) {
      throw unknownJdk(e);
    }
  }

  /// Makes virtual threads that run on the executor, as do all threads that they start.
  static Thread.Builder threadsOn(Executor scheduler) {
    try {
      var constructor = Thread.ofVirtual().getClass().getDeclaredConstructor(Executor.class);
      constructor.setAccessible(true);
      return constructor.newInstance(scheduler);
    } catch (ReflectiveOperationException e) {
      throw unknownJdk(e);
    }
  }

  private static LinkageError unknownJdk(ReflectiveOperationException cause) {
    return new LinkageError("adapt EventLoop to JDK " + Runtime.version(), cause);
  }
}
