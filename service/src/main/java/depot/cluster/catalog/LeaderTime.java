package depot.cluster.catalog;

import java.time.Duration;
import java.time.Instant;
import java.util.Objects;
import java.util.Optional;

/// A reading of the clock of the catalog's leader. The leader writes one into each entry before it
/// appends it, so every replica applies the entry with the same time.
///
/// @param process a random id chosen when the leader's process started: `nanos` has no meaning in
///   another
/// @param nanos of the monotonic clock, which alone measures durations
/// @param timeOfDay only for display, since it may be wrong or jump
public record LeaderTime(long term, String process, long nanos, Instant timeOfDay) {
  /// The time of an entry that no leader has stamped.
  public static final LeaderTime NONE = new LeaderTime(-1, "", 0, Instant.EPOCH);

  public LeaderTime {
    Objects.requireNonNull(process, "process");
    Objects.requireNonNull(timeOfDay, "timeOfDay");
  }

  /// Empty unless both were read by one leader in one term.
  public Optional<Duration> since(LeaderTime earlier) {
    return term == earlier.term && process.equals(earlier.process)
        ? Optional.of(Duration.ofNanos(nanos - earlier.nanos))
        : Optional.empty();
  }

  /// The later of this time and that of the next entry. A thread may stall between reading the
  /// clock and appending, so the log's times are not in order.
  public LeaderTime advancedTo(LeaderTime next) {
    return next.since(this).map(Duration::isNegative).orElse(next.term < term) ? this : next;
  }
}
