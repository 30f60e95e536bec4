package depot.cluster.jobs;

import depot.plan.OpenLoad;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.function.Supplier;

/// Tells loads that are still being sent from those that were left open, by watching their rows.
/// For one thread.
public final class LoadProgress {
  /// Long enough for a sender to outlast an election or a restart.
  static final Duration MAX_PAUSE = Duration.ofMinutes(2);

  private final Supplier<List<OpenLoad>> openLoads;
  private List<OpenLoad> seen = List.of();
  private Instant lastProgress = Instant.MIN;

  public LoadProgress(Supplier<List<OpenLoad>> openLoads) {
    this.openLoads = openLoads;
  }

  /// Whether some load is open, and any has been opened or has grown lately.
  boolean anyIsBeingSent(Instant now) {
    List<OpenLoad> open = openLoads.get();
    if (!seen.containsAll(open)) {
      lastProgress = now;
    }
    seen = open;
    return !open.isEmpty() && now.isBefore(lastProgress.plus(MAX_PAUSE));
  }
}
