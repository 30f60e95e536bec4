package depot.cluster.membership;

import java.util.List;
import java.util.function.Function;
import java.util.stream.Gatherers;

/// Many blocking calls at once, but not without bound.
public final class BoundedFanOut {
  private static final int WIDTH = 128;

  private BoundedFanOut() {}

  /// The results, in the order of the items.
  public static <T, R> List<R> map(List<T> items, Function<T, R> call) {
    return items.stream().gather(Gatherers.mapConcurrent(WIDTH, call)).toList();
  }
}
