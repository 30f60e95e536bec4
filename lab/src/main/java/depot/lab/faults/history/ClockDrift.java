package depot.lab.faults.history;

import java.util.ArrayList;
import java.util.List;

/// How the clients' time of day moved against their monotonic clock. Exchanges are timed by the
/// second, and a plan states the first. They part when the host is suspended or its time is set.
///
/// @param readings in order of time; before the first, the drift is 0
public record ClockDrift(List<Reading> readings) {
  public static final ClockDrift NONE = new ClockDrift(List.of());

  /// At `micros` by the monotonic clock, the time of day was `aheadMicros` ahead of it.
  public record Reading(long micros, long aheadMicros) {}

  /// Keeps only the readings on either side of each change.
  public static final class Recorder {
    private static final long RESOLUTION_MICROS = 1_000;

    private final List<Reading> kept = new ArrayList<>(List.of(new Reading(0, 0)));
    private Reading previous = kept.getFirst();

    public synchronized void add(Reading reading) {
      if (Math.abs(reading.aheadMicros - kept.getLast().aheadMicros) > RESOLUTION_MICROS) {
        kept.add(previous);
        kept.add(reading);
      }
      previous = reading;
    }

    public synchronized ClockDrift drift() {
      return new ClockDrift(kept);
    }
  }

  public ClockDrift {
    readings = List.copyOf(readings);
  }

  /// The first moment, from `fromMicros` on, at which the time of day may have reached
  /// `timeOfDayMicros`. Between two readings it may have been as far ahead as at either.
  long earliestMicrosAt(long timeOfDayMicros, long fromMicros) {
    var before = new Reading(0, 0);
    for (Reading after : readings) {
      long ahead = Math.max(before.aheadMicros, after.aheadMicros);
      long earliest = Math.max(Math.max(fromMicros, before.micros), timeOfDayMicros - ahead);
      if (earliest <= after.micros) {
        return earliest;
      }
      before = after;
    }
    return Math.max(Math.max(fromMicros, before.micros), timeOfDayMicros - before.aheadMicros);
  }
}
