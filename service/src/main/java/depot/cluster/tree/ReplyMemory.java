package depot.cluster.tree;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;

/// Limits the replies that a node is waiting for, over all its tree operations, since they may all
/// arrive at once.
///
/// An operation that has no call under way may make one beyond the limit, once it has its
/// [turn][#hasTurn]. A small reply never waits: a final audit must not ask one child at a time
/// while another plan fetches its nets.
final class ReplyMemory {
  /// A reply is small up to this size, and up to this part of the limit.
  private static final long MAX_SMALL_BYTES = 1 << 20;

  private static final int MIN_SMALL_REPLIES_IN_LIMIT = 128;

  private static final int TURNS_PER_LANE = 4;

  /// The operations that take turns with each other. One that has a turn waits only for those at a
  /// greater depth, so nodes that call each other cannot deadlock. Nor does an audit wait for nets,
  /// or the nightly plan for what-ifs.
  record Lane(int depth, AggregationTree.Priority priority, boolean bulk) {}

  private final long maxBytes;
  private final Map<Lane, Set<Object>> queues = new HashMap<>();
  private long reservedBytes;

  ReplyMemory(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  synchronized boolean tryReserve(long bytes, boolean beyondLimit) {
    boolean small = bytes <= Math.min(MAX_SMALL_BYTES, maxBytes / MIN_SMALL_REPLIES_IN_LIMIT);
    boolean granted = beyondLimit || small || bytes <= maxBytes - reservedBytes;
    reservedBytes += granted ? bytes : 0;
    return granted;
  }

  synchronized void release(long bytes) {
    reservedBytes -= bytes;
  }

  /// Queues an operation, unless it is queued already. Its turn lasts until it [leaves][#leave].
  synchronized boolean hasTurn(Lane lane, Object operation) {
    Set<Object> queue = queues.computeIfAbsent(lane, _ -> new LinkedHashSet<>());
    queue.add(operation);
    return queue.stream().limit(TURNS_PER_LANE).anyMatch(operation::equals);
  }

  synchronized void leave(Object operation) {
    queues.values().forEach(queue -> queue.remove(operation));
  }
}
