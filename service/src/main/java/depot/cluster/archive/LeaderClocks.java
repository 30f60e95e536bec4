package depot.cluster.archive;

import depot.cluster.catalog.LeaderTime;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Optional;
import java.util.SequencedMap;

/// Relates the monotonic clocks of the catalog's recent leaders to this node's. So this node can
/// tell how long ago a leader read its clock, even once that leader is dead, with no time of day.
final class LeaderClocks {
  private static final int MAX_CLOCKS = 64;

  /// This node's clock less the leader's, by the leader's process. The last one heard comes last.
  private final SequencedMap<String, Long> offsetNanos = new LinkedHashMap<>();

  /// Takes a reading that the leader made between two of this node's. The first makes ages too high
  /// by at most its round trip. Each later one corrects only as much as it proves, so a slow reply
  /// spoils nothing, and drift does not add up.
  synchronized void observe(LeaderTime reading, long sentNanos, long receivedNanos) {
    long least = sentNanos - reading.nanos();
    long known = offsetNanos.getOrDefault(reading.process(), least);
    offsetNanos.putLast(
        reading.process(), least + Math.clamp(known - least, 0, receivedNanos - sentNanos));
    if (offsetNanos.size() > MAX_CLOCKS) {
      offsetNanos.pollFirstEntry();
    }
  }

  /// Empty if this node has not heard from that leader since either of them started.
  synchronized Optional<Duration> ageOf(LeaderTime time, long nowNanos) {
    return Optional.ofNullable(offsetNanos.get(time.process()))
        .map(offset -> Duration.ofNanos(Math.max(0, nowNanos - offset - time.nanos())));
  }
}
