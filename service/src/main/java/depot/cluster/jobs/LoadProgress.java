package depot.cluster.jobs;

import depot.cluster.membership.BoundedFanOut;
import depot.cluster.partition.PartitionLeaders;
import depot.load.Load;
import depot.plan.OpenLoad;
import depot.runtime.Timing;
import depot.store.LoadQuery;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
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

  LoadProgress(Supplier<List<OpenLoad>> openLoads) {
    this.openLoads = openLoads;
  }

  /// Watches those partitions that answer. The question itself waits for the others.
  public static LoadProgress of(
      PartitionLeaders leaders, Supplier<Collection<Integer>> partitions) {
    return new LoadProgress(() ->
        BoundedFanOut.map(List.copyOf(partitions.get()), it -> openLoadsIn(it, leaders)).stream()
            .flatMap(List::stream)
            .map(Load::asOpenLoad)
            .toList());
  }

  /// A pin would not do, since it leaves out the loads that have no rows yet.
  private static List<Load> openLoadsIn(int partition, PartitionLeaders leaders) {
    var query = new LoadQuery(Load.State.OPEN.toString(), "", "", "");
    try {
      return leaders.listLoads(partition, query, Timing.CLIENT_READ).loads();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      return List.of();
    }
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
