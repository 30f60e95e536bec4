package depot.cli.common;

import depot.runtime.Threads;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;

/// Does blocking work on many items at once. The first failure stops the rest.
public final class ParallelTasks {
  public interface Work<T> {
    void on(T item) throws IOException;
  }

  private ParallelTasks() {}

  public static <T> void forEach(List<T> items, int threads, Work<T> work) throws IOException {
    try (ExecutorService pool = Threads.fixedPool("task", threads)) {
      var finished = new ExecutorCompletionService<T>(pool);
      try {
        for (T item : items) {
          var _ =
              finished.submit(() -> {
                work.on(item);
                return item;
              });
        }
        for (int left = items.size(); left > 0; left--) {
          finished.take().get();
        }
      } catch (ExecutionException e) {
        throw new IOException(e.getCause());
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException("interrupted");
      } finally {
        pool.shutdownNow();
      }
    }
  }
}
