package depot.cluster.partition;

import java.util.HashMap;
import java.util.Map;

/// Bounds the batches that a node has taken from its clients and not yet answered. With more, waits
/// outgrow the clients' timeouts, and the node is soon busy with nothing but abandoned requests.
final class BatchAdmission {
  private static final int MAX_BATCHES = 384;

  /// Lower, so that a partition that is overloaded or has no leader cannot block the others.
  private static final int MAX_BATCHES_PER_PARTITION = 256;

  private final Map<Integer, Integer> byPartition = new HashMap<>();
  private int batches;

  synchronized boolean tryEnter(int partition) {
    if (batches == MAX_BATCHES
        || byPartition.getOrDefault(partition, 0) == MAX_BATCHES_PER_PARTITION) {
      return false;
    }
    batches++;
    byPartition.merge(partition, 1, Integer::sum);
    return true;
  }

  synchronized void leave(int partition) {
    batches--;
    byPartition.compute(partition, (_, count) -> count == null || count == 1 ? null : count - 1);
  }
}
