package depot.lab.simulation.jdk;

import java.time.Instant;
import java.util.concurrent.Delayed;
import java.util.concurrent.ForkJoinTask;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/// What the patched JDK of a simulation calls in place of its clocks, timers and platform threads.
///
/// This package becomes part of `java.base`, and is loaded while the JVM boots. So it may use
/// nothing else of the lab, and has no static initializer.
public final class JdkHooks {
  /// The time of day at which every simulation begins: 2030-01-01.
  private static final long EPOCH_SECONDS = 1_893_456_000L;

  /// The name of a thread that runs a task of a `ForkJoinPool`.
  public static final String POOL_THREAD = "fork-join";

  /// The simulation in progress.
  public interface Simulator {
    long nowNanos();

    /// The time since the simulation began, by the caller's clock of the time of day.
    long timeOfDayNanos();

    long nextRandom();

    Future<?> schedule(Runnable timeout, long delayNanos);

    /// A virtual thread is about to run.
    void mounted(Thread thread);

    /// The code did something that a seed cannot replay.
    void abort(String reason);
  }

  private static @Nullable Simulator simulator;

  private JdkHooks() {}

  public static void install(Simulator next) {
    simulator = next;
  }

  public static long nanoTime() {
    return simulator == null ? 0 : simulator.nowNanos();
  }

  public static long currentTimeMillis() {
    return EPOCH_SECONDS * 1_000 + Math.floorDiv(timeOfDayNanos(), 1_000_000);
  }

  public static Instant currentInstant() {
    return Instant.ofEpochSecond(EPOCH_SECONDS, timeOfDayNanos());
  }

  private static long timeOfDayNanos() {
    return simulator == null ? 0 : simulator.timeOfDayNanos();
  }

  public static long nextRandom(Object generator) {
    return simulator == null ? 0 : simulator.nextRandom();
  }

  /// A virtual thread's own hash is its id, which depends on earlier runs in the JVM.
  public static int threadHash(Thread thread) {
    return 1;
  }

  public static Future<?> schedule(Thread thread, Runnable timeout, long delay, TimeUnit unit) {
    return installed().schedule(timeout, unit.toNanos(delay));
  }

  public static void mounted(Thread thread) {
    installed().mounted(thread);
  }

  public static void parkPinned(Thread thread, boolean timed, long nanos) {
    installed().abort("a thread blocks where it cannot be suspended, such as a class initializer");
  }

  /// The JDK's own cleaners may start at any time, and never touch a simulated thread.
  public static void startPlatformThread(Thread thread) {
    if (Thread.currentThread().isVirtual()
        && !thread.getClass().getName().equals("jdk.internal.misc.InnocuousThread")) {
      installed().abort("a platform thread is started, and not by Thread.ofPlatform()");
    }
  }

  public static Thread newThread(String name, Runnable task) {
    return Thread.ofVirtual().name(name).unstarted(task);
  }

  public static Thread newPoolThread(Object factory, Runnable task) {
    return newThread("pool", task);
  }

  /// In the patched JDK, `fork` runs a task at once, on the calling thread.
  public static ForkJoinTask<?> submit(Object pool, boolean signal, ForkJoinTask<?> task) {
    newThread(POOL_THREAD, task::fork).start();
    return task;
  }

  /// The timeouts and delays of `CompletableFuture`.
  public static ForkJoinTask<?> submitLater(Object pool, ForkJoinTask<?> task) {
    Thread.startVirtualThread(() -> {
      task.quietlyJoinUninterruptibly(
          ((Delayed) task).getDelay(TimeUnit.NANOSECONDS), TimeUnit.NANOSECONDS);
      if (!task.isDone()) {
        var _ = task.fork();
      }
    });
    return task;
  }

  private static Simulator installed() {
    if (simulator == null) {
      throw new IllegalStateException("a virtual thread runs outside a simulation");
    }
    return simulator;
  }
}
