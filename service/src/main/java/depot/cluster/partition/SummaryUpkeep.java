package depot.cluster.partition;

import depot.cluster.catalog.Topology;
import depot.index.Segment;
import depot.plan.ShardId;
import depot.query.PartitionSnapshot;
import depot.query.PartitionSummary;
import depot.runtime.PeriodicTask;
import depot.runtime.Threads;
import depot.runtime.Timing;
import depot.store.SnapshotHandle;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CancellationException;

/// Keeps the [KeptSummaries] of this node's replicas up to date, on a thread that yields to plans.
final class SummaryUpkeep implements AutoCloseable {
  private final Topology topology;
  private final Map<ShardId, HostedPartition> hosted;
  private final CompactionThrottle throttle;
  private final KeptSummaries summaries;
  private final PeriodicTask task;
  private volatile boolean closed;

  /// @param hosted a live view, safe for threads
  SummaryUpkeep(
      Topology topology,
      Map<ShardId, HostedPartition> hosted,
      CompactionThrottle throttle,
      Path directory) {
    this.topology = topology;
    this.hosted = hosted;
    this.throttle = throttle;
    this.summaries = new KeptSummaries(directory, KeptSummaries.MIN_DROPS);
    Duration delay = Timing.Planning.SUMMARY_UPKEEP_DELAY;
    this.task =
        PeriodicTask.withFixedDelay(
            Threads.daemon("summaries"), delay, delay, topology.onceServed(this::update));
  }

  KeptSummaries summaries() {
    return summaries;
  }

  @Override
  public void close() {
    closed = true;
    task.close();
  }

  private void update() throws IOException {
    summaries.update(
        hosted.entrySet().stream()
            .filter(here -> here.getValue().replica().status().phase().running())
            .map(here -> sourceOf(here.getKey(), here.getValue()))
            .toList(),
        shard ->
            topology.map().replicasOf(shard).stream()
                .anyMatch(node -> node.id().equals(topology.self().id())));
  }

  private KeptSummaries.Source sourceOf(ShardId shard, HostedPartition here) {
    return new KeptSummaries.Source() {
      @Override
      public ShardId shard() {
        return shard;
      }

      @Override
      public List<Long> dropsByRun() throws IOException {
        return here.machine()
            .use(store -> {
              try (SnapshotHandle runs = store.peek()) {
                return Optional.of(
                    runs.snapshot().segments().stream().map(Segment::drops).toList());
              }
            })
            .orElse(List.of());
      }

      @Override
      public Optional<PartitionSummary> summarise(PartitionSummary.Kind kind) {
        return here.machine()
            .store()
            .flatMap(
                store -> here.read(store.version(), () -> {}, snapshot -> read(kind, snapshot)))
            .flatMap(found -> found);
      }
    };
  }

  private Optional<PartitionSummary> read(PartitionSummary.Kind kind, PartitionSnapshot snapshot) {
    Runnable pace = throttle.yieldPoint();
    Runnable yieldPoint =
        () -> {
          pace.run();
          if (closed) {
            throw new CancellationException("the node is shutting down");
          }
        };
    try {
      return Optional.of(
          PartitionSummary.of(
              kind,
              topology.map().space(),
              snapshot.mapSegments(it -> it.withYieldPoint(yieldPoint))));
    } catch (CancellationException _) {
      return Optional.empty();
    }
  }
}
