package depot.raft.ratis;

import java.time.Duration;
import java.util.Deque;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentLinkedDeque;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;

/// The appends that a [LogSender] has in flight, and when it may add another.
///
/// With one in flight, a new entry waits for that reply and then for its own. But the follower
/// syncs each append by itself, so several are worth it only on a long link. They are then spread
/// evenly over its round trip.
final class AppendWindow {
  private static final int MAX_APPENDS = 6;
  private static final long MAX_BYTES = 2L * RatisSettings.MAX_APPEND_BYTES;

  /// Longer than a sync usually takes, so that appends do not queue at the follower's disk.
  private static final long MIN_GAP_NANOS = Duration.ofMillis(5).toNanos();

  /// @param ignored whether the follower was ignored once the request was complete
  /// @param listIndex the entry of the leader's list of members at that time
  /// @param slowAtNanos when the reply counts as slow
  /// @param deadlineNanos when it is given up
  record Append(
      AppendEntriesRequestProto request,
      boolean ignored,
      long listIndex,
      long sentAtNanos,
      long slowAtNanos,
      long deadlineNanos) {
    long lastIndex() {
      return request.getPreviousLog().getIndex() + request.getEntriesCount();
    }
  }

  private final Deque<Append> inFlight = new ConcurrentLinkedDeque<>();

  /// The shortest since the last failure.
  private OptionalLong roundTripNanos = OptionalLong.empty();

  /// Any thread may call this. The rest is for the sender's.
  Optional<Append> oldest() {
    return Optional.ofNullable(inFlight.peekFirst());
  }

  void add(Append append) {
    inFlight.addLast(append);
  }

  void noteReply(long nowNanos) {
    long nanos = nowNanos - inFlight.removeFirst().sentAtNanos;
    roundTripNanos = OptionalLong.of(Math.min(nanos, roundTripNanos.orElse(nanos)));
  }

  void clear() {
    inFlight.clear();
    roundTripNanos = OptionalLong.empty();
  }

  boolean isFull() {
    return inFlight.size() >= capacity()
        || inFlight.stream().mapToLong(it -> it.request.getSerializedSize()).sum() > MAX_BYTES;
  }

  /// The least time from the latest append to the next.
  long gapNanos() {
    return inFlight.isEmpty() ? 0 : roundTripNanos.orElse(0) / capacity();
  }

  private int capacity() {
    return Math.clamp(roundTripNanos.orElse(0) / MIN_GAP_NANOS, 1, MAX_APPENDS);
  }
}
