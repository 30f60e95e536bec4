package depot.bound;

import depot.search.Background;
import depot.search.Deadline;
import depot.search.Effort;
import depot.search.SharedLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ForkJoinTask;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.ObjIntConsumer;
import java.util.function.Supplier;

/// The threads of one search, its randomness and its deadline. Once that has passed, the work is
/// abandoned wherever it stands: all that it has proved has been reported already.
record Workers(int threads, Deadline deadline, SplittableRandom random) {
  private static final int BATCHES_FOR_A_THREAD = 128;

  private static final class OutOfTime extends RuntimeException {
    OutOfTime() {
      super(null, null, false, false);
    }
  }

  /// Runs a search on threads of its own, until it ends or runs out of time.
  static void run(Effort effort, Consumer<Workers> search) {
    var workers =
        new Workers(effort.threads(), effort.deadline(), new SplittableRandom(effort.seed()));
    Runnable untilOutOfTime =
        () -> {
          try {
            search.accept(workers);
          } catch (OutOfTime _) {
            // The usual end of an anytime search.
          }
        };
    try (var pool = new ForkJoinPool(effort.threads())) {
      pool.submit(untilOutOfTime).join();
    }
  }

  /// The result of some work, or none if it would take longer than this.
  <R> Optional<R> within(double seconds, Function<Workers, R> work) {
    try {
      Deadline sooner = deadline.fromNow(Math.min(seconds, deadline.secondsLeft()));
      return Optional.of(work.apply(until(sooner)));
    } catch (OutOfTime _) {
      checkTime();
      return Optional.empty();
    }
  }

  Workers until(Deadline other) {
    return new Workers(threads, other, random);
  }

  <T> T await(Background<T> call) {
    return call.await(deadline).orElseThrow(OutOfTime::new);
  }

  void checkTime() {
    if (deadline.passed()) {
      throw new OutOfTime();
    }
  }

  void forEach(int count, IntConsumer task) {
    forEach(count, () -> task, IntConsumer::accept);
  }

  /// Does the tasks numbered below `count`, and returns the state that each thread worked with.
  <S> List<S> forEach(int count, Supplier<S> newState, ObjIntConsumer<S> task) {
    var loop = new SharedLoop(count, threads * BATCHES_FOR_A_THREAD);
    var states = new ArrayList<S>();
    var loops = new ArrayList<ForkJoinTask<?>>();
    for (int thread = 0; thread < Math.min(threads, count); thread++) {
      S state = newState.get();
      states.add(state);
      IntConsumer turn =
          index -> {
            checkTime();
            task.accept(state, index);
          };
      loops.add(ForkJoinTask.adapt(() -> loop.take(turn)));
    }
    ForkJoinTask.invokeAll(loops);
    return states;
  }
}
