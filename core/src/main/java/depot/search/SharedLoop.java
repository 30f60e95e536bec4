package depot.search;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;

/// The turns of one loop, which threads take in batches until none is left.
public final class SharedLoop {
  private final AtomicInteger next = new AtomicInteger();
  private final int count;
  private final int batch;

  /// @param batches more of them even out turns of unequal cost, and fewer contend less
  public SharedLoop(int count, int batches) {
    this.count = count;
    this.batch = Math.max(1, count / batches);
  }

  /// Runs the task for each index below `count` that no other thread has taken.
  public void take(IntConsumer task) {
    for (int from = next.getAndAdd(batch); from < count; from = next.getAndAdd(batch)) {
      for (int index = from; index < Math.min(count, from + batch); index++) {
        task.accept(index);
      }
    }
  }
}
