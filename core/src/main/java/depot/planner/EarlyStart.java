package depot.planner;

import depot.search.Deadline;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/// Work that follows a search, and only waits for other nodes. It is begun on another thread, so
/// that it ends when the search does.
final class EarlyStart<T> {
  /// A search that goes on for longer than this after the work has ended leaves it out of date.
  private static final double MAX_IDLE_SECONDS = 1;

  private record Result<T>(Optional<T> value, Deadline fresh) {}

  /// True once the work is due, or false if the search has ended before that.
  private final CompletableFuture<Boolean> begun = new CompletableFuture<>();

  private final CompletableFuture<Result<T>> result;

  EarlyStart(Deadline clock, Supplier<Optional<T>> work) {
    Supplier<Result<T>> timed = () -> new Result<>(work.get(), clock.fromNow(MAX_IDLE_SECONDS));
    result =
        begun.thenCompose(due ->
            due
                ? CompletableFuture.supplyAsync(timed, Thread::startVirtualThread)
                : new CompletableFuture<>());
  }

  void beginIn(double seconds) {
    var _ = begun.completeOnTimeout(true, (long) (1e9 * seconds), TimeUnit.NANOSECONDS);
  }

  /// Waits for the work if it has begun; if not, it never will. Empty unless it gave a result that
  /// is still fresh.
  Optional<T> finish() {
    if (begun.complete(false) || !begun.join()) {
      return Optional.empty();
    }
    Result<T> done = result.join();
    return done.fresh().passed() ? Optional.empty() : done.value();
  }
}
