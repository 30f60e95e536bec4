package depot.cluster.backup;

import depot.cluster.membership.BoundedFanOut;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;

/// A [BoundedFanOut] of steps that may fail. The first failure stops the rest.
final class InParallel {
  interface Step<T> {
    void on(T item) throws IOException, InterruptedException;
  }

  private InParallel() {}

  static <T> void forEach(List<T> items, Step<T> step) throws IOException {
    try {
      var _ =
          BoundedFanOut.map(
              items,
              item -> {
                try {
                  step.on(item);
                  return item;
                } catch (IOException e) {
                  throw new UncheckedIOException(e);
                } catch (InterruptedException _) {
                  throw new CancellationException();
                }
              });
    } catch (UncheckedIOException e) {
      throw Objects.requireNonNull(e.getCause());
    }
  }

  /// The same for steps that read files from the store.
  static <T> void readEach(List<T> items, Step<T> step) throws IOException {
    var turns = new Semaphore(StoredFile.AT_ONCE);
    forEach(
        items,
        item -> {
          turns.acquire();
          try {
            step.on(item);
          } finally {
            turns.release();
          }
        });
  }

  static void forEachBelow(int count, Step<Integer> step) throws IOException {
    forEach(IntStream.range(0, count).boxed().toList(), step);
  }
}
