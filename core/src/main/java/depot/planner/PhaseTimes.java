package depot.planner;

import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;

/// Where a question's time has gone, for its refusal. A [StepTimer] knows only the steps that have
/// ended well, and those that failed or were cut short matter most here.
final class PhaseTimes {
  private static final int MAX_NAMED_PHASES = 3;

  enum Phase {
    WAITING("waiting for a planner and the earlier plan"),
    PINNING("pinning the partitions"),
    SEARCHING("summarising and searching"),
    RESERVING("waiting for the catalog"),
    AUDITING("drafting and auditing"),
    PUBLISHING("saving and publishing");

    private final String words;

    Phase(String words) {
      this.words = words;
    }
  }

  private final InstantSource clock;
  private final Map<Phase, Double> seconds = new EnumMap<>(Phase.class);
  private Phase current = Phase.WAITING;
  private Instant since;

  PhaseTimes(InstantSource clock, double waitedSeconds) {
    this.clock = clock;
    this.since = clock.instant();
    seconds.put(current, waitedSeconds);
  }

  void enter(Phase next) {
    Instant now = clock.instant();
    seconds.merge(current, Math.max(0, Duration.between(since, now).toMillis() / 1e3), Double::sum);
    current = next;
    since = now;
  }

  /// The longest phases so far, the longest first.
  String longest() {
    enter(current);
    return seconds.entrySet().stream()
        .sorted(Map.Entry.<Phase, Double>comparingByValue().reversed())
        .limit(MAX_NAMED_PHASES)
        .map(it -> String.format(Locale.ROOT, "%s (%.1f s)", it.getKey().words, it.getValue()))
        .collect(Collectors.joining(", "));
  }
}
