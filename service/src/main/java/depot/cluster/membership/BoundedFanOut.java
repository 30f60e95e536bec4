package depot.cluster.membership;

import java.util.List;
import java.util.function.Function;
import java.util.stream.Gatherers;

/// Runs blocking calls concurrently, with a limit on how many run at once.
public final class BoundedFanOut {
  private static final int MAX_CONCURRENT_CALLS = 128;

  private BoundedFanOut() {}

  /// The results, in the order of the items.
  public static <T, R> List<R> map(List<T> items, Function<T, R> call) {
    return items.stream().gather(Gatherers.mapConcurrent(MAX_CONCURRENT_CALLS, call)).toList();
  }
}
