package depot.cluster.membership;

import depot.runtime.Timing;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Gatherers;

/// Runs blocking calls concurrently, with a limit on how many run at once.
public final class BoundedFanOut {
  private static final int MAX_CONCURRENT_CALLS = 128;

  private BoundedFanOut() {}

  /// The results, in the order of the items.
  public static <T, R> List<R> map(List<T> items, Function<T, R> call) {
    return items.stream().gather(Gatherers.mapConcurrent(MAX_CONCURRENT_CALLS, call)).toList();
  }

  /// The same for a few calls that may go unanswered. Once the answers so far are `enough`, those
  /// that are slow to follow count as missing, so that a frozen node causes no delay.
  static <T, R> List<Optional<R>> mapUntil(
      List<T> items, Function<T, Optional<R>> call, Predicate<List<Optional<R>>> enough)
      throws InterruptedException {
    var arrivals = new LinkedBlockingQueue<Map.Entry<Integer, Optional<R>>>();
    for (int i = 0; i < items.size(); i++) {
      int index = i;
      Thread.startVirtualThread(() -> {
        Optional<R> answer = Optional.empty();
        try {
          answer = call.apply(items.get(index));
        } finally {
          arrivals.add(Map.entry(index, answer));
        }
      });
    }
    var answers = new ArrayList<Optional<R>>(Collections.nCopies(items.size(), Optional.empty()));
    for (int arrived = 0; arrived < items.size(); arrived++) {
      Map.Entry<Integer, Optional<R>> next =
          enough.test(answers)
              ? arrivals.poll(Timing.Replicas.SPARE_ANSWER_WAIT.toNanos(), TimeUnit.NANOSECONDS)
              : arrivals.take();
      if (next == null) {
        break;
      }
      answers.set(next.getKey(), next.getValue());
    }
    return answers;
  }
}
