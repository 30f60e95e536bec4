package depot.cluster.partition;

import java.util.HashMap;
import java.util.Map;

/// Bounds the batches that a node has taken from its clients and not yet answered. With more, waits
/// outgrow the clients' timeouts, and the node is soon busy with nothing but abandoned requests.
///
/// Each shard, named by its code, has a congestion window. It shrinks to what the leader has taken
/// whenever the leader refuses a batch, so the excess is refused here and never reaches it.
final class BatchAdmission {
  static final int MAX_BATCHES = 384;

  /// Lower, so that a shard that is overloaded or has no leader cannot block the others.
  static final int MAX_BATCHES_PER_PARTITION = 256;

  /// A window grows by one for so many batches that the leader takes. So an overloaded leader
  /// refuses about one batch for every so many that it saves, whatever the clients offer.
  static final int BATCHES_PER_INCREASE = 16;

  private static final class Window {
    int inFlight;
    double size = MAX_BATCHES_PER_PARTITION;
  }

  /// Only of shards with a batch in flight.
  private final Map<Integer, Window> windows = new HashMap<>();

  private int batches;

  synchronized boolean hasRoom(int shard) {
    Window window = windows.get(shard);
    return batches < MAX_BATCHES && (window == null || window.inFlight + 1 <= window.size);
  }

  synchronized boolean tryEnter(int shard) {
    if (!hasRoom(shard)) {
      return false;
    }
    batches++;
    windows.computeIfAbsent(shard, _ -> new Window()).inFlight++;
    return true;
  }

  synchronized void leave(int shard, boolean leaderWasBusy) {
    batches--;
    windows.computeIfPresent(
        shard,
        (_, window) -> {
          window.inFlight--;
          window.size =
              leaderWasBusy
                  ? window.inFlight
                  : Math.min(window.size + 1.0 / BATCHES_PER_INCREASE, MAX_BATCHES_PER_PARTITION);
          return window.inFlight == 0 ? null : window;
        });
  }
}
