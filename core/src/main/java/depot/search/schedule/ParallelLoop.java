package depot.search.schedule;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ForkJoinTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import java.util.function.ObjIntConsumer;
import java.util.function.Supplier;

/// Runs the iterations of a loop on the threads of one search, the caller's among them. It also
/// carries that search's random numbers, and counts its work for a [WorkClock].
public final class ParallelLoop {
  /// More batches even out iterations of unequal cost, and fewer contend less.
  private static final int BATCHES_PER_THREAD = 64;

  /// Reading the clock takes longer than an iteration of a loop over rows or drops.
  private static final int MAX_CHECKS_PER_LOOP = 4_096;

  /// The work of a loop itself. It ensures that a [WorkClock] advances on the smallest inputs too.
  private static final int OPERATIONS_PER_LOOP = 2_000;

  /// Unwinds a search whose time is over. It has reported all its results already.
  static final class AbortedException extends RuntimeException {
    AbortedException() {
      super(null, null, false, false);
    }
  }

  private final Scheduler scheduler;
  private final BooleanSupplier abort;
  private final SplittableRandom random;

  ParallelLoop(Scheduler scheduler, BooleanSupplier abort) {
    this.scheduler = scheduler;
    this.abort = abort;
    this.random = new SplittableRandom(scheduler.seed());
  }

  Scheduler scheduler() {
    return scheduler;
  }

  public int threads() {
    return scheduler.threads();
  }

  /// For the search's main thread, which splits off a generator for each of the others.
  public SplittableRandom random() {
    return random;
  }

  /// See [Scheduler#countWork].
  public void countWork(long operations) {
    scheduler.countWork(operations);
  }

  /// Aborts a search of [Scheduler#runAbortably] if its time is over. A loop does this between its
  /// iterations, so only a long one needs to call it.
  public void abortIfOver() {
    if (abort.getAsBoolean()) {
      throw new AbortedException();
    }
    scheduler.requireWanted();
  }

  /// Runs the task for every index below `count`, and returns when all have ended. Throws what the
  /// first task to fail threw.
  public void forEach(int count, IntConsumer task) {
    forEach(count, () -> task, IntConsumer::accept);
  }

  /// The same with a state for each thread. Returns those states.
  public <S> List<S> forEach(int count, Supplier<S> newState, ObjIntConsumer<S> task) {
    countWork(OPERATIONS_PER_LOOP);
    int batch = Math.max(1, count / (threads() * BATCHES_PER_THREAD));
    int checkPeriod = 1 + count / MAX_CHECKS_PER_LOOP;
    var next = new AtomicInteger();
    var failure = new FirstFailure();
    var states = new ArrayList<S>();
    var shares = new ArrayList<ForkJoinTask<?>>();
    for (int thread = 0; thread < Math.min(threads(), count); thread++) {
      S state = newState.get();
      states.add(state);
      Runnable share =
          () -> {
            for (int from = next.getAndAdd(batch); from < count; from = next.getAndAdd(batch)) {
              for (int index = from; index < Math.min(count, from + batch); index++) {
                if ((index - from) % checkPeriod == 0) {
                  abortIfOver();
                }
                task.accept(state, index);
              }
            }
          };
      shares.add(ForkJoinTask.adapt(() -> failure.run(share)));
    }
    ForkJoinTask.invokeAll(shares);
    failure.rethrow();
    return states;
  }

  /// The results of the task for every index below `count`, in order.
  public <T> List<T> map(int count, IntFunction<T> task) {
    var results = new ArrayList<T>(Collections.nCopies(count, null));
    forEach(count, index -> results.set(index, task.apply(index)));
    return results;
  }

  /// Carries the first exception of concurrent tasks to their caller, without wrapping it.
  static final class FirstFailure {
    private final AtomicReference<Throwable> first = new AtomicReference<>();

    void run(Runnable task) {
      try {
        task.run();
      } catch (RuntimeException | Error thrown) {
        first.compareAndSet(null, thrown);
      }
    }

    boolean happened() {
      return first.get() != null;
    }

    void rethrow() {
      if (first.get() instanceof Error error) {
        throw error;
      }
      if (first.get() instanceof RuntimeException exception) {
        throw exception;
      }
    }
  }
}
