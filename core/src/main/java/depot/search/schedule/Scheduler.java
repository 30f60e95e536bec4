package depot.search.schedule;

import depot.search.Deadline;
import java.util.ArrayList;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CancellationException;
import java.util.concurrent.Executors;
import java.util.concurrent.ForkJoinPool;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.DoubleSupplier;
import java.util.function.Function;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;

/// What an anytime search may spend: some threads, a span of time and a seed. Immutable.
///
/// An algorithm never sees seconds. It can ask whether its time [#isOver], and hand a [#share] of
/// it to another. Every decision that depends on how long something takes is made by one of the
/// schedules in this package.
///
/// If the deadline is on a [WorkClock], time is counted work, and calls run on the caller's thread.
public final class Scheduler {
  private final int threads;
  private final Deadline deadline;
  private final long seed;
  private final BooleanSupplier withdrawn;

  public Scheduler(int threads, Deadline deadline, long seed) {
    this(threads, deadline, seed, () -> false);
  }

  private Scheduler(int threads, Deadline deadline, long seed, BooleanSupplier withdrawn) {
    if (threads < 1) {
      throw new IllegalArgumentException("threads must be at least 1, not " + threads);
    }
    this.threads = threads;
    this.deadline = deadline;
    this.seed = seed;
    this.withdrawn = withdrawn;
  }

  /// For work that is small and ends by itself.
  public static Scheduler unlimited(int threads, long seed) {
    return new Scheduler(threads, Deadline.after(1, () -> 0), seed);
  }

  public int threads() {
    return threads;
  }

  public boolean isOver() {
    return deadline.passed();
  }

  /// How much of the time has gone, from 0 to 1.
  public double progress() {
    return deadline.fraction();
  }

  /// A span from now, for this share of the time that is left.
  public Scheduler share(double share) {
    return forSeconds(share * deadline.secondsLeft());
  }

  /// The same span, which also ends when the condition holds.
  public Scheduler until(BooleanSupplier condition) {
    return with(deadline.orWhen(condition));
  }

  /// Once nobody wants the result, even a loop that would run to its end throws a
  /// [CancellationException].
  public Scheduler unless(BooleanSupplier isWithdrawn) {
    return new Scheduler(threads, deadline, seed, isWithdrawn);
  }

  void requireWanted() {
    if (withdrawn.getAsBoolean()) {
      throw new CancellationException("the question was withdrawn");
    }
  }

  /// The same threads, for the span of another scheduler.
  public Scheduler during(Scheduler span) {
    return with(span.deadline);
  }

  /// What share of the time that is left a step of this length would take. For the planner, which
  /// times its own steps.
  public double shareOfTimeLeft(double seconds) {
    return seconds / deadline.secondsLeft();
  }

  /// For a step that begins now and cannot be stopped: how long it has run beyond this span.
  public DoubleSupplier secondsLateFromNow() {
    double due = deadline.secondsElapsed() + deadline.secondsLeft();
    return () -> Math.max(0, deadline.secondsElapsed() - due);
  }

  /// Advances a [WorkClock]. A real clock ignores it.
  public void countWork(long operations) {
    if (deadline.clock() instanceof WorkClock clock) {
      clock.advance(operations);
    }
  }

  /// Starts a call in the background.
  public <T> AsyncCall<T> start(Callable<T> call) {
    return new AsyncCall<>(
        call,
        deadline.clock() instanceof WorkClock
            ? Runnable::run
            : Thread.ofPlatform().daemon().name("search-call")::start);
  }

  /// The call's result, unless the time is over first. Throws what the call threw.
  public <T> Optional<T> await(AsyncCall<T> call) {
    return call.await(deadline);
  }

  /// Computes something on this scheduler's threads. Its loops always run to their end.
  public <T> T compute(Function<ParallelLoop, T> task) {
    var result = new ArrayList<T>();
    onThreads(() -> result.add(task.apply(new ParallelLoop(this, () -> false))));
    return result.getFirst();
  }

  /// Runs a search on this scheduler's threads, and aborts it in mid-loop when the time is over.
  public void runAbortably(Consumer<ParallelLoop> search) {
    try {
      onThreads(() -> search.accept(new ParallelLoop(this, this::isOver)));
    } catch (ParallelLoop.AbortedException _) {
      // The usual end of such a search.
    }
  }

  /// The same for a task with a result, which is empty if it was aborted.
  public <T> Optional<T> tryCompute(Function<ParallelLoop, T> task) {
    var result = new ArrayList<T>();
    runAbortably(loop -> result.add(task.apply(loop)));
    return result.stream().findFirst();
  }

  /// Runs independent copies of a search at once, each with its own seed and an equal share of the
  /// threads. If one fails, the time of all is over.
  public void runPortfolio(int copies, BiConsumer<Scheduler, ParallelLoop> search) {
    runConcurrently(
        copies,
        (shared, copy) -> {
          var own = new Scheduler((threads + copy) / copies, shared, seed + copy, withdrawn);
          own.onThreads(() -> search.accept(own, new ParallelLoop(own, () -> false)));
        });
  }

  /// Runs a search for sites and one for a bound at once, or on one thread for half of the time
  /// each. If one fails, the time of both is over.
  ///
  /// @param boundShare of the threads: at least a half, and under one
  public void runSideBySide(
      double boundShare, Consumer<Scheduler> sites, Consumer<Scheduler> bound) {
    if (threads == 1) {
      sites.accept(share(0.5));
      bound.accept(share(1));
      return;
    }
    int boundThreads = (int) (boundShare * threads);
    runConcurrently(
        2,
        (shared, side) -> {
          if (side == 0) {
            sites.accept(new Scheduler(threads - boundThreads, shared, seed, withdrawn));
          } else {
            bound.accept(new Scheduler(boundThreads, shared, seed, withdrawn));
          }
        });
  }

  private void runConcurrently(int count, ObjIntConsumer<Deadline> task) {
    var failure = new ParallelLoop.FirstFailure();
    Deadline shared = deadline.orWhen(failure::happened);
    try (var executor =
        Executors.newThreadPerTaskExecutor(Thread.ofPlatform().daemon().name("search").factory())) {
      IntStream.range(0, count)
          .forEach(index -> executor.execute(() -> failure.run(() -> task.accept(shared, index))));
    }
    failure.rethrow();
  }

  /// The task runs inside the pool, so that whatever it forks stays on these threads.
  private void onThreads(Runnable task) {
    var failure = new ParallelLoop.FirstFailure();
    try (var pool = new ForkJoinPool(threads)) {
      pool.submit(() -> failure.run(task)).join();
    }
    failure.rethrow();
  }

  /// Runs a step, and returns how many seconds it took.
  double time(Runnable step) {
    double start = deadline.secondsElapsed();
    step.run();
    return deadline.secondsElapsed() - start;
  }

  double secondsLeft() {
    return deadline.secondsLeft();
  }

  double secondsElapsed() {
    return deadline.secondsElapsed();
  }

  long seed() {
    return seed;
  }

  Deadline deadline() {
    return deadline;
  }

  /// A span from now, whether or not it outlasts this one.
  Scheduler forSeconds(double seconds) {
    return with(deadline.fromNow(seconds));
  }

  Scheduler with(Deadline other) {
    return new Scheduler(threads, other, seed, withdrawn);
  }
}
