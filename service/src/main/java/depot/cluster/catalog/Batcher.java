package depot.cluster.catalog;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Sends items at once while few batches are in flight, and otherwise with all that wait. An item
/// joins only a batch that has not been sent yet, so no answer is stale.
final class Batcher<T, R> {
  private static final Logger log = LoggerFactory.getLogger(Batcher.class);

  private record Pending<T, R>(T item, CompletableFuture<Optional<R>> answer) {}

  private final int maxInFlight;
  private final int maxItems;
  private final Function<List<T>, List<R>> send;
  private final Queue<Pending<T, R>> unsent = new ArrayDeque<>();
  private int senders;

  /// @param send returns an answer for each item, in the same order, or none at all
  Batcher(int maxInFlight, int maxItems, Function<List<T>, List<R>> send) {
    this.maxInFlight = maxInFlight;
    this.maxItems = maxItems;
    this.send = send;
  }

  /// The result is empty if the batch got no answers.
  synchronized CompletableFuture<Optional<R>> add(T item) {
    var pending = new Pending<T, R>(item, new CompletableFuture<>());
    unsent.add(pending);
    if (senders < maxInFlight) {
      senders++;
      Thread.startVirtualThread(this::sendAll);
    }
    return pending.answer;
  }

  /// Leaves out those whose callers have given up. The sender that gets an empty batch must end.
  private synchronized List<Pending<T, R>> take() {
    var batch = new ArrayList<Pending<T, R>>();
    while (batch.size() < maxItems && !unsent.isEmpty()) {
      Optional.of(unsent.remove()).filter(it -> !it.answer.isDone()).ifPresent(batch::add);
    }
    senders -= batch.isEmpty() ? 1 : 0;
    return batch;
  }

  private void sendAll() {
    for (List<Pending<T, R>> batch = take(); !batch.isEmpty(); batch = take()) {
      try {
        List<R> answers = send.apply(batch.stream().map(Pending::item).toList());
        for (int i = 0; i < answers.size(); i++) {
          batch.get(i).answer.complete(Optional.of(answers.get(i)));
        }
      } catch (RuntimeException refused) {
        log.debug("a batch got no answers", refused);
      } finally {
        batch.forEach(pending -> pending.answer.complete(Optional.empty()));
      }
    }
  }
}
